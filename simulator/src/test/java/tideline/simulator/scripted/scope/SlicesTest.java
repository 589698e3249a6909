package tideline.simulator.scripted.scope;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.log.LogLimits;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.range.Scope;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.simulator.world.Socket;
import tideline.sync.host.Lane;
import tideline.sync.model.CatchUpMode;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.SyncTuning;
import tideline.sync.model.TransferPlan;
import tideline.sync.wire.Message;
import tideline.sync.wire.ParcelMessage;

/** What a depot sends a scoped train. One write in ten is within the scope. */
class SlicesTest extends Script {
    private static final Scope SCOPE = Scope.parse(List.of("notes/0"));
    private static final int VALUE_BYTES = 400;
    private static final SyncTuning.LongGap LONG_GAP = new SyncTuning.LongGap(100, 60_000);

    private final List<Message> heard = new ArrayList<>();
    private Machine depot;
    private Machine other;
    private Machine train;
    private int saved;

    @BeforeEach
    void keepLogsForLong() {
        fleet.limitLogs(new LogLimits(3_600_000, 1 << 30, 2_000));
        fleet.tune(new SyncTuning(20, 4_000, 4_000, 0, 8, 2, 45_000, 0).withLongGap(LONG_GAP));
    }

    @RepeatedTest(SEEDS)
    void aBacklogTakesOnlyItsScopesShareOfTheBytes() {
        link();
        miss(200);
        comeBack();

        assertEquals(ReplicaState.CURRENT, train.state());
        assertTrue(bytesOfWrites() < 200 * VALUE_BYTES / 10, bytesOfWrites() + " bytes");
        assertNotNull(read(train, "0.190"));
        assertNull(read(train, "1.191"));
        assertEquals(0, snapshotsInstalled());
        finish();
    }

    @RepeatedTest(SEEDS)
    void oneLiveSliceFollowsEachHeartbeatAndTheTrainStaysCurrent() {
        link();
        fleet.network().setRoute(depot, train, new NetworkRoute(150, 10_000, 65_536));
        for (int step = 0; step < 200; step++) {
            saveNext();
            fleet.runFor(ofMillis(100));
            assertEquals(ReplicaState.CURRENT, train.state());
        }
        long heartbeats =
                heard.stream().filter(Message.Heartbeat.class::isInstance).count();

        assertTrue(slices().size() > 10 && slices().size() <= heartbeats + 1, slices().size() + " for " + heartbeats);
        assertFalse(heardOfUnsettledWrites());
        assertEquals(
                0,
                heard.stream().filter(Message.MapAtHeartbeat.class::isInstance).count());
        finish();
    }

    @RepeatedTest(SEEDS)
    void aWriteIsDecodedOnceForAllTheLiveStreams() {
        IntStream.range(2, 8)
                .forEach(n -> fleet.addScopedTrain("train-" + n, Scope.parse(List.of("notes/" + n)), "depot-1"));
        link();
        for (int step = 0; step < 50; step++) {
            saveNext();
            fleet.runFor(ofMillis(100));
        }
        finish();

        assertEquals(50, depot.status().sent().repackedWrites());
    }

    @RepeatedTest(SEEDS)
    void trainsThatReturnTogetherToASlowDepotShareItsDecoding() {
        List<Machine> others = IntStream.range(2, 8)
                .mapToObj(n -> fleet.addScopedTrain("train-" + n, Scope.parse(List.of("notes/" + n)), "depot-1"))
                .toList();
        link();
        others.forEach(fleet.network()::isolate);
        miss(300);
        depot.slowDown(Lane.BULK, 100, 200);
        fleet.network().heal();
        fleet.runFor(ofSeconds(3));

        assertTrue(depot.status().uplink().backlogs().stream().allMatch(backlog -> backlog.queuePlace() == null));
        others.forEach(this::runUntilCaughtUp);
        assertTrue(
                depot.status().sent().repackedWrites() < 2 * 300, depot.status().sent()::toString);
        finish();
    }

    @RepeatedTest(SEEDS)
    void aSecondDepotThatIsOnlyLateIsWaitedFor() {
        link();
        other.slowDown(Lane.COMMIT, 3_000, 4_000);
        for (int step = 0; step < 40; step++) {
            saveNext();
            fleet.runFor(ofSeconds(1));
        }

        assertNotNull(read(train, "0.20"));
        assertFalse(heardOfUnsettledWrites());
        finish();
    }

    @RepeatedTest(SEEDS)
    void withNoSecondDepotWritesGoWholeAndTheTrainKeepsThem() {
        link();
        other.kill();
        fleet.runFor(ofSeconds(11));
        saveNext();
        saveNext();
        fleet.runFor(ofSeconds(3));

        assertNotNull(read(train, "0.0"));
        assertNull(read(train, "1.1"));
        assertTrue(train.status().outbox().outboxBytes() > 2 * VALUE_BYTES / 2);
        finish();
    }

    @RepeatedTest(SEEDS)
    void aSecondDepotThatCanLogNothingIsNotWaitedForWithoutEnd() {
        link();
        other.leaveRoomFor(0);
        for (int step = 0; step < 30; step++) {
            saveNext();
            fleet.runFor(ofSeconds(1));
        }

        assertNotNull(read(train, "0.20"));
        assertTrue(heardOfUnsettledWrites());
        other.freeDisk();
        finish();
    }

    @RepeatedTest(SEEDS)
    void aGapThatIsLongInBothWritesAndTimeComesAsASnapshotOfTheRanges() {
        link();
        miss(200);
        fleet.runFor(ofSeconds(70));
        comeBack();

        assertEquals(1, train.status().received().compacted());
        assertTrue(bytesOfChunks() < 200 * VALUE_BYTES / 5, bytesOfChunks() + " bytes");
        assertNotNull(read(train, "0.190"));
        finish();
    }

    @RepeatedTest(SEEDS)
    void aLongGapIsNotFilteredWhileItsSnapshotWaitsForTheUpload() {
        link();
        miss(200);
        save(train, Op.PUT, Merge.LATEST, "0.own", Field.of("v", "1"));
        fleet.runFor(ofSeconds(70));
        depot.slowDown(Lane.COMMIT, 3_000, 4_000);
        comeBack();

        assertEquals(1, train.status().received().compacted());
        assertTrue(bytesOfWrites() < VALUE_BYTES, bytesOfWrites() + " bytes");
        depot.repair();
        finish();
    }

    @RepeatedTest(SEEDS)
    void aGapThatIsLongOnlyInTimeComesWriteByWrite() {
        link();
        miss(50);
        fleet.runFor(ofSeconds(70));
        comeBack();

        assertEquals(0, snapshotsInstalled());
        finish();
    }

    @RepeatedTest(SEEDS)
    void aTrainThatAsksForExactGetsEveryWriteOfALongGap() {
        fleet.catchUp(CatchUpMode.EXACT);
        link();
        miss(200);
        fleet.runFor(ofSeconds(70));
        comeBack();

        assertEquals(0, snapshotsInstalled());
        finish();
    }

    @RepeatedTest(SEEDS)
    void newTrainsWithOtherScopesNeverShareASnapshot() {
        fleet.limitLogs(new LogLimits(RETENTION.toMillis(), 1 << 30, 2_000));
        link();
        miss(50);
        fleet.runFor(BEYOND_RETENTION);
        Machine second = fleet.addScopedTrain("train-2", Scope.parse(List.of("notes/1")), "depot-1");
        Machine full = fleet.addTrain("train-3", "depot-1");
        finish();

        assertEquals(3, snapshotsInstalled());
        assertNotNull(read(second, "1.41"));
        assertNotNull(read(full, "2.42"));
    }

    @RepeatedTest(SEEDS)
    void aSnapshotThatGoesOnAtAnotherDepotIsBroughtLevelBySlices() {
        link();
        miss(400);
        fleet.runFor(ofSeconds(70));
        fleet.network().heal();
        fleet.network().setRoute(depot, train, NetworkRoute.slow(2));
        runUntilReceived(train, 10, Message.KeyReached.class::isInstance);
        fleet.network().separate(depot, train);
        List.copyOf(train.sockets()).forEach(Socket::reset);
        Runnable tunnelEnds = fleet.network().isolate(train);
        saved = 0;
        for (int write = 0; write < 30; write++) {
            saveNext();
        }
        tunnelEnds.run();
        runUntilCaughtUp(train);

        assertTrue(heard.stream()
                .anyMatch(
                        message -> message instanceof Message.PlanChosen chosen && chosen.plan() == TransferPlan.TAIL));
        assertEquals(read(depot, "0.0"), read(train, "0.0"));
        finish();
    }

    /** An empty store can take any scope at once. */
    @RepeatedTest(SEEDS)
    void aTransferThatBeganUnderAnotherScopeIsNotTakenUpAgain() {
        fleet.limitLogs(new LogLimits(RETENTION.toMillis(), 1 << 30, 2_000));
        link();
        miss(200);
        fleet.runFor(BEYOND_RETENTION);
        Machine fresh = fleet.addScopedTrain("train-2", SCOPE, "depot-1");
        fleet.network().setRoute(depot, fresh, NetworkRoute.slow(2));
        runUntilReceived(fresh, 5, Message.KeyReached.class::isInstance);

        fresh.restartWith(Scope.parse(List.of("notes/0..1")));

        finish();
        assertNotNull(read(fresh, "1.1"));
    }

    @RepeatedTest(SEEDS)
    void recordsAreComparedWithinTheScope() {
        fleet.tune(TUNING.withScrubRate(100_000));
        link();
        miss(30);
        comeBack();
        runUntilReceived(train, 5, Message.RangeDigest.class::isInstance);

        assertFalse(wasReported(ReplicaEvent.Diverged.class));
    }

    @RepeatedTest(SEEDS)
    void aDepotOfThePreviousReleaseIsRefusedWithTheCause() {
        List<ReplicaEvent> events = new ArrayList<>();
        fleet.speak(ProtocolVersions.OLDEST);
        fleet.addDepot("depot-1");
        fleet.speak(ProtocolVersions.NEWEST);
        train = fleet.addScopedTrain("train-1", SCOPE, "depot-1");
        fleet.listen((machine, event) -> events.addAll(machine == train ? List.of(event) : List.of()));
        fleet.runFor(ofSeconds(5));

        assertTrue(events.toString().contains("depot-1 runs a release that cannot serve a scope"), events::toString);
        assertTrue(train.status().links().stream().noneMatch(link -> link.up()));
    }

    private void link() {
        List<Machine> depots = addDepots(2);
        depot = depots.getFirst();
        other = depots.getLast();
        train = fleet.addScopedTrain("train-1", SCOPE, "depot-1", "depot-2");
        fleet.converge();
        fleet.network().eavesdrop((_, to, message) -> heard.addAll(to == train ? List.of(message) : List.of()));
    }

    private void miss(int writes) {
        fleet.network().isolate(train);
        fleet.runFor(ofSeconds(11));
        for (int write = 0; write < writes; write++) {
            saveNext();
        }
    }

    private void comeBack() {
        fleet.network().heal();
        runUntilCaughtUp(train);
        fleet.runFor(ofSeconds(3));
    }

    private void saveNext() {
        String noise = fleet.random()
                .ints(VALUE_BYTES, 'a', 'z' + 1)
                .mapToObj(Character::toString)
                .collect(Collectors.joining("", "\"", "\""));
        save(depot, Op.PUT, Merge.LATEST, saved % 10 + "." + saved, Field.of("v", noise));
        saved++;
    }

    private List<byte[]> slices() {
        return heard.stream()
                .flatMap(message -> message instanceof Message.Writes writes ? writes.blocks().stream() : null)
                .toList();
    }

    private long bytesOfWrites() {
        return slices().stream().mapToLong(slice -> slice.length).sum();
    }

    private long bytesOfChunks() {
        return heard.stream()
                .mapToLong(message -> message instanceof Message.Chunk chunk ? chunk.bytes().length : 0)
                .sum();
    }

    private boolean heardOfUnsettledWrites() {
        return heard.stream().anyMatch(ParcelMessage.Unsettled.class::isInstance);
    }
}
