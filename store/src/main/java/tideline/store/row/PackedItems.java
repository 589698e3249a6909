package tideline.store.row;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.RawWords;
import tideline.record.entry.EntrySource;
import tideline.record.merge.PackedEntries;

/** Walks the items of a {@link PackedRun} in a range. It shows only their keys, which may repeat. */
final class PackedItems extends RowCursor {
    private static final byte[] NOTHING = {};

    private final PackedRun run;
    private final byte @Nullable [] until;

    /** Null once it has been reached. */
    private byte @Nullable [] from;

    private byte[] key = NOTHING;
    private int page;
    private byte[] bytes = NOTHING;
    private int pageUntil;

    /** Whether {@link #until} may lie within this page. */
    private boolean mayEnd;

    private int itemFrom;
    private int writeFrom;
    private int at;

    PackedItems(PackedRun run, byte[] from, byte @Nullable [] until) {
        this.run = run;
        this.from = from;
        this.until = until;
        this.page = run.index.firstPageFor(from) - 1;
    }

    @Override
    public boolean next() {
        do {
            if (at == pageUntil && !turnPage()) {
                return false;
            }
            readItem();
        } while (from != null && compareKeyTo(from) < 0);
        from = null;
        return !mayEnd || until == null || compareKeyTo(until) < 0;
    }

    PackedEntries entries() {
        return run.entries;
    }

    /** Has the item's write from {@link #writeFrom} to {@link #writeUntil}, and slack, until the next step. */
    byte[] page() {
        return bytes;
    }

    int writeFrom() {
        return writeFrom;
    }

    int writeUntil() {
        return at;
    }

    /** Of the item, in the run. */
    int offset() {
        return run.index.startOf(page + 1) - (pageUntil - itemFrom);
    }

    void unpack(ByteWriter out) {
        run.entries.unpack(bytes, writeFrom, at, out);
    }

    void addTo(OperandList operands) {
        ByteWriter scratch = operands.scratch();
        scratch.clear();
        unpack(scratch);
        operands.add(scratch, new Item(run, page, pageUntil - writeFrom, at - writeFrom, scratch.size()));
    }

    /** Unpacks a write anew for each read, so that a record larger than the heap stays where it is. */
    private record Item(PackedRun run, int page, int beforePageEnd, int packedBytes, long sizeBytes)
            implements EntrySource {
        @Override
        public ByteBuffer from(long position) {
            int start = run.index.startOf(page);
            int end = run.index.startOf(page + 1);
            int from = run.pages.offsetOf(start) + end - start - beforePageEnd;
            ByteWriter out = new ByteWriter((int) sizeBytes + Long.SIZE);
            run.entries.unpack(run.pages.read(page, start, end, NOTHING), from, from + packedBytes, out);
            return ByteBuffer.wrap(out.buffer(), (int) position, out.size() - (int) position)
                    .slice();
        }
    }

    private boolean turnPage() {
        PageIndex index = run.index;
        if (page + 1 == index.pages() || (until != null && index.compareFirstKey(page + 1, until) >= 0)) {
            return false;
        }
        page++;
        mayEnd = until != null && (page + 1 == index.pages() || index.compareFirstKey(page + 1, until) >= 0);
        int start = index.startOf(page);
        int end = index.startOf(page + 1);
        bytes = run.pages.read(page, start, end, bytes);
        at = run.pages.offsetOf(start);
        pageUntil = at + end - start;
        makeRoomForKey(index.keySizeOf(page));
        index.copyFirstKey(page, key);
        return true;
    }

    private void readItem() {
        itemFrom = at;
        int shared = bytes[at];
        int rest = bytes[at + 1];
        int size = bytes[at + 2];
        if ((shared | rest | size) >= 0) {
            at += 3;
        } else {
            shared = readNumber();
            rest = readNumber();
            size = readNumber();
        }
        makeRoomForKey(shared + rest);
        int keySize = RawWords.copy(bytes, at, rest, key, shared);
        writeFrom = at + rest;
        at = writeFrom + size;
        show(key, 0, keySize, keySize);
    }

    private int readNumber() {
        int number = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = bytes[at++];
            number |= (next & 0x7f) << shift;
            if (next >= 0) {
                return number;
            }
        }
    }

    private void makeRoomForKey(int size) {
        if (key.length < size + RawWords.SLACK) {
            key = Arrays.copyOf(key, size + 2 * RawWords.SLACK);
        }
    }

    private int compareKeyTo(byte[] other) {
        return Arrays.compareUnsigned(key, 0, keySize(), other, 0, other.length);
    }
}
