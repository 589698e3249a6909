package tideline.store.row;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.BloomFilter;
import tideline.record.merge.PackedEntries;

/**
 * A run of thousands of writes, in half the bytes of a {@link PlainRun}, and with no work done that a later merge would
 * do again. Its rows lie in pages, which may be on the heap or in a file. A page has items of one collection, each
 *
 * <pre>bytes shared with the key before | bytes of key that follow | size of the write | rest of key | packed write</pre>
 *
 * Before a page's first item comes the key that the {@link PageIndex} has. A key may have many items, in many pages.
 */
public final class PackedRun extends SortedRun {
    /** Where the pages lie. For any number of threads. */
    public interface Pages {
        /**
         * Returns an array that has the page at {@link #offsetOf}, and slack after it.
         *
         * @param spare an earlier result of the same pages, or empty, which may be written over
         */
        byte[] read(int page, int from, int until, byte[] spare);

        int offsetOf(int from);

        long heapBytes();
    }

    /** Copies pages to some other place. */
    public interface PageSink {
        /** @param starts of each page, and then the end of the last */
        Pages write(byte[] bytes, int[] starts);
    }

    /** @param heaviestKeyBytes the most that any one key has, unpacked */
    record Totals(int keys, long inputBytes, long heaviestKeyBytes) {}

    record OnHeap(byte[] bytes) implements Pages {
        @Override
        public byte[] read(int page, int from, int until, byte[] spare) {
            return bytes;
        }

        @Override
        public int offsetOf(int from) {
            return from;
        }

        @Override
        public long heapBytes() {
            return bytes.length;
        }
    }

    final Pages pages;
    final PageIndex index;
    final PackedEntries entries;
    private final BloomFilter filter;
    private final Totals totals;

    PackedRun(Pages pages, PageIndex index, PackedEntries entries, BloomFilter filter, Totals totals) {
        this.pages = pages;
        this.index = index;
        this.entries = entries;
        this.filter = filter;
        this.totals = totals;
    }

    /** The same rows, with only their index and filter on the heap. Only for one whose pages are there too. */
    public PackedRun movedTo(PageSink sink) {
        return new PackedRun(sink.write(((OnHeap) pages).bytes(), index.starts()), index, entries, filter, totals);
    }

    /** A read of that key has to merge all this. */
    public long heaviestKeyBytes() {
        return totals.heaviestKeyBytes();
    }

    @Override
    public int size() {
        return totals.keys();
    }

    @Override
    public long sizeBytes() {
        return pages.heapBytes() + index.sizeBytes() + entries.sizeBytes() + filter.sizeBytes();
    }

    @Override
    public int bytesIn(KeyRange range) {
        byte[] until = range.until();
        return (until == null ? rowBytes() : offsetOf(until)) - offsetOf(range.from());
    }

    @Override
    public long inputBytes() {
        return totals.inputBytes();
    }

    @Override
    public int rowBytes() {
        return index.startOf(index.pages());
    }

    @Override
    public RowCursor cursor(byte[] from, byte @Nullable [] until) {
        return new UnpackingCursor(List.of(this), new KeyRange(from, until));
    }

    @Override
    byte[] keyAround(int offset) {
        return index.firstKeyOf(index.pageAround(offset));
    }

    @Override
    boolean mayHold(long hash) {
        return filter.mayHold(hash);
    }

    @Override
    void appendState(byte[] key, OperandList out) {
        for (var items = new PackedItems(this, key, Arrays.copyOf(key, key.length + 1)); items.next(); ) {
            items.addTo(out);
        }
    }

    /** Of the first item at or after a key. */
    private int offsetOf(byte[] key) {
        int page = index.firstPageFor(key);
        if (page == index.pages() || index.compareFirstKey(page, key) >= 0) {
            return index.startOf(page);
        }
        var items = new PackedItems(this, key, null);
        return items.next() ? items.offset() : rowBytes();
    }
}
