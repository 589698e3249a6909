package tideline.simulator.scripted.link;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import tideline.log.LogLimits;
import tideline.record.block.Block;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.model.SyncTuning;
import tideline.sync.wire.Message;

/** Decoding and encoding a block costs a hundred times what sending it does, so a depot must not do it for each train. */
class SharedBlocksTest extends Script {
    @RepeatedTest(1)
    void trainsThatShareANarrowLinkAreSentStoredBlocksWhole() {
        fleet.tune(new SyncTuning(10, 16_000, 1_000, 0, 8, 2, 45_000, 0));
        fleet.limitLogs(new LogLimits(3_600_000, 1 << 30, 1 << 20));
        Machine depot = fleet.addDepot("depot-1");
        Machine[] trains = addTrains(3);
        List<Runnable> exits =
                List.of(trains).stream().map(fleet.network()::isolate).toList();
        fleet.runFor(ofSeconds(11));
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

    private Machine[] addTrains(int count) {
        Machine[] trains = IntStream.rangeClosed(1, count)
                .mapToObj(number -> fleet.addTrain("train-" + number, "depot-1"))
                .toArray(Machine[]::new);
        fleet.converge();
        return trains;
    }
}
