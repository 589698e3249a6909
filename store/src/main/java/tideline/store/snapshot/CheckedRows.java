package tideline.store.snapshot;

import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import tideline.clock.ByteWriter;
import tideline.clock.MalformedException;
import tideline.record.merge.Page;
import tideline.store.run.Cursor;
import tideline.store.run.Keys;

/** The rows of consecutive pages from a peer, provided that their keys are legal and ascend. */
final class CheckedRows extends Cursor {
    private final Iterator<Page> pages;
    private final ByteWriter lastKey = new ByteWriter();
    private byte[] pageBytes = {};
    private Iterator<Page.Row> rows = Collections.emptyIterator();

    CheckedRows(Iterator<Page> pages) {
        this.pages = pages;
    }

    @Override
    public boolean next() {
        while (!rows.hasNext()) {
            if (!pages.hasNext()) {
                return false;
            }
            Page page = pages.next();
            pageBytes = page.bytes();
            rows = page.rows().iterator();
        }
        Page.Row row = rows.next();
        MalformedException.unless(Keys.isLegal(pageBytes, row.keyFrom(), row.stateFrom()), "illegal key");
        MalformedException.unless(
                Arrays.compareUnsigned(lastKey.buffer(), 0, lastKey.size(), pageBytes, row.keyFrom(), row.stateFrom())
                        < 0,
                "keys are out of order");
        show(pageBytes, row.keyFrom(), row.stateFrom(), row.end());
        lastKey.clear();
        lastKey.raw(pageBytes, keyFrom(), keySize());
        return true;
    }
}
