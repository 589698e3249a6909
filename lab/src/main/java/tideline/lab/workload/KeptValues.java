package tideline.lab.workload;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import tideline.clock.Tag;
import tideline.lab.workload.CrewAction.Kind;
import tideline.record.Replaced;

/**
 * Which {@code keep} values each record of one collection holds, as the fleet sees it. It stands in for the look-up
 * that a real origin makes in its store, and is small and fast because it knows the workload's fields: a write sets
 * the fields of a patch, and perhaps also those that only a put has.
 */
final class KeptValues {
    private static final int PATCHED = 1;
    private static final int PUT_ONLY = 2;
    private static final int EVERYTHING = PATCHED | PUT_ONLY;

    /** What is left of one write, in a list that runs from the highest stamp down. */
    private record Held(
            Tag tag, long stamp, int parts, @Nullable Held older) {}

    private final @Nullable Held[] records;
    private final List<List<String>> fieldsByParts;

    KeptValues(int recordCount, List<String> patched, List<String> putOnly) {
        records = new Held[recordCount];
        List<String> both = new ArrayList<>(patched);
        both.addAll(putOnly);
        both.sort(null);
        fieldsByParts = List.of(List.of(), patched, putOnly, List.copyOf(both));
    }

    /** Gives each record an old put, with this tag. */
    void startWith(IntFunction<Tag> puts) {
        Arrays.setAll(records, number -> new Held(puts.apply(number), 0, EVERYTHING, null));
    }

    /** What a write says that it replaces: what other writers' values are shown, or for a delete all there is. */
    List<Replaced> replacedBy(CrewAction action, long ownClock) {
        List<Replaced> replaced = new ArrayList<>(2);
        boolean deletes = action.kind() == Kind.DELETE_DEFECT;
        int unseen = partsTouchedBy(action.kind());
        for (Held held = records[action.number()]; held != null && unseen != 0; held = held.older()) {
            int lost = held.parts() & unseen;
            long clock = held.tag().clock();
            unseen &= deletes ? EVERYTHING : ~lost;
            if (lost != 0 && (deletes || clock != ownClock) && !wipes(replaced, clock)) {
                boolean whole = lost == held.parts() && (deletes || !holdsAnyOf(held.older(), clock));
                replaced.add(new Replaced(held.tag(), whole ? List.of() : fieldsByParts.get(lost), whole));
            }
        }
        replaced.sort(Comparator.comparingLong(each -> each.tag().clock()));
        return replaced;
    }

    /** Takes note that a write has reached every replica. */
    void spread(CrewAction action, Tag tag, long stamp, List<Replaced> replaced) {
        Held rest = records[action.number()];
        for (Replaced gone : replaced) {
            rest = without(rest, gone.tag(), gone.presence() ? EVERYTHING : fieldsByParts.indexOf(gone.fields()));
        }
        if (action.kind() != Kind.DELETE_DEFECT) {
            int parts = partsTouchedBy(action.kind());
            rest = with(without(rest, tag, parts), tag, stamp, parts);
        }
        records[action.number()] = rest;
    }

    private static int partsTouchedBy(Kind kind) {
        return kind == Kind.PUT_DEFECT || kind == Kind.DELETE_DEFECT ? EVERYTHING : PATCHED;
    }

    private static boolean wipes(List<Replaced> replaced, long clock) {
        return !replaced.isEmpty()
                && replaced.stream()
                        .anyMatch(each -> each.presence() && each.tag().clock() == clock);
    }

    private static boolean holdsAnyOf(@Nullable Held held, long clock) {
        return held != null && (held.tag().clock() == clock || holdsAnyOf(held.older(), clock));
    }

    private static Held with(@Nullable Held held, Tag tag, long stamp, int parts) {
        return held == null || held.stamp() <= stamp
                ? new Held(tag, stamp, parts, held)
                : new Held(held.tag(), held.stamp(), held.parts(), with(held.older(), tag, stamp, parts));
    }

    /** Drops some parts of all that one clock wrote, up to and including a tag. */
    @SuppressWarnings("ReferenceEquality") // an unchanged tail is shared, not copied
    private static @Nullable Held without(@Nullable Held held, Tag through, int parts) {
        if (held == null) {
            return null;
        }
        boolean hit = held.tag().clock() == through.clock() && held.tag().tick() <= through.tick();
        int left = hit ? held.parts() & ~parts : held.parts();
        Held older = without(held.older(), through, parts);
        if (left == held.parts() && older == held.older()) {
            return held;
        }
        return left == 0 ? older : new Held(held.tag(), held.stamp(), left, older);
    }
}
