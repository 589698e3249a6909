package tideline.record.origin;

import java.util.function.Consumer;
import tideline.base.bytes.ByteWriter;
import tideline.record.entry.EntryScanner;
import tideline.record.entry.Reduction;
import tideline.record.entry.StoredRecord;

/** A record may be of any size, so this reads what is left of it a piece at a time. */
public final class RecordScan {
    private static final int STEP_BYTES = 256 << 10;

    private RecordScan() {}

    public static void forEachEntry(StoredRecord record, Consumer<EntryScanner> action) {
        Reduction entries = record.reduceQuickly();
        for (var some = new ByteWriter(); entries.appendSome(STEP_BYTES, some); some.clear()) {
            for (var entry = new EntryScanner(some.buffer(), 0, some.size()); entry.next(); ) {
                action.accept(entry);
            }
        }
    }
}
