package tideline.simulator.scripted.topology;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.scripted.Yard;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.store.api.StoreDamagedException;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.ReplicaSettings;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.ReplicaStatus;
import tideline.sync.model.SyncTuning;

/** What a neighbour may stand in for, and what only a depot can. */
class NeighboursTest extends Yard {
    private Machine depot;

    @RepeatedTest(SEEDS)
    void twoTrainsAwayBeyondTheRetentionShareTheirWritesAndEitherDeliversBoths() {
        depot = addDepotWithWitness();
        List<Machine> trains = addYard(2, "depot-1");
        fleet.cutOffFromDepots(trains);
        keepWriting(depot, trains.get(0), trains.get(1));
        fleet.runFor(BEYOND_RETENTION);
        keepWriting();
        save(trains.get(0), Op.PUT, Merge.KEEP, "crack", Field.of("v", "1"));
        fleet.runFor(ofSeconds(1));

        assertNotNull(read(trains.get(1), "crack"));
        assertEquals(ReplicaState.OFFLINE, trains.get(1).state());
        fleet.network().heal();
        fleet.scrap(trains.get(0));
        finish();
        assertEquals(0, depot.status().received().snapshots());
    }

    @RepeatedTest(SEEDS)
    void aTrainThatWritesNothingStillKeepsItsNeighboursWritesForADepot() {
        depot = addDepotWithWitness();
        List<Machine> trains = addYard(2, "depot-1");
        fleet.cutOffFromDepots(trains);
        keepWriting(trains.get(0));
        fleet.runFor(BEYOND_RETENTION);
        keepWriting();
        fleet.runFor(ofSeconds(1));
        fleet.scrap(trains.get(0));
        finish();

        assertEquals(0, depot.status().received().snapshots());
    }

    @RepeatedTest(SEEDS)
    void aNeighbourSatisfiesAWaitingClientButLeavesTheWriteUnsent() {
        depot = fleet.addDepot("depot-1");
        List<Machine> trains = addYard(2, "depot-1");
        fleet.cutOffFromDepots(trains);
        Machine writer = trains.getFirst();
        save(writer, 1);
        Tag tag = writer.process().log().extent().newest().heads().getFirst();
        boolean[] isOnPeer = {false};
        writer.loop().run(() -> writer.replica().whenOnPeer(tag, () -> isOnPeer[0] = true));
        fleet.runFor(ofSeconds(1));

        assertTrue(isOnPeer[0]);
        assertEquals(1, writer.status().unsentWrites());
        finish();
    }

    @RepeatedTest(SEEDS)
    void noLogInTheYardOutgrowsTheRetentionEvenWithNoDepotOfItsOwn() {
        depot = fleet.addDepot("depot-1");
        List<Machine> trains = addYard(3, "depot-1");
        fleet.cutOffFromDepots(List.of(trains.getFirst()));
        keepWriting(fleet.machines().toArray(Machine[]::new));
        fleet.runFor(RETENTION.multipliedBy(4));

        for (Machine train : trains) {
            assertTrue(train.status().log().oldestAgeSeconds() < 2 * RETENTION.toSeconds(), train::toString);
            assertTrue(train.shown().size() > 0.95 * fleet.clients().saved().size(), fleet::toString);
        }
        finish();
    }

    @RepeatedTest(SEEDS)
    void trainsThatCannotAllReachEachOtherStillFormOneTree() {
        depot = fleet.addDepot("depot-1");
        List<Machine> line = new ArrayList<>();
        List<String> names = List.of("train-2", "train-4", "train-3", "train-5", "train-1");
        for (int i = 0; i < names.size(); i++) {
            fleet.neighbours(List.of(names.get(i == 0 ? 1 : i - 1)));
            line.add(fleet.addTrain(names.get(i), "depot-1"));
        }
        fleet.converge();
        fleet.cutOffFromDepots(line);
        fleet.runFor(ofSeconds(15));
        save(line.getFirst(), 1);
        save(line.getLast(), 1);
        fleet.runFor(ofSeconds(1));

        assertTrue(line.stream().allMatch(train -> train.shown().size() == 2), fleet::toString);
        finish();
    }

    @RepeatedTest(SEEDS)
    void aFollowerIsOfflineWhileItsDepotIsRestoringAndCutOff() {
        List<Machine> depots = addDepots(2);
        List<Machine> trains = addYard(2, "depot-1");
        fleet.network().separate(depots.get(0), depots.get(1));
        depots.getFirst().restore(DiskImage.blank());
        depots.getFirst().start();
        fleet.runFor(ofSeconds(20));

        assertEquals(1, fetchersAmong(trains).size());
        assertTrue(trains.stream().allMatch(train -> train.state() == ReplicaState.OFFLINE), fleet::toString);
        finish();
    }

    @RepeatedTest(SEEDS)
    void writesThatOnlyANeighbourHasDoNotStopATrainFromBeingCurrent() {
        depot = fleet.addDepot("depot-1");
        List<Machine> trains = addYard(2, "depot-1");
        Machine fetcher = fetchersAmong(trains).getFirst();
        Machine stranded = trains.get(1 - trains.indexOf(fetcher));
        fleet.cutOffFromDepots(List.of(stranded));
        fleet.network().setRoute(fetcher, stranded, NetworkRoute.slow(1));
        for (int batch = 0; batch < 60; batch++) {
            save(stranded, 5);
        }
        fleet.runFor(ofSeconds(8));

        assertFalse(fetcher.shown().containsAll(stranded.shown()));
        assertEquals(ReplicaState.CURRENT, fetcher.state());
        finish();
    }

    /** The fetcher's write depends on its neighbour's, and the two reach the depot within one batch. */
    @RepeatedTest(10)
    void aFetchersWritesStayBehindTheirCausesInTheDepotsBatch() {
        fleet.tune(new SyncTuning(1_000, 1 << 20, 1 << 16, 0, 0, 2, 45_000, 0));
        depot = addDepotWithWitness();
        List<Machine> trains = addYard(2, "depot-1");
        writeEvery(ofMillis(53));
        keepWriting(depot, trains.get(0), trains.get(1));
        fleet.runFor(ofSeconds(5));
        finish();
    }

    /** Unlike a replica that stands alone, it belongs to a fleet, and cannot know what that has written. */
    @RepeatedTest(1)
    void aTrainThatListsOnlyNeighboursIsOffline() {
        depot = fleet.addDepot("depot-1");
        Machine carriage = addYard(2, "depot-1").getFirst();
        fleet.converge();
        takeDepotsOffItsList(carriage);
        fleet.runFor(ofSeconds(20));

        assertEquals(ReplicaState.OFFLINE, carriage.state());
    }

    @RepeatedTest(SEEDS)
    void suchTrainsTakeASnapshotFromANeighbourOnceItsLogHasLeftThemBehind() {
        fleet.reclaimAfter(20_000);
        depot = addDepotWithWitness();
        List<Machine> trains = addYard(3, "depot-1");
        Machine engine = trains.getFirst();
        List<Machine> coaches = trains.subList(1, 3);
        save(depot, Op.PUT, Merge.KEEP, "mended", Field.of("v", "1"));
        fleet.converge();
        coaches.forEach(NeighboursTest::takeDepotsOffItsList);
        fleet.network().separate(engine, coaches.getLast());
        Runnable couple = fleet.network().separate(engine, coaches.getFirst());
        save(depot, Op.DELETE, Merge.KEEP, "mended");
        save(coaches.getLast(), Op.PUT, Merge.KEEP, "crack", Field.of("v", "1"));
        keepWriting(depot);
        fleet.runFor(BEYOND_RETENTION);

        keepWriting();
        couple.run();
        fleet.runFor(ofSeconds(60));
        for (Machine each : List.of(depot, coaches.getFirst(), coaches.getLast())) {
            assertTrue(each.shown().containsAll(fleet.clients().saved()), fleet::toString);
            assertNull(read(each, "mended"));
        }
        assertEquals(
                0,
                depot.status().received().snapshots()
                        + engine.status().received().snapshots());
    }

    @RepeatedTest(SEEDS)
    void theirLogsAreCutThoughOnlyADepotCouldConfirmTheirWrites() {
        depot = addDepotWithWitness();
        Machine coach = addYard(2, "depot-1").getLast();
        takeDepotsOffItsList(coach);
        save(coach, 5);

        fleet.runFor(BEYOND_RETENTION);

        assertTrue(depot.shown().containsAll(fleet.clients().saved()), fleet::toString);
        assertEquals(0, coach.status().log().writes());
        assertEquals(5, coach.status().unsentWrites());
    }

    @RepeatedTest(SEEDS)
    void theyReclaimTombstonesOnceADepotHasThem() {
        fleet.reclaimAfter(20_000);
        depot = addDepotWithWitness();
        List<Machine> trains = addYard(3, "depot-1");
        Machine coach = trains.getLast();
        trains.subList(1, 3).forEach(NeighboursTest::takeDepotsOffItsList);
        coach.restartWith(coach.settings().withReclaimAfter(20_000));
        fleet.network().separate(trains.getFirst(), coach);
        Runnable exit = fleet.cutOffFromDepots(trains);
        save(coach, Op.PUT, Merge.KEEP, "crack", Field.of("v", "1"));
        save(coach, Op.DELETE, Merge.KEEP, "crack");
        fleet.runFor(BEYOND_RETENTION);
        assertEquals(ClockMap.EMPTY, coach.process().store().reclaimed());

        exit.run();
        fleet.runFor(BEYOND_RETENTION);

        assertEquals(
                coach.held(), fleet.ledger().claimedBy(coach.process().store().reclaimed()));
    }

    @RepeatedTest(SEEDS)
    void oneWithANewDiskJoinsByTheNameOfItsFleet() {
        fleet.name("railway");
        depot = addDepotWithWitness();
        Machine coach = addYard(2, "depot-1").getLast();
        takeDepotsOffItsList(coach);
        save(depot, Op.PUT, Merge.KEEP, "missed", Field.of("v", "1"));
        coach.restore(DiskImage.blank());
        fleet.runFor(BEYOND_RETENTION);

        coach.start();
        save(coach, Op.PUT, Merge.KEEP, "crack", Field.of("v", "1"));
        fleet.runFor(ofSeconds(60));
        assertNotNull(read(depot, "crack"));
        assertNotNull(read(coach, "missed"));
    }

    @RepeatedTest(SEEDS)
    void oneWithADamagedStoreGivesItUpForItsParents() {
        depot = addDepotWithWitness();
        Machine coach = addYard(2, "depot-1").getLast();
        takeDepotsOffItsList(coach);
        keepWriting(depot);
        fleet.runFor(BEYOND_RETENTION);

        coach.replica().noteDamage(new StoreDamagedException("a bad block"));
        fleet.runFor(ofSeconds(20));
        assertTrue(wasReported(ReplicaEvent.StoreGivenUp.class));
    }

    @RepeatedTest(SEEDS)
    void butNotForAParentThatIsInATunnelOrIsDamagedItself() {
        for (boolean isDamaged : List.of(false, true)) {
            startAfresh();
            depot = addDepotWithWitness();
            List<Machine> trains = addYard(2, "depot-1");
            Machine coach = trains.getLast();
            takeDepotsOffItsList(coach);
            keepWriting(depot);
            fleet.runFor(BEYOND_RETENTION);
            assertTrue(fleet.timeline().runUntil(() -> coach.replica().isHeldByPeer(ClockMap.EMPTY), 5_000));

            if (isDamaged) {
                // Or the parent would give up its own for the depot's.
                depot.replica().noteDamage(StoreDamagedException.ofRefusal(new IOException("Input/output error")));
                trains.getFirst().replica().noteDamage(new StoreDamagedException("a bad block"));
            } else {
                fleet.cutOffFromDepots(trains);
            }
            fleet.runFor(ofSeconds(20));
            coach.replica().noteDamage(new StoreDamagedException("a bad block"));
            fleet.runFor(ofSeconds(20));
            assertFalse(wasReported(ReplicaEvent.StoreGivenUp.class));
        }
    }

    @RepeatedTest(SEEDS)
    void andSendOneIfTheirOwnLogHasLostUnsentWrites() {
        depot = addDepotWithWitness();
        List<Machine> trains = addYard(2, "depot-1");
        Machine coach = trains.getLast();
        takeDepotsOffItsList(coach);
        Runnable couple = fleet.network().isolate(coach);
        long offset = coach.process().log().extent().sizeBytes();
        save(coach, Op.PUT, Merge.KEEP, "crack", Field.of("v", "1"));
        coach.process().store().flush();
        coach.damageLog(log -> log.open("000000000001.log").write(offset, new byte[16]));
        coach.start();

        couple.run();
        fleet.runFor(ofSeconds(60));
        assertNotNull(read(depot, "crack"));
    }

    @RepeatedTest(SEEDS)
    void evenToAParentThatDoesNotNameThem() {
        loseUnsentWriteOfUnnamedCoach().run();

        fleet.runFor(ofSeconds(60));

        assertNotNull(read(depot, "crack"));
    }

    /** Such a caller may be a thief, whose snapshot could erase what only the parent has. */
    @RepeatedTest(SEEDS)
    void aParentThatListsADepotTakesNoSnapshotFromItsChild() {
        fleet.loseOutboxesWithLogs();
        loseUnsentWriteOfUnnamedCoach().run();

        fleet.runFor(ofSeconds(120));

        assertNull(read(fleet.at("engine"), "crack"));
        assertEquals(0, fleet.at("engine").status().received().snapshots());
    }

    /** The coach then always has some of the parent's writes before they are confirmed. */
    @RepeatedTest(SEEDS)
    void soABusyParentWaitsForItsDepotsWord() {
        Runnable couple = loseUnsentWriteOfUnnamedCoach();
        Machine engine = fleet.at("engine");
        fleet.network().setRoute(engine, depot, new NetworkRoute(500, 10_000, 65_536));
        writeEvery(Duration.ofMillis(100));
        keepWriting(engine);
        couple.run();

        fleet.runFor(ofSeconds(30));

        assertNotNull(read(engine, "crack"));
    }

    /** Returns the way to couple it again. */
    private Runnable loseUnsentWriteOfUnnamedCoach() {
        depot = addDepotWithWitness();
        fleet.neighbours(List.of("witness"));
        fleet.addTrain("engine", "depot-1");
        fleet.neighbours(List.of("engine"));
        Machine coach = fleet.addTrain("coach", "depot-1");
        fleet.converge();
        takeDepotsOffItsList(coach);
        Runnable couple = fleet.network().isolate(coach);
        long offset = coach.process().log().extent().sizeBytes();
        save(coach, Op.PUT, Merge.KEEP, "crack", Field.of("v", "1"));
        coach.process().store().flush();
        coach.damageLog(log -> log.open("000000000001.log").write(offset, new byte[16]));
        coach.start();
        return couple;
    }

    @RepeatedTest(SEEDS)
    void aDepotThatIsReachedAsANeighbourIsRefused() {
        depot = fleet.addDepot("depot-1");
        fleet.addDepot("depot-2", "depot-1");
        fleet.listen((machine, event) -> assertFalse(event instanceof ReplicaEvent.LinkUp up
                && machine.toString().equals("train-1")
                && up.peer().equals("depot-2")));
        fleet.neighbours(List.of("depot-2"));
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        fleet.network().separate(train, depot);
        fleet.runFor(ofSeconds(20));

        assertEquals(ReplicaState.OFFLINE, train.state());
        assertTrue(train.status().links().stream().noneMatch(ReplicaStatus.Link::up));
        finish();
    }

    @RepeatedTest(SEEDS)
    void anEmptyTrainTakesNeitherWritesNorAFleetFromANeighbour() {
        depot = fleet.addDepot("depot-1");
        fleet.neighbours(List.of("train-2"));
        Machine member = fleet.addTrain("train-1", "depot-1");
        Machine otherDepot = fleet.addDepot("another-fleets-depot");
        fleet.neighbours(List.of("train-1"));
        Machine empty = fleet.addTrain("train-2", "another-fleets-depot");
        Runnable arrive = fleet.network().separate(empty, otherDepot);
        fleet.runFor(ofSeconds(2));
        save(depot, Op.PUT, Merge.KEEP, "ours", Field.of("v", "1"));
        save(otherDepot, Op.PUT, Merge.KEEP, "theirs", Field.of("v", "1"));
        fleet.runFor(ofSeconds(15));
        arrive.run();
        fleet.runFor(ofSeconds(15));

        assertEquals(ReplicaState.CURRENT, empty.state());
        assertNull(read(empty, "ours"));
        assertNull(read(member, "theirs"));
    }

    private static void takeDepotsOffItsList(Machine train) {
        ReplicaSettings listed = train.settings();
        train.restartWith(new ReplicaSettings(listed.name(), listed.role(), listed.address(), List.of(), listed.fleet())
                .withNeighbours(listed.neighbours())
                .withTuning(listed.tuning()));
    }
}
