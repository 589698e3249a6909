package tideline.query.segment;

import static tideline.query.segment.BlockTable.BLOCK_ITEMS;

import java.util.Arrays;
import tideline.base.budget.Thresholds;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.Checksums;
import tideline.store.row.KeyWords;

/**
 * Stands on one item of a {@link BlockTable} at a time, and is quickest when it moves forward. Each block is copied out
 * and checked as it is reached, so a rotten file gives a failure and never a wrong answer. For one thread.
 *
 * <p>A block of wide rows can be megabytes, and there is a reader for each level or segment. So such a block is kept
 * without its long values. Each is replaced by its place and a checksum, and is fetched again when it is wanted.
 */
public final class BlockTableReader {
    private static final byte[] NOTHING = {};

    private static final int MAX_WHOLE_BLOCK_BYTES = Thresholds.of(16 << 10, 128);
    private static final int LONG_VALUE_BYTES = Thresholds.of(64, 16);
    private static final int REFERENCE_BYTES = 2 * Integer.BYTES;

    private final IndexSegment segment;
    private final BlockTable table;
    private final int commonPrefix;
    private byte[] block = NOTHING;
    private int blockNumber = -1;
    private boolean lacksLongValues;
    private boolean isDropped;
    private int item = -1;
    private byte[] key = NOTHING;
    private int keySize;
    private int valueFrom;
    private int valueSize;

    /** Where reading goes on, which between calls is the end of the item's value. */
    private int at;

    BlockTableReader(IndexSegment segment, BlockTable table) {
        this.segment = segment;
        this.table = table;
        this.commonPrefix = table.commonPrefix();
    }

    public IndexSegment segment() {
        return segment;
    }

    /** The number of the item that it stands on. */
    public int item() {
        return item;
    }

    /** Valid up to {@link #keySize}, and until it moves. */
    public byte[] key() {
        return key;
    }

    public int keySize() {
        return keySize;
    }

    public int valueSize() {
        return valueSize;
    }

    /** Valid until it moves. */
    public ByteReader value() {
        reloadIfDropped();
        var kept = new ByteReader(block, valueFrom, at - valueFrom);
        if (kept.remaining() == valueSize) {
            return kept;
        }
        byte[] value = new byte[valueSize];
        segment.copy(kept.fixedInt(), value, valueSize);
        if (kept.fixedInt() != Checksums.of(value, 0, valueSize)) {
            throw new IndexFailure(segment);
        }
        return new ByteReader(value);
    }

    /** For one of very many readers. It stays where it is, and copies its block out again when it needs it. */
    public void keepAtMost(int blockBytes) {
        if (block.length > blockBytes) {
            block = NOTHING;
            isDropped = true;
        }
    }

    int heldBytes() {
        return block.length;
    }

    public void moveTo(int target) {
        if (target < item || target / BLOCK_ITEMS != blockNumber) {
            startOf(target / BLOCK_ITEMS);
        }
        while (item < target) {
            step();
        }
    }

    /** The number of the first item whose key is no lower, or the table's size if there is none. */
    public int firstAtOrAfter(byte[] wanted) {
        if (table.size() == 0 || Arrays.compareUnsigned(wanted, table.firstKey()) <= 0) {
            return 0;
        }
        if (Arrays.compareUnsigned(wanted, table.lastKey()) > 0) {
            return table.size();
        }
        if (item >= 0 && compareKeyTo(wanted, 0, wanted.length) > 0) {
            item = -1;
        }
        seek(wanted, 0, wanted.length);
        return item;
    }

    /**
     * Moves on to the first item whose key is no lower, and returns whether it is equal.
     *
     * @param wanted no lower than the one before, and within the table's first and last keys
     */
    boolean seek(byte[] wanted, int from, int to) {
        int order = item < 0 ? -1 : compareKeyTo(wanted, from, to);
        if (order >= 0) {
            return order == 0;
        }
        int found = lastBlockStartingBy(wanted, from, to);
        if (found != blockNumber || item < 0) {
            startOf(found);
        }
        return scanTo(wanted, from, to);
    }

    private int lastBlockStartingBy(byte[] wanted, int from, int to) {
        long[] fences = table.fences();
        long word = KeyWords.at(wanted, from + commonPrefix, to);
        int low = item < 0 ? 0 : blockNumber;
        int high = fences.length - 1;
        // Most keys of a batch are in the same block as the one before, so the next block is tried first.
        for (int probe = low + 1; low < high; probe = (low + high + 1) >>> 1) {
            int order = Long.compareUnsigned(fences[probe], word);
            if (order == 0) {
                startOf(probe);
                order = compareKeyTo(wanted, from, to);
            }
            low = order <= 0 ? probe : low;
            high = order <= 0 ? high : probe - 1;
        }
        return low;
    }

    /**
     * An item that shares more with the one before than the wanted key does is lower than that key too, so most are
     * passed over without their keys being put together.
     */
    private boolean scanTo(byte[] wanted, int from, int to) {
        int matched = Arrays.mismatch(key, 0, keySize, wanted, from, to);
        if (matched < 0) {
            return true;
        }
        reloadIfDropped();
        int lastInBlock = Math.min(table.size(), (blockNumber + 1) * BLOCK_ITEMS) - 1;
        while (item < lastInBlock) {
            int shared = number();
            int rest = number();
            valueSize = number();
            int restFrom = at;
            at += rest + keptSize(valueSize);
            item++;
            if (shared > matched) {
                continue;
            }
            int equal = 0;
            while (equal < rest
                    && from + shared + equal < to
                    && block[restFrom + equal] == wanted[from + shared + equal]) {
                equal++;
            }
            matched = shared + equal;
            boolean isLower = from + matched < to
                    && (equal == rest || Byte.compareUnsigned(block[restFrom + equal], wanted[from + matched]) < 0);
            if (!isLower) {
                makeRoom(shared + rest);
                System.arraycopy(wanted, from, key, 0, shared);
                show(shared, restFrom, rest);
                return equal == rest && from + matched == to;
            }
        }
        startOf(blockNumber + 1);
        return false;
    }

    private int compareKeyTo(byte[] other, int from, int to) {
        return Arrays.compareUnsigned(key, 0, keySize, other, from, to);
    }

    private void startOf(int number) {
        if (number != blockNumber) {
            load(number);
        }
        at = 0;
        item = number * BLOCK_ITEMS - 1;
        step();
    }

    private void load(int number) {
        int start = table.blockStarts()[number];
        int size = table.blockStarts()[number + 1] - start;
        lacksLongValues = size > MAX_WHOLE_BLOCK_BYTES;
        block = block.length >= size ? block : new byte[lacksLongValues ? size : size + size / 4];
        isDropped = false;
        blockNumber = -1;
        segment.copy(start, block, size);
        int end = size - Integer.BYTES;
        if (new ByteReader(block, end, Integer.BYTES).fixedInt() != Checksums.of(block, 0, end) + start + 1) {
            throw new IndexFailure(segment);
        }
        block = lacksLongValues ? withoutLongValues(start, end) : block;
        blockNumber = number;
    }

    private void reloadIfDropped() {
        if (isDropped) {
            load(blockNumber);
        }
    }

    /** @param start the block's place in the segment */
    private byte[] withoutLongValues(int start, int end) {
        var out = new ByteWriter();
        for (var in = new ByteReader(block, 0, end); in.remaining() > 0; ) {
            int itemFrom = in.position();
            in.varLong();
            int rest = (int) in.varLong();
            int size = (int) in.varLong();
            int from = in.skip(rest + size) + rest;
            if (keptSize(size) == size) {
                out.raw(block, itemFrom, from + size - itemFrom);
            } else {
                out.raw(block, itemFrom, from - itemFrom)
                        .fixedInt(start + from)
                        .fixedInt(Checksums.of(block, from, from + size));
            }
        }
        return out.toBytes();
    }

    private int keptSize(int size) {
        return lacksLongValues && size >= LONG_VALUE_BYTES ? REFERENCE_BYTES : size;
    }

    private void step() {
        reloadIfDropped();
        int shared = number();
        int rest = number();
        valueSize = number();
        makeRoom(shared + rest);
        show(shared, at, rest);
        at += rest + keptSize(valueSize);
        item++;
    }

    private void show(int shared, int restFrom, int rest) {
        System.arraycopy(block, restFrom, key, shared, rest);
        keySize = shared + rest;
        valueFrom = restFrom + rest;
    }

    private void makeRoom(int size) {
        if (key.length < size) {
            key = Arrays.copyOf(key, 2 * size);
        }
    }

    private int number() {
        int value = block[at++];
        return value >= 0 ? value : (value & 0x7f) | number() << 7;
    }
}
