package tideline.store.snapshot;

import java.util.Arrays;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;
import tideline.clock.ByteWriter;
import tideline.clock.MalformedException;
import tideline.record.merge.PageReader;
import tideline.store.run.Cursor;
import tideline.store.run.Keys;

/** The rows of consecutive pages from a peer, provided that their keys are legal and ascend. */
final class CheckedRows extends Cursor {
    private final Iterator<PageReader> pages;
    private @Nullable PageReader page;
    private ByteWriter shown = new ByteWriter();
    private ByteWriter spare = new ByteWriter();

    CheckedRows(Iterator<PageReader> pages) {
        this.pages = pages;
    }

    @Override
    public boolean next() {
        while (page == null || !page.hasNext()) {
            if (!pages.hasNext()) {
                return false;
            }
            page = pages.next();
        }
        ByteWriter row = spare;
        row.clear();
        int keySize = page.next(row);
        MalformedException.unless(Keys.isLegal(row.buffer(), 0, keySize), "illegal key");
        MalformedException.unless(
                Arrays.compareUnsigned(bytes(), 0, keySize(), row.buffer(), 0, keySize) < 0, "keys are out of order");
        show(row.buffer(), 0, keySize, row.size());
        spare = shown;
        shown = row;
        return true;
    }
}
