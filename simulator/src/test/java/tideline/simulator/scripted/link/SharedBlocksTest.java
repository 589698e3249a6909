package tideline.simulator.scripted.link;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.log.Log;
import tideline.log.LogLimits;
import tideline.log.LogRead;
import tideline.record.block.Block;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.host.Lane;
import tideline.sync.model.SyncTuning;
import tideline.sync.wire.Message;

/** Decoding and encoding a block costs a hundred times what sending it does, so a depot must not do it for each train. */
class SharedBlocksTest extends Script {
    @RepeatedTest(1)
    void trainsThatShareANarrowLinkAreSentStoredBlocksWhole() {
        fleet.tune(new SyncTuning(10, 16_000, 1_000, 0, 8, 2, 45_000, 0));
        fleet.limitLogs(new LogLimits(3_600_000, 1 << 30, 1 << 20));
        Machine depot = fleet.addDepot("depot-1");
        List<Runnable> exits = leave(addTrains(3));
        for (int block = 0; block < 8; block++) {
            save(depot, 100);
        }
        List<Block> sent = new ArrayList<>();
        fleet.network().eavesdrop((_, _, message) -> {
            if (message instanceof Message.Writes writes) {
                writes.blocks().forEach(bytes -> sent.add(Block.parse(bytes)));
            }
        });
        fleet.network().setUsualRoute(NetworkRoute.slow(5));

        exits.forEach(Runnable::run);

        finish();
        assertEquals(
                List.of(),
                sent.stream().filter(block -> block.writeCount() % 100 != 0).toList());
    }

    @RepeatedTest(1)
    void aBurstFromAnotherDepotIsJoinedOnceForAllLiveTrains() {
        keepLogsRaw(8);
        List<Machine> depots = addDepots(2);
        addTrains(3);
        Runnable heal = fleet.network().separate(depots.getFirst(), depots.getLast());
        saveBlocks(depots.getLast());

        heal.run();

        finish();
        assertEquals(0, depots.getFirst().status().sent().repackedWrites());
    }

    @RepeatedTest(1)
    void theBroadcastRestsLongerAfterALargeBatch() {
        fleet.tune(SyncTuning.DEFAULT);
        Machine depot = fleet.addDepot("depot-1");
        Machine train = addTrains(1)[0];

        assertTrue(isNextWriteSentWithin300Millis(depot, train, 1_000));
        assertFalse(isNextWriteSentWithin300Millis(depot, train, 4_000));
        finish();
    }

    private boolean isNextWriteSentWithin300Millis(Machine depot, Machine train, int batch) {
        fleet.runFor(ofSeconds(1));
        long before = train.status().received().writes();
        save(depot, batch);
        fleet.runUntil(() -> train.status().received().writes() == before + batch);
        save(depot, 1);
        fleet.runFor(ofMillis(300));
        return train.status().received().writes() > before + batch;
    }

    @RepeatedTest(1)
    void lateTrainsShareTheBroadcastsBatchesUntilTheLogIsRepacked() {
        fleet.tune(new SyncTuning(1_000, 1 << 20, 1 << 16, 0, 0, 2, 45_000, 0));
        fleet.limitLogs(new LogLimits(3_600_000, 1 << 30, 30_000));
        Machine depot = addDepotWithWitness();
        List<Runnable> exits = leave(addTrains(3));
        depot.slowDown(Lane.UPKEEP, 20_000, 20_001);
        for (int batch = 0; batch < 8; batch++) {
            IntStream.range(0, 5).forEach(_ -> save(depot, 50));
            fleet.runFor(ofMillis(400));
        }

        exits.forEach(Runnable::run);
        fleet.machines().forEach(this::runUntilCaughtUp);

        assertEquals(0, depot.status().sent().repackedWrites());
        finish();
    }

    @RepeatedTest(1)
    void aDepotWithManyTrainsSendsMiddlingBlocksAsTheyAre() {
        keepLogsRaw(0);
        Machine depot = fleet.addDepot("depot-1");
        List<Runnable> exits = leave(addTrains(3));
        saveBlocks(depot);

        exits.forEach(Runnable::run);

        finish();
        assertEquals(0, depot.status().sent().repackedWrites());
    }

    @RepeatedTest(1)
    void aTrainLogsABlockWithItsOwnWriteAsItCameAndPacksItOnlyToPassItOn() {
        fleet.tune(new SyncTuning(10, 1 << 20, 1 << 16, 0, 0, 2, 45_000, 0));
        fleet.limitLogs(new LogLimits(3_600_000, 1 << 30, 100_000));
        List<Machine> depots = addDepots(2);
        Machine train = fleet.addTrain("train-1", "depot-1", "depot-2");
        fleet.converge();
        Runnable heal = fleet.network().separate(depots.getFirst(), depots.getLast());
        // Its own repacking would join the trimmed block to the next.
        train.slowDown(Lane.UPKEEP, 60_000, 60_001);
        save(train, 1);
        fleet.runFor(ofSeconds(2));
        List<Runnable> exits = leave(new Machine[] {train});
        IntStream.range(0, 25).forEach(_ -> save(depots.getFirst(), 100));
        fleet.runFor(ofSeconds(5));

        exits.forEach(Runnable::run);
        fleet.runUntil(() -> train.held().containsAll(depots.getFirst().held()));

        assertTrue(loggedBy(train).stream().anyMatch(Block::isTrimmed));
        fleet.network().eavesdrop((from, _, message) -> {
            if (from.equals(train) && message instanceof Message.Writes writes) {
                writes.blocks().forEach(Block::parseFromPeer);
            }
        });
        Runnable relink = fleet.network().separate(train, depots.getFirst());
        fleet.runUntil(() -> depots.getLast().held().containsAll(train.held()));
        heal.run();
        relink.run();
        finish();
    }

    private List<Block> loggedBy(Machine machine) {
        Log log = machine.process().log();
        var nothing = new CausalContext(machine.process().lineage(), ClockMap.EMPTY);
        return ((LogRead.Found) log.read(0, log.extent().end(), nothing, 1 << 20)).blocks();
    }

    private void keepLogsRaw(int exactStreams) {
        fleet.tune(new SyncTuning(1_000, 1 << 20, 1 << 16, 0, exactStreams, 2, 45_000, 0));
        fleet.limitLogs(new LogLimits(3_600_000, 1 << 30, 1 << 20));
    }

    private List<Runnable> leave(Machine[] trains) {
        List<Runnable> exits = Stream.of(trains).map(fleet.network()::isolate).toList();
        fleet.runFor(ofSeconds(11));
        return exits;
    }

    private void saveBlocks(Machine depot) {
        for (int block = 0; block < 8; block++) {
            save(depot, 250);
            fleet.runFor(ofMillis(300));
        }
    }

    private Machine[] addTrains(int count) {
        Machine[] trains = IntStream.rangeClosed(1, count)
                .mapToObj(number -> fleet.addTrain("train-" + number, "depot-1"))
                .toArray(Machine[]::new);
        fleet.converge();
        return trains;
    }
}
