package tideline.lab.workload;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.clock.Tag;
import tideline.lab.workload.Action.Kind;
import tideline.record.Replaced;

/**
 * Which {@code keep} values each record of one collection holds, as the fleet sees it. It stands in for the look-up
 * that a real origin makes in its store, and is small and fast because it knows the workload's fields: a write sets
 * the fields of a patch, and perhaps also those that only a put has.
 */
final class KeptValues {
    private static final int PATCHED = 1;
    private static final int PUT_ONLY = 2;
    private static final int PRESENCE = 4;
    private static final int EVERYTHING = PATCHED | PUT_ONLY | PRESENCE;

    /** What is left of one write, in a list that runs from the newest to the oldest. */
    private record Held(Tag tag, int parts, @Nullable Held older) {}

    private final @Nullable Held[] records;
    private final List<List<String>> fieldsByParts;

    KeptValues(int recordCount, List<String> patched, List<String> putOnly) {
        records = new Held[recordCount];
        List<String> both = new ArrayList<>(patched);
        both.addAll(putOnly);
        both.sort(null);
        fieldsByParts = List.of(List.of(), patched, putOnly, List.copyOf(both));
    }

    /** What a write would do away with: what is shown, all of its own writer's, and for a delete all there is. */
    List<Replaced> replacedBy(Action action, long clock) {
        List<Replaced> replaced = new ArrayList<>(2);
        int touched = action.kind() == Kind.DELETE_DEFECT ? EVERYTHING : partsSetBy(action.kind());
        int shown = touched;
        for (Held held = records[action.number()]; held != null; held = held.older()) {
            boolean all = action.kind() == Kind.DELETE_DEFECT || held.tag().clock() == clock;
            int parts = held.parts() & (all ? touched : shown | PRESENCE);
            shown &= ~held.parts();
            if (parts != 0) {
                replaced.add(new Replaced(held.tag(), fieldsByParts.get(parts & ~PRESENCE), (parts & PRESENCE) != 0));
            }
        }
        return replaced;
    }

    /** Takes note that a write has reached every replica. */
    void spread(Action action, Tag tag, List<Replaced> replaced) {
        Held rest = records[action.number()];
        for (Replaced gone : replaced) {
            int parts = fieldsByParts.indexOf(gone.fields()) | (gone.presence() ? PRESENCE : 0);
            rest = without(rest, gone.tag(), parts);
        }
        boolean deletes = action.kind() == Kind.DELETE_DEFECT;
        records[action.number()] = deletes ? rest : new Held(tag, partsSetBy(action.kind()), rest);
    }

    private static int partsSetBy(Kind kind) {
        return kind == Kind.PUT_DEFECT ? EVERYTHING : PATCHED | PRESENCE;
    }

    private static @Nullable Held without(@Nullable Held held, Tag tag, int parts) {
        if (held == null) {
            return null;
        }
        if (held.tag().equals(tag)) {
            int left = held.parts() & ~parts;
            return left == 0 ? held.older() : new Held(tag, left, held.older());
        }
        return new Held(held.tag(), held.parts(), without(held.older(), tag, parts));
    }
}
