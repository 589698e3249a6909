package tideline.sync.commit;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteWriter;
import tideline.record.Key;
import tideline.record.entry.EntryScanner;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.RecordVersion;
import tideline.record.entry.Reduction;
import tideline.record.entry.StoredRecord;
import tideline.record.merge.RecordState;
import tideline.store.api.View;

/**
 * Reads records for those who ask only which writes' fields stand in them. A large record's values are left out, so that it
 * can be merged on the heap like any other. Blocks.
 */
public final class RecordOutlines {
    /** Tens of thousands of fields. Merging takes up to twenty times as much. */
    private static final int MOST_BYTES = 2 << 20;

    private static final int STEP_BYTES = 256 << 10;
    private static final EntrySlice SOME_VALUE = EntrySlice.of("0");

    private final View view;

    /** A run of writes to one large record reads it once. */
    private @Nullable Key lastKey;

    private Optional<RecordState> last = Optional.empty();

    public RecordOutlines(View view) {
        this.view = view;
    }

    /** Null if it is too large even so. */
    public @Nullable RecordState of(Key key) {
        if (!key.equals(lastKey)) {
            StoredRecord record = view.find(key);
            if (record instanceof RecordState state) {
                return state;
            }
            last = outline(record.reduceQuickly());
            lastKey = key;
        }
        return last.orElse(null);
    }

    private static Optional<RecordState> outline(Reduction entries) {
        var out = new ByteWriter();
        for (var some = new ByteWriter(); entries.appendSome(STEP_BYTES, some); some = new ByteWriter()) {
            for (var entry = new EntryScanner(some.buffer(), 0, some.size()); entry.next(); ) {
                if (entry.isTombstone()) {
                    out.raw(entry.bytes, entry.from, entry.end - entry.from);
                } else {
                    withoutValues(entry.version()).writeTo(out);
                }
            }
            if (out.size() > MOST_BYTES) {
                return Optional.empty();
            }
        }
        return Optional.of(new RecordState(out.toBytes()));
    }

    private static RecordVersion withoutValues(RecordVersion version) {
        var values = new ByteWriter();
        version.values().parts().forEach(value -> (value.isNone() ? value : SOME_VALUE).writeTo(values));
        return version.with(version.names(), new EntrySlice(values.buffer(), 0, values.size()));
    }
}
