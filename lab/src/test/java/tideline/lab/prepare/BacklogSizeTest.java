package tideline.lab.prepare;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tideline.lab.oracle.RecordOracle;
import tideline.lab.workload.Workload;
import tideline.record.block.Block;

/** The backlog that BenchIT's train fetches, without the link, whose heartbeats add more the slower the machine is. */
class BacklogSizeTest {
    private static final long START_MILLIS = 1_800_000_000_000L;
    private static final int HELD = 5_000;
    private static final int BACKLOG = 50_000;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void theRailwaysWritesAreEncodedInAboutNineBytesEach(long seed) throws Exception {
        var workload = new Workload(seed, 10_000);
        var builder =
                new HistoryBuilder(workload, new RecordOracle(workload), START_MILLIS, Workload.WRITES_PER_SECOND);
        List<Block> backlog = new ArrayList<>();
        builder.add(HELD, builder.history()::next, (_, _) -> {});
        builder.add(BACKLOG, builder.history()::next, (blocks, _) -> backlog.addAll(blocks));
        builder.deliverAll();

        assertEquals(BACKLOG, backlog.stream().mapToInt(Block::writeCount).sum());
        double bytesPerWrite =
                backlog.stream().mapToDouble(block -> block.bytes().length).sum() / BACKLOG;
        assertTrue(bytesPerWrite > 5 && bytesPerWrite < 9.5, bytesPerWrite + " bytes a write");
    }
}
