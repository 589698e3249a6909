package tideline.query.segment;

import static tideline.query.segment.BlockTable.BLOCK_ITEMS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.Checksums;
import tideline.store.row.KeyWords;

/** Appends a {@link BlockTable} to a buffer. */
final class BlockTableWriter {
    private final ByteWriter out;
    private final IntStream.Builder blockStarts = IntStream.builder();
    private final List<byte[]> firstKeys = new ArrayList<>();
    private final ByteWriter lastKey = new ByteWriter();
    private int blockStart;
    private int size;

    BlockTableWriter(ByteWriter out) {
        this.out = out;
    }

    int size() {
        return size;
    }

    /** Keys come in rising order. */
    void add(byte[] key, int from, int to, ByteWriter value) {
        int shared = 0;
        if (size % BLOCK_ITEMS == 0) {
            endBlock();
            firstKeys.add(Arrays.copyOfRange(key, from, to));
        } else {
            shared = Arrays.mismatch(lastKey.buffer(), 0, lastKey.size(), key, from, to);
        }
        int rest = to - from - shared;
        lastKey.truncate(shared);
        lastKey.raw(key, from + shared, rest);
        out.varLong(shared).varLong(rest).varLong(value.size());
        out.raw(key, from + shared, rest).raw(value.buffer(), 0, value.size());
        size++;
    }

    BlockTable finish() {
        endBlock();
        byte[] firstKey = firstKeys.isEmpty() ? new byte[0] : firstKeys.getFirst();
        var table = new BlockTable(
                size, firstKey, lastKey.toBytes(), blockStarts.build().toArray(), new long[firstKeys.size()]);
        int common = table.commonPrefix();
        Arrays.setAll(table.fences(), block -> KeyWords.at(firstKeys.get(block), common, firstKeys.get(block).length));
        return table;
    }

    private void endBlock() {
        if (size > 0) {
            // With its place mixed in, so that zeros or a misplaced page do not pass.
            out.fixedInt(Checksums.of(out.buffer(), blockStart, out.size()) + blockStart + 1);
        }
        blockStart = out.size();
        blockStarts.add(blockStart);
    }
}
