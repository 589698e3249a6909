package tideline.simulator.run;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tideline.simulator.model.Milestone;
import tideline.simulator.world.Fleet;

/** A developer's run takes a few fixed seeds. With {@code CI} set, it takes many more, and some that are new each time. */
@Isolated("it runs seeds on every core")
class RandomRunTest {
    @Test
    void everyPromiseHoldsUnderRandomFaultsAndInCiEveryMilestoneIsReached() {
        SeedBatch seeds = passing(Simulation.PROTOCOL, 1, isCi() ? 300 : 50);

        // Fifty seeds are too few to reach the rarest milestones.
        if (isCi()) {
            assertEquals(List.of(), Simulation.PROTOCOL.missedBy(seeds.milestones()));
        }
    }

    @Test
    void everyPromiseHoldsWhileCertificatesAreRevoked() {
        passing(Simulation.REVOCATIONS, 1, isCi() ? 100 : 20);
    }

    @Test
    void everyPromiseHoldsWhileLogsAndStoresAreDamaged() {
        SeedBatch seeds = passing(Simulation.DAMAGE, 1, isCi() ? 150 : 30);

        assertTrue(seeds.milestones().of(Milestone.BLIND_WRITE) > 0);
    }

    @ParameterizedTest
    @CsvSource({"PROTOCOL", "DAMAGE"})
    void everyIncrementCountsOnce(Simulation simulation) {
        int threads = Runtime.getRuntime().availableProcessors();

        assertEquals(
                List.of(),
                SeedBatch.run(simulation, true, 1, isCi() ? 20 : 6, threads, 1, _ -> {})
                        .failures());
    }

    @Test
    void everyFileIsKeptAndReclaimedUnderRandomFaults() {
        SeedBatch seeds = passing(Simulation.FILES, 1, isCi() ? 30 : 10);
        assertEquals(List.of(), Simulation.FILES.missedBy(seeds.milestones()));
    }

    @ParameterizedTest
    @CsvSource({"SCOPES, 40", "SCOPES_AND_REVOCATIONS, 16", "SCOPES_AND_DAMAGE, 32"})
    void everyPromiseHoldsWithScopedTrains(Simulation simulation, int count) {
        SeedBatch seeds = passing(simulation, 1, isCi() ? count : count / 4);
        assertTrue(seeds.milestones().of(Milestone.PARCEL_FROM_SCOPED_TRAIN) > 0);
        assertTrue(seeds.milestones().of(Milestone.SLICE_FROM_INDEX) > 0);
    }

    @EnabledIf("isCi")
    @ParameterizedTest
    @CsvSource({"PROTOCOL, 50", "REVOCATIONS, 20", "DAMAGE, 30", "SCOPES, 20"})
    void everyPromiseHoldsOnFreshSeeds(Simulation simulation, int count) {
        long first = ThreadLocalRandom.current().nextLong(1_000_000, 1_000_000_000_000L);
        System.out.printf("Fresh seeds: %s --seed %d --seeds %d%n", simulation.command(), first, count);

        passing(simulation, first, count);
    }

    @Test
    void aSeedReplaysExactly() {
        for (long seed = 1; seed <= 15; seed++) {
            assertEquals(fingerprint(seed), fingerprint(seed), "seed " + seed);
        }
        assertNotEquals(fingerprint(1), fingerprint(2));
    }

    private static boolean isCi() {
        return System.getenv("CI") != null;
    }

    private static SeedBatch passing(Simulation simulation, long first, int count) {
        SeedBatch seeds =
                SeedBatch.run(simulation, first, count, Runtime.getRuntime().availableProcessors(), 1, _ -> {});
        assertEquals(List.of(), seeds.failures());
        return seeds;
    }

    private static long fingerprint(long seed) {
        return RandomRun.run(new Fleet(seed)).timeline().fingerprint();
    }
}
