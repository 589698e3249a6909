package tideline.store.snapshot.prepared;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tideline.clock.ClockMap;
import tideline.store.row.KeyRange;
import tideline.store.snapshot.install.ShardMerger;

class ShardRescanTest {
    private static final int SHARDS = 20;
    private static final int STEPS = 400;

    @Test
    void shardsThatAreAlikeTakeTurns() {
        for (int scans : countScans(_ -> 1)) {
            assertEquals(STEPS / ShardRescan.STEPS_PER_CYCLE, scans, 1);
        }
    }

    @Test
    void aShardThatIsWrittenNineTimesAsMuchIsReadThreeTimesAsOften() {
        int[] scans = countScans(shard -> shard < 5 ? 9 : 1);
        assertEquals(3, (double) scans[0] / scans[SHARDS - 1], 0.5);
    }

    @Test
    void aShardThatIsNeverWrittenIsReadSeldom() {
        assertTrue(countScans(shard -> shard == 0 ? 1 : 0)[1] <= STEPS / ShardRescan.STEPS_PER_CYCLE / 4);
    }

    /** Also checks that no shard gets too old for a receiver. */
    private static int[] countScans(IntUnaryOperator bytesPerStep) {
        int[] scans = new int[SHARDS];
        List<Shard> shards =
                IntStream.range(0, SHARDS).mapToObj(shard -> scanned(shard, 0)).toList();
        for (int step = 1; step <= STEPS; step++) {
            BandCheckpoint now = checkpoint(step);
            PreparedCatalog catalog = new PreparedCatalog(
                    now,
                    0,
                    shards.stream()
                            .map(shard -> shard.with(List.of(
                                    new Band(now, now, now, bytesPerStep.applyAsInt(numberOf(shard)), List.of()))))
                            .toList());
            for (ShardRescan rescan : ShardRescan.due(catalog, 0, _ -> false)) {
                int shard = numberOf(rescan.shards().getFirst());
                scans[shard]++;
                catalog = catalog.replacing(rescan.shards(), List.of(scanned(shard, step)));
            }
            assertTrue(catalog.staleSteps() < ShardMerger.MAX_PAGE_MAPS - ShardRescan.STEPS_PER_CYCLE);
            shards = catalog.shards();
        }
        return scans;
    }

    private static Shard scanned(int shard, int step) {
        KeyRange range = new KeyRange(new byte[] {(byte) shard}, new byte[] {(byte) (shard + 1)});
        return new Shard(range, checkpoint(0), step, 1_000, List.of());
    }

    private static int numberOf(Shard shard) {
        return shard.range().from()[0];
    }

    private static BandCheckpoint checkpoint(int step) {
        return new BandCheckpoint(step, ClockMap.EMPTY, 0, 0);
    }
}
