package tideline.store.snapshot;

import java.util.List;
import tideline.clock.ByteWriter;
import tideline.clock.Horizon;
import tideline.record.merge.Entries;
import tideline.record.merge.EntrySource;
import tideline.record.merge.LargeRecord;
import tideline.store.run.Cursor;

/** Another cursor's rows, less the entries that some writes brought. */
final class UnheldRows extends Cursor {
    private final Cursor rows;
    private final Horizon held;
    private final ByteWriter row = new ByteWriter();

    UnheldRows(Cursor rows, Horizon held) {
        this.rows = rows;
        this.held = held;
    }

    @Override
    public boolean next() {
        while (rows.next()) {
            if (rows.large() instanceof LargeRecord large) {
                // Several pages' pieces of one record, which were all on the heap together.
                row.clear();
                large.reduceLacking(held).appendAll(row);
                showLarge(rows.keyBytes(), new LargeRecord(List.of(EntrySource.of(row.buffer(), 0, row.size()))));
                return true;
            }
            row.clear();
            row.raw(rows.bytes(), rows.keyFrom(), rows.keySize());
            Entries.appendLacking(rows.bytes(), rows.stateFrom(), rows.stateSize(), held, row);
            if (row.size() > rows.keySize()) {
                show(row.buffer(), 0, rows.keySize(), row.size());
                return true;
            }
        }
        return false;
    }
}
