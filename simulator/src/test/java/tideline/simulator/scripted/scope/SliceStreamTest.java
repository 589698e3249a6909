package tideline.simulator.scripted.scope;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import tideline.log.LogLimits;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.range.RangeSet;
import tideline.simulator.model.WriteSet;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.ReplicaStatus;
import tideline.sync.wire.Message;
import tideline.sync.wire.TrustMessage;

/** How a scoped train is fed. Beneath these, every slice is held against the scope and the cover. */
class SliceStreamTest extends Script {
    private static final RangeSet SCOPE = RangeSet.parse(List.of("defects/D1"));

    @RepeatedTest(SEEDS)
    void aScopedTrainCatchesUpWithOnlyItsOwnRangesAndStaysCurrent() {
        List<Machine> depots = addDepots(2);
        Machine train = fleet.addScopedTrain("train", SCOPE, "depot-1");
        fleet.converge();
        keepWriting(depots.get(0), depots.get(1));
        keepInTunnel(ofSeconds(20), train);

        fleet.runUntil(() -> train.state() == ReplicaState.CURRENT);
        for (int i = 0; i < 100; i++) {
            fleet.runFor(ofMillis(200));
            assertEquals(ReplicaState.CURRENT, train.state());
        }

        finish();
        assertEquals(0, snapshotsInstalled());
        assertEquals(
                fleet.ledger().within(SCOPE, fleet.clients().saved()).size(),
                train.status().received().writes());
        assertEquals(0, train.status().received().duplicates());
        assertEquals(
                List.of(SCOPE),
                depots.getFirst().status().links().stream()
                        .filter(link -> link.peer().equals("train"))
                        .map(ReplicaStatus.Link::scope)
                        .toList());
    }

    @RepeatedTest(SEEDS)
    void aLiveScopedTrainIsSentNoMapsBesideItsSlices() {
        fleet.issueCertificates();
        List<Machine> depots = addDepots(2);
        Machine train = fleet.addScopedTrain("train", SCOPE, "depot-1");
        fleet.converge();
        keepWriting(depots.get(0), depots.get(1), train);
        fleet.runFor(ofSeconds(5));

        fleet.network()
                .eavesdrop((_, to, message) -> assertFalse(
                        to == train
                                && (message instanceof Message.MapAtHeartbeat
                                        || message instanceof Message.MapAnnouncement
                                        || message instanceof TrustMessage.Signed),
                        message::toString));
        fleet.runFor(ofSeconds(25));

        finish();
    }

    @RepeatedTest(SEEDS)
    void aScopedTrainKeepsItsPlaceThroughPowerCutsAndAChangeOfDepot() {
        List<Machine> depots = addDepots(3);
        Machine train = fleet.addScopedTrain("train", SCOPE, "depot-1", "depot-2");
        fleet.converge();
        keepWriting(depots.get(1), depots.get(2), train);

        for (int operations = 0; operations < 20; operations++) {
            runUntilCaughtUp(train);
            train.cutPowerAfter(operations);
            fleet.runUntil(() -> !train.isUp());
        }
        depots.getFirst().cutPower();
        runUntilCaughtUp(train);

        assertEquals(0, train.status().received().snapshots());
        finish();
    }

    @RepeatedTest(SEEDS)
    void aScopedTrainCarriesAllTheWritesOfADepotThatDiesWhileCutOff() {
        fleet.issueCertificates();
        List<Machine> depots = addDepots(3);
        Machine doomed = depots.getFirst();
        Machine train = fleet.addScopedTrain("train", SCOPE, "depot-1", "depot-2");
        fleet.converge();
        depots.subList(1, 3).forEach(other -> fleet.network().separate(doomed, other));
        save(doomed, 40);
        WriteSet written = fleet.clients().saved();
        runUntilCaughtUp(train);

        fleet.scrap(doomed);

        fleet.runUntil(() -> depots.get(2).shown().containsAll(written));
        assertTrue(fleet.ledger().within(SCOPE, written).size() < written.size());
    }

    @RepeatedTest(SEEDS)
    void aScopedTrainsLogIsTruncatedAndItsOutboxEmptied() {
        fleet.issueCertificates();
        List<Machine> depots = addDepots(2);
        Machine train = fleet.addScopedTrain("train", SCOPE, "depot-1");
        fleet.converge();
        keepWriting(depots.get(1), train);
        fleet.runFor(ofSeconds(20));
        finish();

        fleet.runFor(BEYOND_RETENTION);

        assertEquals(0, train.status().log().writes());
        assertEquals(0, train.status().outbox().outboxBytes());
    }

    @RepeatedTest(SEEDS)
    void aScopedTrainPassesOverADepotOfThePreviousRelease() {
        fleet.speak(ProtocolVersions.OLDEST);
        Machine old = fleet.addDepot("depot-1", "depot-2");
        fleet.speak(ProtocolVersions.NEWEST);
        fleet.addDepot("depot-2", "depot-1");
        Machine train = fleet.addScopedTrain("train", SCOPE, "depot-1", "depot-2");
        keepWriting(old, train);
        fleet.runFor(ofSeconds(15));

        finish();

        assertEquals("depot-2", train.status().source());
    }

    @RepeatedTest(1)
    void aSliceThatTakesSeveralBlocksIsShownAtOneInstant() {
        fleet.limitBatches(200);
        fleet.limitLogs(new LogLimits(RETENTION.toMillis(), 1 << 30, 1 << 20));
        Machine depot = addDepots(2).getFirst();
        Machine train = fleet.addScopedTrain("train", SCOPE, "depot-1");
        fleet.converge();
        List<Field> large = List.of(Field.of("a", '"' + "x".repeat(900_000) + '"'));

        fleet.clients()
                .write(
                        depot,
                        IntStream.range(0, 9)
                                .mapToObj(i ->
                                        new Edit(Op.PUT, Merge.LATEST, new Key("defects", "D1" + i), large, List.of()))
                                .toList());
        fleet.runUntil(() -> !train.shown().isEmpty());

        assertEquals(9, train.shown().size());
    }

    @RepeatedTest(SEEDS)
    void aDepotThatWasBehindConfirmsAScopedTrainsWritesOnceItHasThem() {
        List<Machine> depots = addDepots(3);
        Machine train = fleet.addScopedTrain("train", SCOPE, "depot-1", "depot-3");
        fleet.converge();
        List<Runnable> rejoins = depots.subList(0, 2).stream()
                .map(other -> fleet.network().separate(depots.get(2), other))
                .toList();
        save(train, 5);
        runUntilOutboxIsEmpty(train);
        fleet.network().separate(train, depots.getFirst());
        fleet.runUntil(() -> "depot-3".equals(train.status().source()));

        rejoins.forEach(Runnable::run);
        fleet.runFor(ofSeconds(10));

        assertEquals(0, train.status().unsentWrites());
    }

    @RepeatedTest(SEEDS)
    void aScopedTrainHandsOverOnceADepotHasItsWrites() {
        List<Machine> depots = addDepots(2);
        Machine train = fleet.addScopedTrain("train", SCOPE, "depot-1");
        fleet.converge();
        keepWriting(depots.get(1), train);
        fleet.runFor(ofSeconds(5));
        keepWriting(depots.get(1));
        save(train, 5);
        Boolean[] isDone = {null};

        train.loop().run(() -> train.replica().handOver(done -> isDone[0] = done));
        fleet.runUntil(() -> isDone[0] != null);

        assertTrue(isDone[0]);
        assertTrue(fleet.ledger()
                .onDepot()
                .containsAll(fleet.ledger().writtenBy("train", fleet.clients().saved())));
    }
}
