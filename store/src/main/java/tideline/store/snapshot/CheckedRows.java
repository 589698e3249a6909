package tideline.store.snapshot;

import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import tideline.clock.ByteWriter;
import tideline.clock.MalformedException;
import tideline.record.merge.EntryCheck;
import tideline.store.run.Cursor;
import tideline.store.run.Keys;
import tideline.store.run.Rows;

/** The rows of consecutive pages from a peer. None is shown until it is proved to be one that we could have made. */
final class CheckedRows extends Cursor {
    private final Iterator<byte[]> pages;
    private final EntryCheck check;
    private final ByteWriter lastKey = new ByteWriter();
    private Cursor page = new Rows(0, 0).toRun().cursor();

    CheckedRows(List<byte[]> pages, EntryCheck check) {
        this.pages = pages.iterator();
        this.check = check;
    }

    @Override
    public boolean next() {
        while (!page.next()) {
            if (!pages.hasNext()) {
                return false;
            }
            page = Pages.decode(pages.next()).cursor();
        }
        byte[] bytes = page.bytes();
        MalformedException.unless(Keys.isLegal(bytes, page.keyFrom(), page.stateFrom()), "illegal key");
        MalformedException.unless(
                Arrays.compareUnsigned(lastKey.buffer(), 0, lastKey.size(), bytes, page.keyFrom(), page.stateFrom())
                        < 0,
                "keys are out of order");
        check.check(bytes, page.stateFrom(), page.stateSize());
        lastKey.clear();
        lastKey.raw(bytes, page.keyFrom(), page.keySize());
        show(bytes, page.keyFrom(), page.stateFrom(), page.keyFrom() + page.rowSize());
        return true;
    }
}
