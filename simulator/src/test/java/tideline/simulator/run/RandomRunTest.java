package tideline.simulator.run;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.util.List;
import org.junit.jupiter.api.Test;
import tideline.simulator.world.Fleet;

class RandomRunTest {
    @Test
    void everyPromiseHoldsUnderRandomFaultsAndEveryMilestoneIsReached() {
        SeedBatch seeds =
                SeedBatch.run(Simulation.PROTOCOL, 1, 300, Runtime.getRuntime().availableProcessors(), 1, _ -> {});

        assertEquals(List.of(), seeds.failures());
        assertEquals(List.of(), Simulation.PROTOCOL.missedBy(seeds.milestones()));
    }

    @Test
    void andWhileCertificatesAreRevoked() {
        SeedBatch seeds = SeedBatch.run(
                Simulation.REVOCATIONS, 1, 100, Runtime.getRuntime().availableProcessors(), 1, _ -> {});

        assertEquals(List.of(), seeds.failures());
    }

    @Test
    void aSeedReplaysExactly() {
        for (long seed = 1; seed <= 15; seed++) {
            assertEquals(fingerprint(seed), fingerprint(seed), "seed " + seed);
        }
        assertNotEquals(fingerprint(1), fingerprint(2));
    }

    private static long fingerprint(long seed) {
        return RandomRun.run(new Fleet(seed)).timeline().fingerprint();
    }
}
