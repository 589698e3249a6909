package tideline.simulator.scripted.link;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.log.LogLimits;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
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

    private void listenToFirstTrain() {
        fleet.network().eavesdrop((_, to, message) -> {
            if (to.settings().name().equals("train-1") && message instanceof Message.Writes writes && !writes.blocks().isEmpty()) {
                sentToFirstTrain.add(writes);
            }
        });
    }
}
