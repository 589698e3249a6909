package tideline.record.origin;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import tideline.base.budget.HeapShare;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Key;
import tideline.record.Write;
import tideline.record.entry.StoredRecord;

/** Makes writes of a client's edits. This is the only place that reads before it writes, and only for {@code keep}. */
public final class WritePreparer {
    private final Function<Key, ? extends StoredRecord> held;

    /** @param held all that this replica holds of a record, at one instant */
    public WritePreparer(Function<Key, ? extends StoredRecord> held) {
        this.held = held;
    }

    /**
     * Gives the edits consecutive ticks and rising stamps. Each sees the edits before it.
     *
     * @param first its clock need not be in the lineage yet
     * @param highestStamp of all the writes that are held
     * @throws TooMuchToReplaceException if the writes would not fit in memory
     */
    public List<Write> prepare(List<Edit> edits, Tag first, long highestStamp, long wallMillis) {
        return prepare(edits, first, new StampChooser().outrankingAll(edits.size(), highestStamp, wallMillis));
    }

    /** With stamps that have been chosen already. */
    public List<Write> prepare(List<Edit> edits, Tag first, long[] stamps) {
        return prepare(edits, first, stamps, records -> records.forEach(this::lookUp));
    }

    /**
     * The same, for a caller that reads the records itself.
     *
     * @param lookUp must {@link RecordEdits#takeInto take} each record's edits into its index, in any order and on
     *     any threads. No index is needed after that, so a batch's are never all in memory at once.
     */
    public static List<Write> prepare(List<Edit> edits, Tag first, long[] stamps, Consumer<List<RecordEdits>> lookUp) {
        long highestStamp = Arrays.stream(stamps).max().orElse(0);
        return prepare(edits, first, highestStamp, HeapShare.REPLACED.bytes(), lookUp, () -> stamps);
    }

    /**
     * @param maxBytes for the lists of what is replaced
     * @param stamps is asked only once all else has succeeded
     */
    public static List<Write> prepare(
            List<Edit> edits,
            Tag first,
            long highestStamp,
            long maxBytes,
            Consumer<List<RecordEdits>> lookUp,
            Supplier<long[]> stamps) {
        var replaced = new HeapReplacements(first, edits.size(), maxBytes);
        lookUp.accept(RecordEdits.of(edits, first, highestStamp, replaced));
        long[] chosen = stamps.get();
        List<Write> writes = new ArrayList<>(edits.size());
        for (int i = 0; i < edits.size(); i++) {
            Tag tag = new Tag(first.clock(), first.tick() + i);
            writes.add(
                    RecordEdits.writeOf(edits.get(i), tag, chosen[i], replaced.listOf(tag), replaced.isSparing(tag)));
        }
        return writes;
    }

    private void lookUp(RecordEdits record) {
        record.takeInto(held.apply(record.key()));
    }
}
