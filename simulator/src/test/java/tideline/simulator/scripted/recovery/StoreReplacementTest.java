package tideline.simulator.scripted.recovery;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.clock.ClockMap;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.store.api.StoreDamagedException;
import tideline.sync.host.Lane;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Wait;

/** The logs no longer reach back, so only a peer can refill a store. */
class StoreReplacementTest extends Script {
    private Machine depot;
    private Machine train;

    @BeforeEach
    void addFleet() {
        depot = fleet.addDepot("depot-1");
        train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        keepWriting(depot, train);
        fleet.runFor(BEYOND_RETENTION);
    }

    @RepeatedTest(SEEDS)
    void twoDamagedStoresAreNotGivenUpForEachOther() {
        Runnable meet = fleet.network().isolate(train);
        fleet.runFor(ofSeconds(15));
        List.of(depot, train).forEach(each -> each.replica().noteDamage(new StoreDamagedException("a bad block")));
        meet.run();
        fleet.runFor(ofSeconds(30));
        assertFalse(wasReported(ReplicaEvent.StoreGivenUp.class));

        fleet.addTrain("train-2", "depot-1");
        fleet.runUntil(() -> wasReported(ReplicaEvent.StoreGivenUp.class));
    }

    @RepeatedTest(SEEDS)
    void aPeerThatWaitsForItsSnapshotSaysWhy() {
        fleet.network().isolate(train);
        depot.slowDown(Lane.BULK, Integer.MAX_VALUE);
        fleet.runFor(ofSeconds(15));
        depot.replica().noteDamage(new StoreDamagedException("a bad block"));
        Machine newcomer = fleet.addTrain("train-2", "depot-1");
        fleet.runFor(ofSeconds(20));

        assertTrue(newcomer.status().waitingFor().contains(Wait.behindDamagedStore("depot-1")));
    }

    @RepeatedTest(SEEDS)
    void aRefusalCostsTheStoreOnlyOnceItHasLasted() {
        var refusal = StoreDamagedException.ofRefusal(new IOException("Input/output error"));
        for (int second = 0; second < 25; second++) {
            train.replica().noteDamage(refusal);
            fleet.runFor(ofSeconds(1));
        }
        assertTrue(train.status().scrub().storeDamaged());
        fleet.runFor(ofSeconds(125));
        assertFalse(train.status().scrub().storeDamaged() || wasReported(ReplicaEvent.StoreGivenUp.class));

        for (int second = 0; second < 40; second++) {
            train.replica().noteDamage(refusal);
            fleet.runFor(ofSeconds(1));
        }
        assertTrue(wasReported(ReplicaEvent.StoreGivenUp.class));
    }

    @RepeatedTest(SEEDS)
    void twoShortRefusalsDoNotAddUpToOneThatHasLasted() {
        boolean[] answers = {true};
        var refusal = StoreDamagedException.ofRefusal(new IOException("Input/output error"), () -> answers[0]);
        for (int fault = 0; fault < 2; fault++) {
            answers[0] = false;
            for (int read = 0; read < 3; read++) {
                train.replica().noteDamage(refusal);
                fleet.runFor(ofSeconds(1));
            }
            answers[0] = true;
            fleet.runFor(ofSeconds(30));
        }
        assertFalse(train.status().scrub().storeDamaged() || wasReported(ReplicaEvent.StoreGivenUp.class));

        answers[0] = false;
        train.replica().noteDamage(refusal);
        fleet.runUntil(() -> wasReported(ReplicaEvent.StoreGivenUp.class));
    }

    @RepeatedTest(SEEDS)
    void aRefusalThatPassesLeavesABadSectorOfAnotherFileKnown() {
        fleet.network().isolate(train);
        var cause = new IOException("Input/output error");
        train.replica()
                .noteDamage(StoreDamagedException.ofRefusal(cause, () -> false).in("1.sst"));
        fleet.runFor(ofSeconds(1));
        train.replica()
                .noteDamage(StoreDamagedException.ofRefusal(cause, () -> true).in("2.sst"));

        for (int second = 0; second < 150; second++) {
            fleet.runFor(ofSeconds(1));
            assertTrue(train.status().scrub().storeDamaged());
        }
    }

    @RepeatedTest(SEEDS)
    void aLinkThatHasJustFallenSilentRefillsNothing() {
        fleet.network().block(depot, train);
        fleet.runFor(ofSeconds(1));
        train.replica().noteDamage(new StoreDamagedException("a bad block"));
        fleet.runFor(ofSeconds(30));

        assertFalse(wasReported(ReplicaEvent.StoreGivenUp.class));
    }

    @RepeatedTest(SEEDS)
    void noneOfTheLogIsCutBesideADamagedStore() {
        // The damaged train is no use to the depot, but goes on confirming its writes.
        Runnable meet = fleet.network().isolate(train);
        fleet.runFor(ofSeconds(15));
        List.of(depot, train).forEach(each -> each.replica().noteDamage(new StoreDamagedException("a bad block")));
        List<String> segments = segmentsOf(depot);
        meet.run();
        fleet.runFor(BEYOND_RETENTION);

        assertEquals(segments.getFirst(), segmentsOf(depot).getFirst());
    }

    @RepeatedTest(SEEDS)
    void noCopyIsDeletedOnTheWordOfAPeerWhoseStoreIsDamaged() {
        assertTrue(fleet.timeline().runUntil(() -> train.replica().isHeldByPeer(ClockMap.EMPTY), 5_000));

        Runnable meet = fleet.network().isolate(train);
        fleet.runFor(ofSeconds(15));
        List.of(depot, train).forEach(each -> each.replica().noteDamage(new StoreDamagedException("a bad block")));
        meet.run();
        fleet.runUntil(() -> {
            assertFalse(train.replica().isHeldByPeer(ClockMap.EMPTY));
            return train.state() == ReplicaState.CURRENT;
        });
        assertNoPeersWordCountsFor(10);
    }

    @RepeatedTest(SEEDS)
    void norOnThatOfOneWhichHasYetToReadItsStoreThrough() {
        depot.slowDown(Lane.BULK, Integer.MAX_VALUE);
        train.loseStore();
        train.start();

        assertNoPeersWordCountsFor(20);
    }

    @RepeatedTest(SEEDS)
    void notEvenOnceTheDiskIsFull() {
        keepWriting();
        fleet.converge();
        depot.slowDown(Lane.BULK, Integer.MAX_VALUE / 2, Integer.MAX_VALUE);
        train.loseStore();
        train.shareRoomWithSalvage(3_000);
        long setAsideBytes = train.salvageBytes();
        train.start();
        keepWriting(train);
        fleet.runUntil(() -> train.replica().wantsRoom());
        fleet.runFor(ofSeconds(60));

        assertTrue(train.salvageBytes() >= setAsideBytes, "segments have gone");
        assertNoPeersWordCountsFor(30);
    }

    @RepeatedTest(SEEDS)
    void norOnAReadingOfLongAgo() {
        fleet.runUntil(() -> train.replica().isHeldByPeer(ClockMap.EMPTY));
        fleet.runFor(ofSeconds(61));
        depot.slowDown(Lane.BULK, Integer.MAX_VALUE / 2, Integer.MAX_VALUE);

        assertNoPeersWordCountsFor(20);
    }

    @RepeatedTest(SEEDS)
    void aReadingCountsThoughTheLinkHasDroppedMeanwhile() {
        depot.slowDown(Lane.BULK, 5_000, 6_000);
        assertNoPeersWordCountsFor(3);
        Runnable meet = fleet.network().isolate(train);
        keepWriting();
        fleet.runFor(ofSeconds(500));
        depot.slowDown(Lane.BULK, Integer.MAX_VALUE / 2, Integer.MAX_VALUE);
        meet.run();

        fleet.runUntil(() -> train.replica().isHeldByPeer(ClockMap.EMPTY));
    }

    @RepeatedTest(SEEDS)
    void peersThatHoldItAllOnlyBetweenThemAreEnough() {
        Machine other = fleet.addTrain("train-2", "depot-1");
        keepWriting();
        fleet.converge();
        // No snapshot ends, as none would get past a bad block.
        depot.slowDown(Lane.BULK, Integer.MAX_VALUE);
        List<Machine> trains = List.of(train, other);
        List<Runnable> returns =
                new ArrayList<>(trains.stream().map(fleet.network()::isolate).toList());
        for (Machine writer : trains) {
            save(writer, 1);
            returns.removeFirst().run();
            runUntilCaughtUp(depot);
            returns.add(fleet.network().isolate(writer));
            fleet.runFor(BEYOND_RETENTION.multipliedBy(2));
        }
        depot.replica().noteDamage(new StoreDamagedException("a bad block"));

        returns.removeFirst().run();
        fleet.runFor(ofSeconds(20));
        assertFalse(wasReported(ReplicaEvent.StoreGivenUp.class));
        returns.removeFirst().run();
        fleet.runUntil(() -> wasReported(ReplicaEvent.StoreGivenUp.class));
    }

    @RepeatedTest(SEEDS)
    void aWriteMadeAsASnapshotWasInstalledDoesNotComeBackWithoutIt() {
        Machine newcomer = fleet.addTrain("train-2", "depot-1");
        fleet.runUntil(() ->
                newcomer.isUp() && newcomer.shown().size() > newcomer.held().size());
        fleet.network().isolate(newcomer);
        save(newcomer, 1);
        fleet.runFor(ofSeconds(1));

        newcomer.loseStore();
        newcomer.start();

        fleet.endFaults();
        finish();
    }

    /** It is asked all along, since only that has a peer read its store. */
    private void assertNoPeersWordCountsFor(int seconds) {
        for (int second = 0; second < seconds; second++) {
            fleet.runFor(ofSeconds(1));
            assertFalse(train.replica().isHeldByPeer(ClockMap.EMPTY));
        }
    }

    /** By number, since repacking renames them. */
    private static List<String> segmentsOf(Machine machine) {
        return machine.disk().list().stream()
                .filter(name -> name.matches("[0-9]{12}\\..*"))
                .map(name -> name.substring(0, 12))
                .toList();
    }
}
