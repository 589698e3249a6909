package tideline.record.origin;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Write;
import tideline.record.entry.StoredRecord;

/** Makes writes of a client's edits. This is the only place that reads before it writes, and only for {@code keep}. */
public final class WritePreparer {
    private final Lineage lineage;
    private final String writer;
    private final Function<Key, ? extends StoredRecord> held;

    /** @param held all that this replica holds of a record, at one instant */
    public WritePreparer(Lineage lineage, String writer, Function<Key, ? extends StoredRecord> held) {
        this.lineage = lineage;
        this.writer = writer;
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
     * @param lookUp must {@link RecordEdits#takeInto take} each record's edits into its standing, in any order and on
     *     any threads. No standing is needed after that, so a batch's are never all in memory at once.
     */
    public static List<Write> prepare(List<Edit> edits, Tag first, long[] stamps, Consumer<List<RecordEdits>> lookUp) {
        ReplacedBudget budget = new ReplacedBudget();
        Map<Key, RecordEdits> records = new LinkedHashMap<>();
        for (Edit edit : edits) {
            if (edit.merge() == Merge.KEEP) {
                records.computeIfAbsent(edit.key(), key -> new RecordEdits(key, budget));
            }
        }

        for (int i = 0; i < edits.size(); i++) {

            if (records.get(edits.get(i).key()) instanceof RecordEdits record) {
                record.add(edits.get(i), new Tag(first.clock(), first.tick() + i), stamps[i]);
            }
        }
        lookUp.accept(List.copyOf(records.values()));

        List<Write> writes = new ArrayList<>(edits.size());
        for (int i = 0; i < edits.size(); i++) {
            writes.add(
                    records.get(edits.get(i).key()) instanceof RecordEdits record
                            ? record.nextWrite()
                            : RecordEdits.writeOf(
                                    edits.get(i), new Tag(first.clock(), first.tick() + i), stamps[i], List.of()));
        }
        return writes;
    }

    private void lookUp(RecordEdits record) {
        StoredRecord stored = held.apply(record.key());
        if (record.isWide()) {
            record.takeInParts(stored, lineage, writer);
        } else {
            record.takeInto(record.liveValuesIn(stored, lineage, writer));
        }
    }
}
