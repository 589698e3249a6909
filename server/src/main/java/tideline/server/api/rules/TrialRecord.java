package tideline.server.api.rules;

import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteWriter;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Key;
import tideline.record.Merged;
import tideline.record.Write;
import tideline.record.entry.Reduction;
import tideline.record.entry.StoredRecord;
import tideline.record.merge.RecordState;
import tideline.record.origin.UpdateExpander;
import tideline.record.origin.WritePreparer;
import tideline.record.update.UpdatedFields;

/** A copy of one record, on which edits are tried with the very code that will make and merge their writes. */
final class TrialRecord {
    /** Of no real write. */
    private static final long CLOCK = 0x7472_6961_6c21_2121L;

    private static final UpdatedFields ANY_FIELD = UpdatedFields.all();
    private static final int PIECE_BYTES = 64 << 10;

    private final Key key;
    private final LongConsumer requireSize;
    private RecordState state;
    private long tick;

    /** @param requireSize is told the bytes that the copy takes, and may throw */
    TrialRecord(Key key, StoredRecord held, LongConsumer requireSize) {
        this.key = key;
        this.requireSize = requireSize;
        var entries = new ByteWriter();
        for (Reduction reduction = held.reduceQuickly(); reduction.appendSome(PIECE_BYTES, entries); ) {
            requireSize.accept(entries.size());
        }
        state = new RecordState(entries.toBytes());
    }

    /** Null if it does not exist. */
    @Nullable
    Merged shown() {
        return state.visible(key);
    }

    void apply(Edit edit) {
        var tag = new Tag(CLOCK, ++tick);
        List<Edit> expanded = new UpdateExpander(ANY_FIELD, _ -> state).expand(List.of(edit), tag, 0);
        Write write = new WritePreparer(_ -> state)
                .prepare(expanded, tag, state.highestStamp(), 0)
                .getFirst();
        state = state.merge(RecordState.of(write));
        requireSize.accept(state.sizeBytes());
    }
}
