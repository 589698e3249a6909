package tideline.store.snapshot.install;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.record.Key;
import tideline.record.column.ValueSyntax;
import tideline.record.page.PageReader;
import tideline.store.row.RowCursor;
import tideline.store.row.RowKeys;

/**
 * The rows of consecutive pages from a peer that have any entries, provided that their keys are legal and ascend. It decodes a batch at a
 * time, since a page's columns would not stay in the cache while dozens of other pages took turns with it.
 */
final class CheckedRows extends RowCursor {
    static final int BATCH_ROWS = 1024;
    static final int BATCH_BYTES = BATCH_ROWS * 96;

    private final Iterator<PageReader> pages;
    private final ByteWriter batch = new ByteWriter();

    /** Where each row's key and entries start, and then where the last ends. */
    private final int[] bounds = new int[2 * BATCH_ROWS + 1];

    private @Nullable PageReader page;
    private int rows;
    private int nextRow;

    /** In the last key. A collection is checked only when it changes. */
    private int idFrom;

    CheckedRows(Iterator<PageReader> pages) {
        this.pages = pages;
    }

    @Override
    public boolean next() {
        while (nextRow < rows || decodeBatch()) {
            int at = 2 * nextRow++;
            show(batch.buffer(), bounds[at], bounds[at + 1], bounds[at + 2]);
            if (stateSize() > 0) {
                return true;
            }
        }
        return false;
    }

    private boolean decodeBatch() {
        byte[] lastKey = keyBytes();
        batch.clear();
        batch.raw(lastKey);
        int lastFrom = 0;
        int lastTo = lastKey.length;
        nextRow = 0;
        for (rows = 0;
                rows < BATCH_ROWS && batch.size() < BATCH_BYTES && pageWithRows() instanceof PageReader open;
                rows++) {
            int from = batch.size();
            int to = from + open.next(batch);
            checkKey(batch.buffer(), lastFrom, lastTo, from, to);
            bounds[2 * rows] = lastFrom = from;
            bounds[2 * rows + 1] = lastTo = to;
        }
        bounds[2 * rows] = batch.size();
        return rows > 0;
    }

    private @Nullable PageReader pageWithRows() {
        while (page == null || !page.hasNext()) {
            if (!pages.hasNext()) {
                return null;
            }
            page = pages.next();
        }
        return page;
    }

    private void checkKey(byte[] keys, int lastFrom, int lastTo, int from, int to) {
        int shared = Arrays.mismatch(keys, lastFrom, lastTo, keys, from, to);
        MalformedException.unless(
                shared >= 0
                        && from + shared < to
                        && (lastFrom + shared == lastTo
                                || Byte.compareUnsigned(keys[lastFrom + shared], keys[from + shared]) < 0),
                "keys are out of order");
        if (idFrom == 0 || shared < idFrom) {
            idFrom = RowKeys.idFrom(keys, from, to) - from;
            MalformedException.unless(
                    Key.isStoredCollection(new String(keys, from, idFrom - 1, UTF_8)), "illegal collection");
        }
        int idSize = to - from - idFrom;
        MalformedException.unless(
                idSize > 0 && idSize <= Key.MAX_ID_BYTES && ValueSyntax.isUtf8(keys, from + idFrom, idSize),
                "illegal id");
    }
}
