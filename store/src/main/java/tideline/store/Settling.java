package tideline.store;

import java.util.Arrays;
import tideline.clock.ByteWriter;
import tideline.record.merge.Entries;
import tideline.store.rocks.Edition;
import tideline.store.run.Cursor;

/**
 * The rows of a flush, with each contended record made whole from what the disk has of it. Such a record is in every
 * flush, with thousands of entries each time, and a read would otherwise go through them all. They are few, so this is
 * the one place where reading before writing pays.
 */
final class Settling extends Cursor {
    private static final int CONTENDED_ENTRIES = 128;

    private final Cursor rows;
    private final Edition disk;
    private final ByteWriter whole = new ByteWriter();
    private boolean isWhole;

    /** @param disk nothing else may be ingested between this edition and these rows */
    Settling(Cursor rows, Edition disk) {
        this.rows = rows;
        this.disk = disk;
    }

    @Override
    public boolean next() {
        if (!rows.next()) {
            return false;
        }
        isWhole = Entries.areAtLeast(CONTENDED_ENTRIES, rows.bytes(), rows.stateFrom(), rows.stateSize());
        if (isWhole) {
            settle();
        } else {
            show(rows.bytes(), rows.keyFrom(), rows.stateFrom(), rows.stateFrom() + rows.stateSize());
        }
        return true;
    }

    @Override
    public boolean isWhole() {
        return isWhole;
    }

    private void settle() {
        byte[] key = Arrays.copyOfRange(rows.bytes(), rows.keyFrom(), rows.stateFrom());
        ByteWriter both = new ByteWriter().raw(rows.bytes(), rows.stateFrom(), rows.stateSize());
        if (disk.get(key) instanceof byte[] older) {
            both.raw(older);
        }
        whole.clear();
        Entries.reduce(both.buffer(), 0, both.size(), whole.raw(key));
        show(whole.buffer(), 0, key.length, whole.size());
    }
}
