package tideline.store.snapshot;

import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteWriter;
import tideline.clock.CachedCausalContext;
import tideline.record.entry.Reduction;
import tideline.record.merge.Entries;
import tideline.record.page.PageWriter;
import tideline.store.row.RowCursor;

/** The entries of one row after another that a receiver lacks, in pieces of about a page at most. For one thread. */
public final class MissingEntries {
    private final CachedCausalContext base;
    private final int pageBytes;
    private final ByteWriter trimmed = new ByteWriter();
    private final ByteWriter lacking = new ByteWriter();
    private @Nullable Reduction rest;
    private int from;
    private int size;
    private int pieces;

    public MissingEntries(CachedCausalContext base, int pageBytes) {
        this.base = base;
        this.pageBytes = pageBytes;
    }

    /** Trims first, since what is left of most rows then needs no reducing. */
    public void start(RowCursor row) {
        lacking.clear();
        from = 0;
        size = 0;
        pieces = 0;
        if (row.isInline()) {
            rest = null;
            trimmed.clear();
            Entries.appendLacking(row.bytes(), row.stateFrom(), row.stateSize(), base, trimmed);
            Entries.reduce(trimmed.buffer(), 0, trimmed.size(), lacking);
        } else {
            rest = row.state().reduceLacking(base);
        }
    }

    /** Steps to the row's next piece, if there is one. */
    public boolean next() {
        if (rest != null) {
            lacking.clear();
            rest.appendSome(pageBytes, lacking);
            size = lacking.size();
        } else {
            from += size;
            size = Entries.firstEntries(lacking.buffer(), from, lacking.size() - from, pageBytes);
        }
        pieces++;
        return size > 0;
    }

    /** Whether the piece follows another of its row. It must then start a page, in which a key may come only once. */
    public boolean continuesRow() {
        return pieces > 1;
    }

    /** Holds the piece, until the next step. */
    public byte[] bytes() {
        return lacking.buffer();
    }

    public int from() {
        return from;
    }

    public int sizeBytes() {
        return size;
    }

    public void addTo(PageWriter page, RowCursor row) {
        page.add(row.bytes(), row.keyFrom(), row.keySize(), lacking.buffer(), from, size);
    }
}
