package tideline.store.snapshot.install;

import tideline.base.bytes.ByteWriter;
import tideline.clock.CachedCausalContext;
import tideline.record.merge.Entries;
import tideline.record.range.RangeSet;
import tideline.store.row.RowCursor;

/**
 * The rows of a snapshot that widens a scope. Those in the ranges that the store holds lose the entries that it has had,
 * as in any snapshot. The others stay whole, since the store's map covers writes to them that it never kept.
 */
final class WideningRows extends RowCursor {
    private final RowCursor pages;
    private final RangeSet heldRanges;
    private final CachedCausalContext heldWrites;
    private final ByteWriter trimmed = new ByteWriter();

    WideningRows(RowCursor pages, RangeSet heldRanges, CachedCausalContext heldWrites) {
        this.pages = pages;
        this.heldRanges = heldRanges;
        this.heldWrites = heldWrites;
    }

    @Override
    public boolean next() {
        while (pages.next()) {
            if (!pages.isIn(heldRanges)) {
                showRowOf(pages);
                return true;
            }
            trimmed.clear();
            trimmed.raw(pages.bytes(), pages.keyFrom(), pages.keySize());
            Entries.appendLacking(pages.bytes(), pages.stateFrom(), pages.stateSize(), heldWrites, trimmed);
            if (trimmed.size() > pages.keySize()) {
                show(trimmed.buffer(), 0, pages.keySize(), trimmed.size());
                return true;
            }
        }
        return false;
    }
}
