package tideline.record.origin;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Replaced;
import tideline.record.Write;

/**
 * What some writes to one record did to the fields that blind writes set. The record itself cannot say, because a tombstone
 * names every field wherever that is shorter, and a clock overwrites its own values without one.
 */
public final class FieldHistory {
    /** A field that so many have written meanwhile is in doubt anyway. */
    private static final int MOST_CHANGES = 100;

    /**
     * A write that may have done away with a value of some clock.
     *
     * @param belowStamp that value's stamp was lower
     */
    private record Change(Tag by, long clock, long belowStamp) {}

    private final Map<String, List<Change>> byField = new HashMap<>();

    private final TotalsHistory totals = new TotalsHistory();

    public TotalsHistory totals() {
        return totals;
    }

    /** Before any write is added. */
    public void watch(String field) {
        byField.putIfAbsent(field, new ArrayList<>(0));
    }

    public boolean watches(String field) {
        return byField.containsKey(field);
    }

    public void add(Write write) {
        totals.add(write);
        List<String> named = write.fields().stream().map(Field::name).toList();
        // A client's patch removes nothing from other fields. A removal names none, and a copy of what is left of a put
        // lists its original in all that it names.
        boolean isPlainPatch = write.op() == Op.PATCH
                && write.merge() == Merge.KEEP
                && !named.isEmpty()
                && write.replaces().stream().noneMatch(entry -> entry.fields().size() >= named.size());
        for (Replaced entry : write.replaces()) {
            Collection<String> reached = !entry.presence() ? entry.fields() : isPlainPatch ? named : byField.keySet();
            reached.forEach(
                    field -> note(field, new Change(write.tag(), entry.tag().clock(), Long.MAX_VALUE)));
        }
        // A latest write that hides one value hides all the lower ones too.
        if (write.merge() == Merge.KEEP) {
            named.forEach(
                    field -> note(field, new Change(write.tag(), write.tag().clock(), write.stamp())));
        }
    }

    /** Whether none of the writes after the former ones can have done away with a former value above this one. */
    boolean tookNoHigher(String field, Tag value, long stamp, FormerWrites former) {
        return byField.get(field) instanceof List<Change> changes
                && changes.size() < MOST_CHANGES
                && changes.stream()
                        .noneMatch(change -> !former.include(change.by)
                                && former.includeSomeOf(change.clock)
                                && change.clock != value.clock()
                                && change.belowStamp >= stamp);
    }

    private void note(String field, Change change) {
        if (byField.get(field) instanceof List<Change> changes && changes.size() < MOST_CHANGES) {
            changes.add(change);
        }
    }
}
