package tideline.store.memtable;

import static org.junit.jupiter.api.Assertions.assertThrows;

import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tideline.base.bytes.Checksums;
import tideline.base.bytes.MalformedException;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.record.entry.TombstoneWatch;
import tideline.store.work.WorkerPool;

class ParallelBlockSorterTest {
    @ParameterizedTest
    @ValueSource(longs = {0, 1 << 30})
    void aLargeBlockIsVerifiedWhetherOrNotThereIsRoomToFoldIt(long roomBytes) {
        List<Field> fields = List.of(Field.of("text", '"' + "x".repeat(2 << 20) + '"'));
        Write write = new Write(new Tag(1, 2), 1, Op.PUT, Merge.KEEP, new Key("assets", "a"), fields, List.of());
        byte[] bytes = Blocks.encode(List.of(write), new Lineage()).getFirst().bytes();
        int end = bytes.length - Integer.BYTES;
        // The body ends with the value's length and a width of 0, so this makes the value shorter than its text.
        bytes[end - 2]--;
        ByteBuffer.wrap(bytes).putInt(end, Checksums.of(bytes, 0, end));
        List<Block> hostile = List.of(Block.parse(bytes));
        try (WorkerPool workers = new WorkerPool("test", 1)) {
            assertThrows(
                    MalformedException.class,
                    () -> new ParallelBlockSorter(workers, roomBytes, new TombstoneWatch()).verify(hostile));
        }
    }
}
