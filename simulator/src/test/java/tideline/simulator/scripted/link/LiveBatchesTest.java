package tideline.simulator.scripted.link;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.log.LogLimits;
import tideline.record.block.Block;
import tideline.record.block.HeaderCoder;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.SyncTuning;
import tideline.sync.wire.Message;

class LiveBatchesTest extends Script {
    private final List<Message.Writes> sentToFirstTrain = new ArrayList<>();

    @BeforeEach
    void tuneAsShipped() {
        fleet.tune(SyncTuning.DEFAULT);
        fleet.limitLogs(new LogLimits(3_600_000, 1 << 30, 1 << 20));
    }

    @RepeatedTest(SEEDS)
    void inAQuietFleetEachWriteGoesAtOnce() {
        assertEquals(30, countBatchesOfThirtySaves(1));
    }

    @RepeatedTest(SEEDS)
    void underLoadWritesGoFiveTimesASecond() {
        int batches = countBatchesOfThirtySaves(100);

        assertTrue(batches <= 20, batches + " batches");
    }

    @RepeatedTest(SEEDS)
    void writersAreNamedOnceOnEachLinkAndAgainAfterACut() {
        List<Machine> trains = keepEightTrainsWriting();
        Runnable rejoin = fleet.network().isolate(trains.getFirst());
        fleet.runFor(ofSeconds(12));
        listenToFirstTrain();
        rejoin.run();
        fleet.runFor(ofSeconds(15));

        var decoder = new HeaderCoder();
        long savedBytes = 0;
        for (Message.Writes writes : sentToFirstTrain) {
            savedBytes += sizeOf(decoder.restore(writes.blocks())) - sizeOf(writes.blocks());
        }
        assertTrue(savedBytes > 500, savedBytes + " bytes saved");
        finish();
    }

    @RepeatedTest(SEEDS)
    void aTrainOfTheReleaseBeforeGetsWholeHeaders() {
        List<Machine> trains = keepEightTrainsWriting();
        trains.getFirst().restartSpeaking(ProtocolVersions.OLDEST);
        fleet.runFor(ofSeconds(15));
        listenToFirstTrain();
        fleet.runFor(ofSeconds(3));

        assertTrue(sentToFirstTrain.stream()
                .flatMap(writes -> writes.blocks().stream())
                .map(Block::parse)
                .anyMatch(block -> block.ranges().size() > 3));
        sentToFirstTrain.forEach(writes -> writes.blocks().forEach(Block::parse));
        finish();
    }

    private List<Machine> keepEightTrainsWriting() {
        fleet.tune(new SyncTuning(1_000, 50_000, 1 << 16, 0, 0, 2, 45_000, 0));
        addDepots(2);
        List<Machine> trains = IntStream.rangeClosed(1, 8)
                .mapToObj(number -> fleet.addTrain("train-" + number, number == 1 ? "depot-1" : "depot-2"))
                .toList();
        fleet.converge();
        keepWriting(trains.subList(1, 8).toArray(Machine[]::new));
        fleet.runFor(ofSeconds(2));
        return trains;
    }

    /** They are a tenth of a second apart. */
    private int countBatchesOfThirtySaves(int edits) {
        Machine depot = fleet.addDepot("depot-1");
        fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        depot.workWithoutDelay();
        listenToFirstTrain();
        for (int i = 0; i < 30; i++) {
            save(depot, edits);
            fleet.runFor(ofMillis(100));
        }
        fleet.runFor(ofSeconds(1));
        int batches = sentToFirstTrain.size();
        finish();
        return batches;
    }

    private static long sizeOf(List<byte[]> blocks) {
        return blocks.stream().mapToLong(block -> block.length).sum();
    }

    private void listenToFirstTrain() {
        fleet.network().eavesdrop((_, to, message) -> {
            if (to.settings().name().equals("train-1")
                    && message instanceof Message.Writes writes
                    && !writes.blocks().isEmpty()) {
                sentToFirstTrain.add(writes);
            }
        });
    }
}
