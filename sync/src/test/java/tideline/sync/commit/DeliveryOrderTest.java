package tideline.sync.commit;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.Test;
import tideline.clock.Clock;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.sync.wire.ParcelMessage.Unsettled;

class DeliveryOrderTest {
    private record Stream(String name) implements RemoteBatch.Origin {
        @Override
        public boolean isClosed() {
            return false;
        }
    }

    private final List<Block> blocks = oneWrite();
    private final long sliceBytes = 8 * Blocks.sizeBytes(blocks);
    private final Deque<RemoteBatch> queue = new ArrayDeque<>();

    @Test
    void aLiveWriteIsInTheNextCommitHoweverManyUploadsAreAheadOfIt() {
        add("returning", true, 100);
        add("live", false, 1);

        assertEquals(1, countInNextSlice("live"));
        assertEquals(92, queue.size());
    }

    @Test
    void theLiveEndOfAnUploadDoesNotPassItsOwnBacklog() {
        add("other", true, 8);
        add("returning", true, 1);
        add("returning", false, 1);

        assertEquals(0, countInNextSlice("returning"));
    }

    @Test
    void aFloodOfLiveWritesLeavesUploadsTheirWholeSlice() {
        add("returning", true, 100);
        add("live", false, 100);

        assertEquals(8, countInNextSlice("returning"));
        assertEquals(2, countInNextSlice("live"));
    }

    private void add(String stream, boolean isBacklog, int deliveries) {
        for (int i = 0; i < deliveries; i++) {
            queue.add(new RemoteBatch(new Stream(stream), blocks, Unsettled.NONE, isBacklog, _ -> {}));
        }
    }

    private long countInNextSlice(String stream) {
        return DeliveryOrder.takeSlice(queue, sliceBytes).stream()
                .filter(batch -> batch.origin().equals(new Stream(stream)))
                .count();
    }

    private static List<Block> oneWrite() {
        var lineage = new Lineage();
        lineage.add(new Clock(1, "writer", List.of()));
        var write = new Write(new Tag(1, 1), 1, Op.PUT, Merge.LATEST, new Key("notes", "a"), List.of(), List.of());
        return Blocks.encode(List.of(write), lineage);
    }
}
