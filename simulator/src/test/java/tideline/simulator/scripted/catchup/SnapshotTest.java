package tideline.simulator.scripted.catchup;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.record.Merge.KEEP;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.log.LogLimits;
import tideline.record.Field;
import tideline.record.Op;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.simulator.world.Socket;
import tideline.sync.host.Lane;
import tideline.sync.model.ReplicaState;
import tideline.sync.wire.Message;

class SnapshotTest extends Script {
    private Machine depot;
    private Machine train;

    /** Qdrant 7787: live writes raised the map during a transfer that was then aborted. Qdrant 8104: a skewed map. */
    @RepeatedTest(SEEDS)
    void aSnapshotAbortedAgainAndAgainUnderWritesLeavesNoHole() {
        returnTooLate();
        fleet.network().setRoute(depot, train, NetworkRoute.slow(20));

        for (int abort = 0; abort < 6; abort++) {
            runUntilReceived(train, 1 + fleet.random().nextInt(8), Message.Chunk.class::isInstance);
            Machine victim = abort % 2 == 0 ? train : depot;
            victim.cutPower();
            victim.start();
        }

        finish();
        assertEquals(1, snapshotsInstalled());
    }

    @RepeatedTest(SEEDS)
    void aSnapshotInTheStoreButNotYetInTheLogEndsNoWait() {
        returnTooLate();
        Tag missed = missedByTrain();
        List<Long> installsWhenWoken = new ArrayList<>();
        Runnable wake = () -> installsWhenWoken.add(train.status().received().snapshots());
        train.replica().whenReadable(missed, wake);
        runUntilReceived(train, 1, Message.Chunk.class::isInstance);
        int shownBefore = train.shown().size();
        fleet.runUntil(() -> train.shown().size() > shownBefore);
        train.slowDown(Lane.COMMIT, 5_000);

        fleet.runUntil(() -> train.state() == ReplicaState.CURRENT || !installsWhenWoken.isEmpty());

        assertEquals(1, train.status().received().snapshots());
        finish();
        assertEquals(List.of(1L), installsWhenWoken);
    }

    @RepeatedTest(SEEDS)
    void theMapsAndCountersHaveASnapshotAsSoonAsItCanBeRead() {
        returnTooLate();
        Tag missed = missedByTrain();
        runUntilReceived(train, 1, Message.Chunk.class::isInstance);
        assertEquals(0, train.status().received().snapshots());

        fleet.runUntil(() -> train.process().store().applied().headTick(missed.clock()) >= missed.tick());

        assertEquals(1, train.status().received().snapshots());
        assertTrue(train.replica().maps().newest().headTick(missed.clock()) >= missed.tick());
        finish();
        assertEquals(1, train.status().received().snapshots());
    }

    /** A depot that takes a snapshot forces one on every other depot, and they on their trains. */
    @RepeatedTest(SEEDS)
    void aPowerCutBetweenTheStoreAndTheLogStillLetsUnsentWritesGoByDelta() {
        returnTooLate();
        keepWriting();
        runUntilReceived(train, 1, Message.Chunk.class::isInstance);
        train.slowDown(Lane.APPLY, 1_000_000);
        runUntilReceived(train, 1, Message.SnapshotSent.class::isInstance);
        fleet.network().isolate(train);
        save(train, 1);
        int shownBefore = train.shown().size();
        fleet.timeline().runUntil(() -> train.shown().size() > shownBefore, 2_000_000);
        assertEquals(0, snapshotsInstalled());

        train.cutPower();
        finish();

        assertEquals(0, depot.status().received().snapshots());
    }

    /** The log has a writer's ticks from before the snapshot and from after it, which no one block can hold. */
    @RepeatedTest(SEEDS)
    void aFeedThatIsHeldUpAcrossAnInstallDoesNotJoinTheWritesOnEitherSide() {
        Machine source = addDepotWithWitness();
        addSettlingDepot("depot-1");
        fleet.limitLogs(new LogLimits(3_600_000, 1 << 30, 2_000));
        depot = fleet.addDepot("depot-2", "depot-1");
        fleet.addTrain("train-1", "depot-2");
        fleet.converge();
        depot.slowDown(Lane.LIVE, 600_000);
        save(depot, 1);
        fleet.runFor(ofMillis(20));
        depot.slowDown(Lane.LIVE, 0);
        save(source, 1);
        runUntilCaughtUp(depot);

        Runnable rejoin = fleet.network().separate(source, depot);
        fleet.runFor(ofSeconds(15));
        save(source, 1);
        fleet.runFor(BEYOND_RETENTION);
        rejoin.run();
        runUntilCaughtUp(depot);
        save(source, 1);
        fleet.runFor(ofSeconds(600));

        finish();
        assertEquals(1, depot.status().received().snapshots());
    }

    @RepeatedTest(SEEDS)
    void aWaitForALocalWriteDoesNotWaitForAnInstall() {
        returnTooLate();
        keepWriting();
        runUntilReceived(train, 1, Message.Chunk.class::isInstance);
        train.slowDown(Lane.APPLY, 1_000_000);
        runUntilReceived(train, 1, Message.SnapshotSent.class::isInstance);
        fleet.runFor(ofSeconds(2));
        ClockMap before = train.replica().readable();

        save(train, 1);
        fleet.runFor(ofMillis(10));

        assertEquals(0, snapshotsInstalled());
        assertNotEquals(before, train.replica().readable());
    }

    /** Redis: writes during the copy overflow the buffer, and it starts again for ever. */
    @RepeatedTest(SEEDS)
    void aSnapshotSlowerThanTheRetentionAndCutTenTimesIsMadeOnceAndFinishes() {
        fleet.clients().use(200, 1000);
        returnTooLate();
        writeEvery(ofSeconds(4));
        fleet.network().setRoute(depot, train, NetworkRoute.slow(1));
        long startedMillis = fleet.nowMillis();

        for (int cut = 0; cut < 10; cut++) {
            runUntilReceived(train, 6, Message.Chunk.class::isInstance);
            List.copyOf(train.sockets()).forEach(Socket::reset);
        }
        runUntilCaughtUp(train);

        assertTrue(fleet.nowMillis() - startedMillis > BEYOND_RETENTION.toMillis());
        finish();
        assertEquals(1, snapshotsInstalled());
        assertEquals(1, depot.status().sent().snapshots());
        assertEquals(10, depot.status().sent().resumedSnapshots());
    }

    /** Qdrant 8346: a replica that was seeded by a snapshot offered deltas that its log did not have. */
    @RepeatedTest(SEEDS)
    void aDepotSeededByASnapshotServesDeltasOnlyFromItsCutoffOn() {
        List<Machine> depots = addDepots(3);
        Machine source = depots.get(0);
        Machine seeded = depots.get(2);
        List<Machine> trains = new ArrayList<>();
        for (String name : List.of("below", "at", "above")) {
            trains.add(fleet.addTrain(name, "depot-1", "depot-3"));
        }
        fleet.converge();
        trains.forEach(each -> fleet.network().separate(each, seeded));
        Runnable exit = fleet.network().isolate(seeded);
        save(source, 10);
        strand(trains.get(0));
        save(source, 1);
        strand(trains.get(1));
        fleet.runFor(BEYOND_RETENTION);
        exit.run();
        runUntilCaughtUp(seeded);
        save(source, 1);
        strand(trains.get(2));
        save(source, 1);
        runUntilCaughtUp(seeded);

        fleet.scrap(source);

        finish();
        assertEquals(1, seeded.status().received().snapshots());
        assertEquals(
                List.of(1L, 0L, 0L),
                trains.stream()
                        .map(each -> each.status().received().snapshots())
                        .toList());
    }

    /** Active Directory and Ditto: deleted records came back from a replica that had been away too long. */
    @RepeatedTest(SEEDS)
    void aLongAbsenceNeitherRevivesADeletedRecordNorEatsARecreatedOne() {
        depot = addDepotWithWitness();
        train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        save(train, Op.PUT, KEEP, "deleted", Field.of("v", "1"));
        save(train, Op.PUT, KEEP, "recreated", Field.of("v", "1"));
        fleet.converge();

        fleet.network().isolate(train);
        save(train, Op.DELETE, KEEP, "recreated");
        save(depot, Op.DELETE, KEEP, "deleted");
        save(depot, Op.DELETE, KEEP, "recreated");
        fleet.runFor(BEYOND_RETENTION);
        save(depot, Op.PUT, KEEP, "recreated", Field.of("v", "2"));

        finish();
        assertEquals(1, snapshotsInstalled());
        assertNull(read(train, "deleted"));
        assertEquals(List.of(Field.of("v", "2")), read(train, "recreated").body());
    }

    @RepeatedTest(SEEDS)
    void trainsThatReturnTogetherShareOneSnapshot() {
        depot = addDepotWithWitness();
        Machine[] trains = new Machine[8];
        Arrays.setAll(trains, i -> fleet.addTrain("train-" + i, "depot-1"));
        keepWriting(depot);
        fleet.runFor(ofSeconds(5));
        List<Long> offered = new ArrayList<>();
        fleet.network().eavesdrop((_, _, message) -> {
            if (message instanceof Message.Offer offer) {
                offered.add(offer.snapshotId());
            }
        });

        keepInTunnel(BEYOND_RETENTION, trains);

        finish();
        assertEquals(8, snapshotsInstalled());
        assertEquals(1, offered.stream().distinct().count());
    }

    @RepeatedTest(SEEDS)
    void anEmptyDepotMayLinkUpInTheMiddleOfAnInstall() {
        List<Machine> depots = addDepots(2);
        addSettlingDepot("depot-1");
        Machine installing = depots.get(1);
        keepWriting(fleet.addTrain("train-1", "depot-1"));
        fleet.runFor(ofSeconds(5));
        keepInTunnel(BEYOND_RETENTION, installing);
        runUntilReceived(installing, 1, Message.SnapshotSent.class::isInstance);
        installing.slowDown(Lane.APPLY, 10_000);
        fleet.runFor(ofMillis(200));

        fleet.addDepot("depot-3", "depot-2");

        finish();
    }

    private void returnTooLate() {
        depot = addDepotWithWitness();
        train = fleet.addTrain("train-1", "depot-1");
        keepWriting(depot, train);
        fleet.runFor(ofSeconds(5));
        keepInTunnel(BEYOND_RETENTION, train);
    }

    private void strand(Machine train) {
        runUntilCaughtUp(train);
        fleet.network().isolate(train);
    }

    private Tag missedByTrain() {
        return depot.replica().readable().heads().stream()
                .filter(head -> train.replica().readable().headTick(head.clock()) < head.tick())
                .findFirst()
                .orElseThrow();
    }
}
