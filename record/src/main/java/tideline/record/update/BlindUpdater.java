package tideline.record.update;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.UnreadRecordException;
import tideline.record.Write;
import tideline.record.update.PartName.Kind;

/**
 * Makes the parts of one clock's blind writes. It reads no record, so it remembers the clock's running totals, and leaves
 * all marks to {@link BlindMarks}.
 */
public final class BlindUpdater {
    private static final int MOST_TOTALS = 1 << 15;

    private record Counter(Key key, String field) {}

    private final Map<Counter, RunningTotal> saved = new HashMap<>();

    /** Whether the writer should take another clock. */
    public boolean isFull() {
        return saved.size() >= MOST_TOTALS;
    }

    /**
     * For the edits of one commit, which then goes to {@link #noteSaved} unless it fails.
     *
     * @throws UnreadRecordException if one names the only writes that it replaces, which a blind write cannot say
     */
    public List<Edit> expand(List<Edit> edits, Tag first, long nowMillis) {
        Map<Counter, RunningTotal> made = new HashMap<>();
        List<Edit> expanded = new ArrayList<>(edits.size());
        for (Edit edit : edits) {
            if (edit.replaces() != null) {
                throw new UnreadRecordException();
            }
            var now = new RunningTotal.Moment(first.tick() + expanded.size(), nowMillis);
            expanded.add(PartName.isAmong(edit.fields()) ? expand(edit, first.clock(), now, made) : edit);
        }
        return expanded;
    }

    public void noteSaved(List<Write> writes) {
        for (Write write : writes) {
            for (Field field : write.fields()) {
                if (PartName.parse(field.name()) instanceof PartName part
                        && part.kind() == Kind.TOTAL
                        && field.json() instanceof byte[] json) {
                    saved.put(
                            new Counter(write.key(), part.field()),
                            RunningTotal.parse(json).getFirst());
                }
            }
        }
    }

    private Edit expand(Edit edit, long clock, RunningTotal.Moment now, Map<Counter, RunningTotal> made) {
        Set<Field> fields = new LinkedHashSet<>();
        for (Field field : edit.fields()) {
            PartName part = PartName.parse(field.name());
            if (part != null && part.kind() == Kind.INCREMENT) {
                var counter = new Counter(edit.key(), part.field());
                long amount = RecordUpdater.amountOf(field);
                RunningTotal total = made.getOrDefault(counter, saved.get(counter)) instanceof RunningTotal before
                        ? before.plus(amount, now)
                        : RunningTotal.first(amount, now);
                made.put(counter, total);
                fields.add(new PartName(part.field(), Kind.TOTAL, RunningTotal.sourceOf(clock))
                        .holding(RunningTotal.toJson(List.of(total))));
                continue;
            }
            fields.add(field);
            if (part != null && field.json() != null) {
                fields.add(PartName.setMarkerOf(part.field()).holding("true"));
            }
        }
        return edit.withFields(List.copyOf(fields));
    }
}
