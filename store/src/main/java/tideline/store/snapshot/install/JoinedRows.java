package tideline.store.snapshot.install;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.clock.CachedCausalContext;
import tideline.record.entry.EntrySource;
import tideline.record.entry.StoredRecord;
import tideline.record.merge.Entries;
import tideline.record.merge.ImpliedTombstones;
import tideline.store.rocks.SpillFile;
import tideline.store.row.KeyRange;
import tideline.store.row.OperandList;
import tideline.store.row.RowCursor;

/**
 * What must be merged into a store's rows, in one range of keys, to join a whole snapshot: the snapshot's entries that
 * are new, and the {@link ImpliedTombstones} of the store's values that the snapshot no longer has. These are operands like
 * any others, so no row is replaced, and writes that land meanwhile are safe.
 */
final class JoinedRows extends RowCursor {
    /**
     * @param held by the store when the transfer began
     * @param reclaimed by the source
     */
    record Maps(CachedCausalContext held, CachedCausalContext reclaimed) {}

    private final RowCursor own;
    private final Iterator<RowCursor> pages;
    private final KeyRange range;
    private final Maps maps;
    private final EntryBuffer theirs;
    private final EntryBuffer fresh;
    private final ByteWriter scratch = new ByteWriter();
    private boolean hasOwn;

    /** On its next row, or null after the last. */
    private @Nullable RowCursor page;

    private byte[] lastKey = {};

    /** @param pages in order; a row may go on from one to the next */
    JoinedRows(RowCursor own, Iterator<RowCursor> pages, KeyRange range, Maps maps, SpillFile spill) {
        this.own = own;
        this.pages = pages;
        this.range = range;
        this.maps = maps;
        theirs = new EntryBuffer(spill);
        fresh = new EntryBuffer(spill);
        stepOwn();
        stepTheirs();
    }

    @Override
    public boolean next() {
        while (hasOwn || page != null) {
            boolean isOwn = hasOwn && (page == null || own.compareKeyTo(page) <= 0);
            byte[] key = page == null || isOwn ? own.keyBytes() : page.keyBytes();
            MalformedException.unless(Arrays.compareUnsigned(lastKey, key) < 0, "keys are out of order");
            lastKey = key;
            takeTheirs(key);
            if (isOwn) {
                List<EntrySource> merged = new ArrayList<>(own.state().sources());
                merged.addAll(fresh.sources());
                ImpliedTombstones.find(recordOf(merged), recordOf(theirs.sources()), maps.reclaimed(), fresh::add);
                stepOwn();
            }
            if (!fresh.isEmpty()) {
                show(key, recordOf(fresh.sources()), scratch);
                return true;
            }
        }
        return false;
    }

    private void takeTheirs(byte[] key) {
        theirs.clear();
        fresh.clear();
        while (page != null && page.keySize() == key.length && page.keyStartsWith(key)) {
            theirs.add(page.bytes(), page.stateFrom(), page.stateSize());
            scratch.clear();
            Entries.appendLacking(page.bytes(), page.stateFrom(), page.stateSize(), maps.held(), scratch);
            fresh.add(scratch.buffer(), 0, scratch.size());
            stepTheirs();
        }
    }

    private void stepOwn() {
        hasOwn = own.next() && range.reaches(own);
    }

    private void stepTheirs() {
        while (page == null || !page.next()) {
            if (!pages.hasNext()) {
                page = null;
                return;
            }
            page = pages.next();
        }
        page = range.reaches(page) ? page : null;
    }

    private static StoredRecord recordOf(List<EntrySource> sources) {
        OperandList operands = new OperandList();
        sources.forEach(operands::add);
        return operands.toRecord();
    }
}
