package tideline.simulator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.util.List;
import org.junit.jupiter.api.Test;

class RandomRunTest {
    @Test
    void everyPromiseHoldsUnderRandomFaultsAndEveryMilestoneIsReached() {
        Seeds seeds =
                Seeds.run(Simulation.PROTOCOL, 1, 300, Runtime.getRuntime().availableProcessors(), 1, _ -> {});

        assertEquals(List.of(), seeds.failures());
        assertEquals(List.of(), seeds.tally().neverReached(Simulation.PROTOCOL));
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
