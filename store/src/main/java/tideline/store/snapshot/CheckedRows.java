package tideline.store.snapshot;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;
import tideline.clock.ByteWriter;
import tideline.clock.MalformedException;
import tideline.record.Key;
import tideline.record.block.Syntax;
import tideline.record.merge.PageReader;
import tideline.store.run.Cursor;
import tideline.store.run.Keys;

/** The rows of consecutive pages from a peer, provided that their keys are legal and ascend. */
final class CheckedRows extends Cursor {
    private final Iterator<PageReader> pages;
    private @Nullable PageReader page;
    private ByteWriter shown = new ByteWriter();
    private ByteWriter spare = new ByteWriter();

    /** In the key shown. A collection is checked only when it changes. */
    private int idFrom;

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
        checkKey(row.buffer(), keySize);
        show(row.buffer(), 0, keySize, row.size());
        spare = shown;
        shown = row;
        return true;
    }

    private void checkKey(byte[] key, int size) {
        MalformedException.unless(
                Arrays.compareUnsigned(bytes(), 0, keySize(), key, 0, size) < 0, "keys are out of order");
        if (idFrom == 0 || idFrom > size || !Arrays.equals(bytes(), 0, idFrom, key, 0, idFrom)) {
            idFrom = Keys.idFrom(key, 0, size);
            MalformedException.unless(Key.isCollection(new String(key, 0, idFrom - 1, UTF_8)), "illegal collection");
        }
        int idSize = size - idFrom;
        MalformedException.unless(
                idSize > 0 && idSize <= Key.MAX_ID_BYTES && Syntax.isUtf8(key, idFrom, idSize), "illegal id");
    }
}
