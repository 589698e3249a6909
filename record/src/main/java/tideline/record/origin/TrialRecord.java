package tideline.record.origin;

import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteWriter;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Key;
import tideline.record.Merged;
import tideline.record.entry.Reduction;
import tideline.record.entry.StoredRecord;
import tideline.record.merge.Entries;
import tideline.record.merge.RecordState;
import tideline.record.update.UpdatedFields;

/** A copy of one record, on which edits are tried with the very code that will make and merge their writes. */
public final class TrialRecord {
    /** Of no real write. */
    private static final long CLOCK = 0x7472_6961_6c21_2121L;

    private static final UpdatedFields ANY_FIELD = UpdatedFields.all();
    private static final int PIECE_BYTES = 64 << 10;

    private final Key key;
    private final LongConsumer requireSize;
    private RecordState state;
    private long tick;

    /** @param requireSize is told the bytes that the copy takes, and may throw */
    public TrialRecord(Key key, StoredRecord held, LongConsumer requireSize) {
        this.key = key;
        this.requireSize = requireSize;
        var entries = new ByteWriter();
        for (Reduction reduction = held.reduceQuickly(); reduction.appendSome(PIECE_BYTES, entries); ) {
            requireSize.accept(entries.size());
        }
        state = new RecordState(entries.toBytes());
    }

    /** Null if it does not exist. */
    public @Nullable Merged shown() {
        return state.visible(key);
    }

    public long sizeBytes() {
        return state.sizeBytes();
    }

    public void apply(Edit edit) {
        apply(List.of(edit));
    }

    public void apply(List<Edit> edits) {
        var tag = new Tag(CLOCK, tick + 1);
        tick += edits.size();
        List<Edit> expanded = new UpdateExpander(ANY_FIELD, _ -> state).expand(edits, tag, 0);
        var entries = new ByteWriter();
        new WritePreparer(_ -> state)
                .prepare(expanded, tag, state.highestStamp(), 0)
                .forEach(write -> Entries.append(write, entries));
        state = state.merge(new RecordState(entries.toBytes()));
        requireSize.accept(state.sizeBytes());
    }
}
