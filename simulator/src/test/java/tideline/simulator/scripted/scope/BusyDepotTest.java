package tideline.simulator.scripted.scope;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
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
import tideline.record.block.Block;
import tideline.record.block.HeaderCoder;
import tideline.record.range.Scope;
import tideline.simulator.model.Milestone;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.host.Lane;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.SyncTuning;
import tideline.sync.wire.Message;

/** Scoped trains return to a depot that has their gap in its index, and may be short of cores. */
class BusyDepotTest extends Script {
    private static final int MISSED = 400;

    private final List<Block> slices = new ArrayList<>();
    private Machine depot;
    private Machine other;
    private int added;
    private int saved;

    @BeforeEach
    void link() {
        link(500);
    }

    private void link(int readBytes) {
        fleet.limitLogs(new LogLimits(3_600_000, 1 << 30, 2_000));
        fleet.tune(new SyncTuning(10, readBytes, 500, 0, 8, 2, 45_000, 0));
        List<Machine> depots = addDepots(2);
        depot = depots.getFirst();
        other = depots.getLast();
    }

    @RepeatedTest(SEEDS)
    void aFastLinkGetsRangesAsTheyAreStored() {
        Machine train = comeBackOver(NetworkRoute.FAST, 20, 1);

        assertTrue(shareOfSplitWrites() > 0.6, shareOfSplitWrites() + " were split");
        int rows = slices.stream().mapToInt(Block::rowCount).sum();
        assertTrue(rows <= 2 * MISSED / 10, rows + " rows came, for a tenth of the writes");
        assertNotNull(read(train, "0.200"));
        assertNull(read(train, "1.201"));
        finish();
    }

    @RepeatedTest(SEEDS)
    void unlessItsTrainIsTooOldToReadThem() {
        fleet.speak(ProtocolVersions.SPLIT_SLICES - 1);
        Machine train = comeBackOver(NetworkRoute.FAST, 20, 1);

        assertEquals(0, shareOfSplitWrites());
        assertNotNull(read(train, "0.200"));
        finish();
    }

    @RepeatedTest(SEEDS)
    void aSlowLinkGetsOnlyItsScope() {
        comeBackOver(new NetworkRoute(200, 1, 1024), 20, 1);

        assertEquals(0, shareOfSplitWrites());
        finish();
    }

    @RepeatedTest(SEEDS)
    void verySlowLinksWaitForAThreadToPackOn() {
        startAfresh();
        link(2_000);
        comeBackOver(new NetworkRoute(200, 1, 1024), 200, 4);

        assertEquals(0, shareOfSplitWrites());
        finish();
    }

    @RepeatedTest(SEEDS)
    void aSlowLinkDoesNotWaitForAnEvenSlowerDepot() {
        comeBackOver(new NetworkRoute(200, 1, 1024), 2_000, 1);

        assertTrue(shareOfSplitWrites() > 0.5, shareOfSplitWrites() + " were split");
        finish();
    }

    @RepeatedTest(SEEDS)
    void aCrowdBecomesCurrentOneByOneWhileTheFleetWrites() {
        List<Machine> trains = addTrains(16);
        miss(trains);
        depot.slowDown(Lane.BULK, 300, 400);
        writeEvery(ofMillis(500));
        keepWriting(other);
        fleet.network().heal();
        long healedMillis = fleet.nowMillis();

        fleet.runUntil(() -> trains.stream().anyMatch(train -> train.state() == ReplicaState.CURRENT));
        long firstMillis = fleet.nowMillis() - healedMillis;
        trains.forEach(train -> fleet.runUntil(() -> train.state() == ReplicaState.CURRENT));
        long lastMillis = fleet.nowMillis() - healedMillis;

        assertTrue(4 * firstMillis < lastMillis, firstMillis + " and " + lastMillis + " ms");
        finish();
    }

    @RepeatedTest(SEEDS)
    void theLastTrainMovesOnThoughThoseAheadOfItNeverFinish() {
        List<Machine> trains = addTrains(7);
        Machine last = trains.getLast();
        miss(List.of(last));
        depot.slowDown(Lane.BULK, 1_500, 1_600);
        miss(trains.subList(0, 6));
        writeEvery(ofMillis(100));
        keepWriting(other);
        fleet.network().heal();
        fleet.runFor(ofSeconds(10));
        int before = last.held().size();
        fleet.runFor(ofSeconds(20));

        assertTrue(last.held().size() > before);
        assertTrue(trains.stream().noneMatch(train -> train.state() == ReplicaState.CURRENT));
        depot.repair();
        finish();
    }

    @RepeatedTest(SEEDS)
    void trainsLeaveASlowDepotForOneWithCoresToSpare() {
        List<Machine> trains = addTrains(8, "depot-1", "depot-2");
        miss(trains);
        depot.slowDown(Lane.BULK, 2_000, 2_500);
        fleet.network().heal();
        fleet.runFor(ofSeconds(30));

        assertTrue(trains.stream().allMatch(train -> train.state() == ReplicaState.CURRENT));
        depot.repair();
        finish();
    }

    @RepeatedTest(SEEDS)
    void trainsStayWhereTheyAreWhenTheOtherDepotIsAsBusy() {
        List<Machine> trains = new ArrayList<>(addTrains(6, "depot-1", "depot-2"));
        trains.addAll(addTrains(6, "depot-2", "depot-1"));
        miss(trains);
        List.of(depot, other).forEach(each -> each.slowDown(Lane.BULK, 1_000, 1_500));
        fleet.network().heal();
        trains.forEach(this::runUntilCaughtUp);

        long moves = fleet.milestones().of(Milestone.TRAIN_SENT_ON);
        assertTrue(moves <= 2, moves + " moves");
        finish();
    }

    /** Returns the first train, whose slices are kept. */
    private Machine comeBackOver(NetworkRoute route, int jobMillis, int count) {
        List<Machine> trains = addTrains(count);
        miss(trains);
        depot.slowDown(Lane.BULK, jobMillis, jobMillis + 1);
        var headers = new HeaderCoder();
        fleet.network().eavesdrop((_, to, message) -> {
            if (to == trains.getFirst() && message instanceof Message.Writes writes) {
                headers.restore(writes.blocks()).forEach(bytes -> slices.add(Block.parse(bytes)));
            }
        });
        fleet.network().heal();
        trains.forEach(train -> fleet.network().setRoute(depot, train, route));
        trains.forEach(this::runUntilCaughtUp);
        return trains.getFirst();
    }

    private double shareOfSplitWrites() {
        return slices.stream()
                        .filter(Block::isSplit)
                        .mapToDouble(Block::writeCount)
                        .sum()
                / MISSED;
    }

    private List<Machine> addTrains(int count) {
        return addTrains(count, "depot-1");
    }

    private List<Machine> addTrains(int count, String... depots) {
        List<Machine> trains = IntStream.range(0, count)
                .mapToObj(
                        n -> fleet.addScopedTrain("train-" + added++, Scope.parse(List.of("notes/" + n % 10)), depots))
                .toList();
        fleet.converge();
        return trains;
    }

    private void miss(List<Machine> trains) {
        trains.forEach(fleet.network()::isolate);
        fleet.runFor(ofSeconds(11));
        for (int write = 0; write < MISSED; write++, saved++) {
            String noise = fleet.random()
                    .ints(200, 'a', 'z' + 1)
                    .mapToObj(Character::toString)
                    .collect(Collectors.joining("", "\"", "\""));
            save(depot, Op.PUT, Merge.LATEST, saved % 10 + "." + saved, Field.of("v", noise));
        }
        fleet.runFor(ofSeconds(3));
    }
}
