package tideline.simulator.scripted.topology;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.RepeatedTest;
import tideline.log.LogLimits;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.scripted.Yard;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.host.Lane;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.ReplicaStatus;
import tideline.sync.model.Role;
import tideline.sync.model.SyncTuning;
import tideline.sync.wire.Message;

/** Trains that stand together fetch each write once, whatever becomes of the one that fetches. */
class FetcherTest extends Yard {
    private static final int BACKLOG = 600;
    private static final LogLimits LONG_LOGS = new LogLimits(3_600_000, 1 << 30, 2_000);

    private Machine depot;

    @RepeatedTest(SEEDS)
    void aYardFetchesItsBacklogOnceAndSendsNoneOfItBack() {
        List<Machine> trains = leaveAndReturn(12);
        runUntilAllCaughtUp(trains);

        assertEquals(1, fetchersAmong(trains).size());
        assertTrue(
                depot.status().sent().writes() < 1.2 * BACKLOG, depot.status().sent()::toString);
        assertEquals(0, depot.status().received().duplicates());
        for (Machine parent : trains) {
            assertTrue(trains.stream()
                            .filter(child -> sourceOf(child).equals(parent.toString()))
                            .count()
                    <= 3);
        }
        finish();
    }

    @RepeatedTest(SEEDS)
    void eachFollowersWritesCrossTheYardsLinkOnce() {
        depot = fleet.addDepot("depot-1");
        List<Machine> trains = addYard(6, "depot-1");
        keepWriting(fleet.machines().toArray(Machine[]::new));
        fleet.runFor(ofSeconds(20));
        finish();

        ReplicaStatus status = depot.status();
        assertEquals(0, status.received().duplicates());
        assertEquals(
                5,
                status.links().stream()
                        .filter(link -> link.peerFollows() != null)
                        .count());
        assertEquals(1, fetchersAmong(trains).size());
    }

    @RepeatedTest(SEEDS)
    void onlyOneTrainTakesOverFromAFetcherThatIsPaused() {
        requireOneSuccessorAfter(fetcher -> fetcher.loop().pause());
    }

    @RepeatedTest(SEEDS)
    void onlyOneTrainTakesOverFromAFetcherThatLosesItsDepot() {
        requireOneSuccessorAfter(fetcher -> fleet.network().separate(fetcher, depot));
    }

    @RepeatedTest(SEEDS)
    void onlyOneTrainTakesOverFromAFetcherWhoseDiskIsFull() {
        requireOneSuccessorAfter(fetcher -> fetcher.leaveRoomFor(0));
    }

    @RepeatedTest(SEEDS)
    void aFetcherWithASlowLinkOfItsOwnIsReplaced() {
        List<Machine> trains = leaveAndReturn(3);
        fleet.runFor(ofSeconds(2));
        fleet.network().setRoute(depot, fetchersAmong(trains).getFirst(), NetworkRoute.slow(1));
        for (int batch = 0; batch < 6; batch++) {
            save(depot, BACKLOG);
        }
        long slowedMillis = fleet.nowMillis();
        runUntilAllCaughtUp(trains);

        assertTrue(fleet.nowMillis() - slowedMillis < 60_000, fleet::toString);
        finish();
    }

    /** Three quarters of the writes are overwritten, so one train alone would take them compacted. */
    @RepeatedTest(SEEDS)
    void aFetcherTakesEveryWriteIfCompactingWouldSendEachFollowerToTheDepot() {
        fleet.limitLogs(LONG_LOGS);
        fleet.tune(new SyncTuning(10, 500, 500, 0, 8, 2, 5_000, 0));
        depot = fleet.addDepot("depot-1");
        List<Machine> trains = addYard(6, "depot-1");
        Machine loner = fleet.addTrain("loner", "depot-1");
        fleet.converge();
        Runnable back = fleet.cutOffFromDepots(fleet.machinesThatAre(Role.TRAIN));
        for (int write = 0; write < 400; write++) {
            byte[] noise = new byte[100];
            fleet.random().nextBytes(noise);
            save(
                    depot,
                    Op.PUT,
                    Merge.LATEST,
                    "r" + write % 100,
                    Field.of("v", '"' + HexFormat.of().formatHex(noise) + '"'));
            fleet.runFor(ofMillis(50));
        }
        fleet.machinesThatAre(Role.TRAIN)
                .forEach(train -> fleet.network().setRoute(depot, train, NetworkRoute.slow(2)));
        back.run();
        runUntilAllCaughtUp(fleet.machines());

        assertEquals(1, loner.status().received().compacted());
        assertTrue(trains.stream().allMatch(train -> train.status().received().compacted() == 0));
        finish();
    }

    @RepeatedTest(SEEDS)
    void followersWaitForAFetcherThatItsDepotKeepsWaiting() {
        List<Machine> trains = leaveAndReturn(6);
        depot.slowDown(Lane.BULK, 30_000);
        fleet.runFor(ofSeconds(3));
        for (int second = 3; second < 15; second++) {
            assertEquals(1, fetchersAmong(trains).size(), fleet::toString);
            fleet.runFor(ofSeconds(1));
        }
        finish();
    }

    @RepeatedTest(SEEDS)
    void nobodyFollowsATrainThatIsRestoring() {
        List<Machine> trains = leaveAndReturn(2);
        trains.getFirst().restore(DiskImage.blank());
        trains.getFirst().start();
        Runnable arrive = fleet.network().isolate(trains.getLast());
        fleet.runUntil(() -> !trains.getFirst().held().isEmpty());
        fleet.runUntil(() -> !sourceOf(trains.getLast()).equals("train-1"));
        arrive.run();

        fleet.runUntil(() -> trains.getFirst().state() != ReplicaState.RESTORING
                || sourceOf(trains.getLast()).equals("train-1"));
        assertTrue(trains.getFirst().state() != ReplicaState.RESTORING);
        finish();
    }

    @RepeatedTest(SEEDS)
    void aCurrentTrainIsNotHeldBackByOneThatSortsFirst() {
        fleet.limitLogs(LONG_LOGS);
        depot = fleet.addDepot("depot-1");
        List<Machine> trains = addYard(2, "depot-1");
        Runnable back = fleet.network().isolate(trains.getFirst());
        save(depot, BACKLOG);
        fleet.runFor(ofSeconds(20));
        fleet.network().setRoute(depot, trains.getFirst(), NetworkRoute.slow(1));
        back.run();
        runUntilCaughtUp(trains.getFirst());

        assertEquals(List.of(trains.getLast()), fetchersAmong(trains));
        finish();
    }

    @RepeatedTest(SEEDS)
    void aGapThatNoNeighboursLogCoversGoesToTheDepot() {
        depot = fleet.addDepot("depot-1");
        List<Machine> trains = addYard(3, "depot-1");
        keepWriting(depot);
        keepInTunnel(BEYOND_RETENTION, trains.get(1), trains.get(2));
        fleet.runUntil(() -> snapshotsInstalled() == 2);
        finish();

        assertEquals(2, depot.status().sent().snapshots());
    }

    @RepeatedTest(SEEDS)
    void aTrainKeepsItsSnapshotWhenItIsDialledByANeighbourWhoseLogIsTooShort() {
        depot = fleet.addDepot("depot-1");
        fleet.scrap(fleet.addTrain("scrapped", "depot-1"));
        fleet.neighbours(List.of("train-2"));
        Machine fetcher = fleet.addTrain("train-1", "depot-1");
        fleet.neighbours(List.of("scrapped"));
        Machine returning = fleet.addTrain("train-2", "depot-1");
        fleet.converge();
        keepWriting(depot);
        Runnable meet = fleet.network().separate(fetcher, returning);
        fleet.network().setRoute(depot, returning, NetworkRoute.slow(1));
        keepInTunnel(BEYOND_RETENTION, returning);
        runUntilReceived(returning, 1, Message.Chunk.class::isInstance);
        List<ReplicaEvent> moves = new ArrayList<>();
        fleet.listen((_, event) -> {
            if (event instanceof ReplicaEvent.Following) {
                moves.add(event);
            }
        });

        meet.run();
        runUntilReceived(returning, 1, Message.TreePlace.class::isInstance);
        fleet.runFor(ofMillis(100));

        assertEquals(List.of(), moves);
        finish();
    }

    @RepeatedTest(SEEDS)
    void aFollowerWhoseDepotIsCutOffFromTheFetchersGoesToItsOwn() {
        List<Machine> depots = addDepots(2);
        List<Machine> trains = addPairAtTwoDepots();
        assertEquals(1, fetchersAmong(trains).size());
        int follower = 1 - trains.indexOf(fetchersAmong(trains).getFirst());
        fleet.network().separate(depots.get(0), depots.get(1));
        save(depots.get(follower), 1);
        fleet.runFor(ofSeconds(7));

        assertTrue(trains.get(follower).shown().containsAll(fleet.clients().saved()));
        finish();
    }

    @RepeatedTest(SEEDS)
    void aFollowersWritesReachItsOwnDepotThoughTheFetchersIsCutOffFromIt() {
        List<Machine> depots = addDepots(2);
        List<Machine> trains = addPairAtTwoDepots();
        int follower = 1 - trains.indexOf(fetchersAmong(trains).getFirst());
        fleet.network().separate(depots.get(0), depots.get(1));
        save(trains.get(follower), 1);
        fleet.runFor(ofSeconds(9));

        assertTrue(depots.get(follower).held().containsAll(fleet.clients().saved()));
        assertEquals(0, trains.get(follower).status().unsentWrites());
        finish();
    }

    @RepeatedTest(SEEDS)
    void aFollowerLeavesAFetcherWhoseDepotHasAFullDisk() {
        fleet.limitLogs(LONG_LOGS);
        List<Machine> depots = addDepots(2);
        fleet.addTrain("witness", "depot-2");
        List<Machine> trains = addPairAtTwoDepots();
        int fetcher = trains.indexOf(fetchersAmong(trains).getFirst());
        Machine follower = trains.get(1 - fetcher);
        depots.get(fetcher).leaveRoomFor(0);
        keepWriting(trains.get(fetcher), follower, depots.get(1 - fetcher));
        fleet.runFor(ofSeconds(400));
        assertTrue(follower.status().unsentWrites() < 50, fleet::toString);
        finish();
    }

    @RepeatedTest(SEEDS)
    void aCurrentTrainIsNotHeldBackByANeighbourWhoseDepotIsCatchingUp() {
        fleet.limitLogs(LONG_LOGS);
        List<Machine> depots = addDepots(2);
        List<Machine> trains = addPairAtTwoDepots();
        depots.getFirst().kill();
        fleet.runFor(ofSeconds(15));
        saveBacklog(3_000, depots.getLast());
        Runnable meet = fleet.network().separate(trains.getFirst(), trains.getLast());
        fleet.runFor(ofSeconds(15));
        fleet.network().setRoute(depots.getFirst(), depots.getLast(), NetworkRoute.slow(1));
        depots.getFirst().start();
        keepWriting(trains.getLast(), depots.getLast());
        fleet.runFor(ofSeconds(10));
        assertEquals(ReplicaState.CURRENT, trains.getLast().state());

        meet.run();
        int secondsBehind = 0;
        for (int second = 0; second < 400; second++) {
            fleet.runFor(ofSeconds(1));
            secondsBehind += trains.getLast().state() == ReplicaState.CURRENT ? 0 : 1;
        }
        assertTrue(secondsBehind < 15, secondsBehind + " s");
        finish();
    }

    @RepeatedTest(SEEDS)
    void aFollowerWithAGoodLinkDoesNotWaitForASlowFetchersUpload() {
        fleet.limitLogs(LONG_LOGS);
        depot = fleet.addDepot("depot-1");
        List<Machine> trains = addYard(2, "depot-1");
        Runnable back = fleet.cutOffFromDepots(trains);
        saveBacklog(4_000, trains.getFirst(), trains.getLast());
        fleet.network().setRoute(depot, trains.getFirst(), NetworkRoute.slow(1));
        Runnable later = fleet.network().separate(depot, trains.getLast());
        back.run();
        fleet.runFor(ofSeconds(5));
        later.run();
        requireCaughtUpWithinAMinute(depot);
    }

    @RepeatedTest(SEEDS)
    void aFollowerWithAGoodLinkDoesNotCrawlOverAWeakOneToItsNeighbour() {
        fleet.limitLogs(LONG_LOGS);
        depot = fleet.addDepot("depot-1");
        List<Machine> trains = addYard(2, "depot-1");
        Runnable back = fleet.network().isolate(trains.getLast());
        saveBacklog(4_000, depot);
        fleet.network().setRoute(trains.getFirst(), trains.getLast(), NetworkRoute.slow(1));
        fleet.network().setRoute(depot, trains.getLast(), NetworkRoute.slow(50));
        back.run();
        requireCaughtUpWithinAMinute(trains.getLast());
    }

    private void saveBacklog(int writes, Machine... writers) {
        for (int batch = 0; batch < writes / 5; batch++) {
            save(writers[batch % writers.length], 5);
        }
        fleet.runFor(ofSeconds(15));
    }

    private void requireCaughtUpWithinAMinute(Machine machine) {
        long startedMillis = fleet.nowMillis();
        runUntilCaughtUp(machine);
        assertTrue(fleet.nowMillis() - startedMillis < 60_000, fleet::toString);
        finish();
    }

    private void requireOneSuccessorAfter(Consumer<Machine> fault) {
        List<Machine> trains = new ArrayList<>(leaveAndReturn(8));
        fleet.runUntil(() -> trains.stream().allMatch(train -> train.held().size() > BACKLOG / 4));
        Machine fetcher = fetchersAmong(trains).getFirst();
        trains.remove(fetcher);
        int held = fetcher.held().size();
        fault.accept(fetcher);
        fleet.runFor(ofSeconds(5));

        assertEquals(1, fetchersAmong(trains).size(), fleet::toString);
        assertTrue(trains.stream().allMatch(train -> train.held().size() > held), fleet::toString);
        runUntilAllCaughtUp(trains);
        assertTrue(
                depot.status().sent().writes() < 1.3 * BACKLOG, depot.status().sent()::toString);
        assertEquals(0, snapshotsInstalled());
        finish();
    }

    /** They come back to a backlog that takes their shared link about ten seconds. */
    private List<Machine> leaveAndReturn(int count) {
        fleet.limitLogs(LONG_LOGS);
        depot = fleet.addDepot("depot-1");
        List<Machine> trains = addYard(count, "depot-1");
        Runnable back = fleet.cutOffFromDepots(trains);
        for (int batch = 0; batch < BACKLOG / 5; batch++) {
            save(depot, 5);
        }
        fleet.runFor(ofSeconds(15));
        fleet.network().share(trains, 6, 200);
        back.run();
        return trains;
    }

    private void runUntilAllCaughtUp(List<Machine> trains) {
        trains.forEach(this::runUntilCaughtUp);
    }
}
