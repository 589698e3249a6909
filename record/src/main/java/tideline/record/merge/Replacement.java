package tideline.record.merge;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Op;
import tideline.record.Replaced;

/** Works out which of a record's values one {@code keep} edit does away with, and the shortest way to say so. */
final class Replacement {
    private final Op op;
    private final long ownClock;
    private final LongPredicate isOwnWriters;
    private final Set<Tag> resolves;
    private final Map<Slice, Field> fields = new HashMap<>();
    private final Set<Slice> shown = new HashSet<>();

    /** For each clock, the writes that lose values, newest first. */
    private final Map<Long, List<Replaced>> losses = new TreeMap<>();

    /** For each clock, the tick of its oldest write that keeps a value. */
    private final Map<Long, Long> oldestKept = new HashMap<>();

    private enum Fate {
        STAYS,
        GOES,
        /** A clock's next value replaces its last, so there is no need to say so. */
        GOES_UNSAID
    }

    Replacement(Edit edit, long ownClock, LongPredicate isOwnWriters) {
        this.op = edit.op();
        this.ownClock = ownClock;
        this.isOwnWriters = isOwnWriters;
        this.resolves = new HashSet<>(edit.resolves());
        edit.fields().forEach(field -> fields.put(Slice.of(field.name()), field));
    }

    /** @param survivors all that the record holds, highest stamp first */
    List<Replaced> among(List<Version> survivors) {
        survivors.forEach(this::judge);
        List<Replaced> replaces = new ArrayList<>();
        losses.forEach((clock, lost) -> {
            Tag newest = lost.getFirst().tag();
            if (newest.tick() < oldestKept.getOrDefault(clock, Long.MAX_VALUE)) {
                replaces.add(new Replaced(newest, List.of(), true));
            } else {
                replaces.addAll(lost);
            }
        });
        return replaces;
    }

    private void judge(Version version) {
        List<String> gone = new ArrayList<>();
        for (Cell cell : version.cells()) {
            if (!cell.value().isNone()) {
                switch (fateOf(version, cell.name())) {
                    case STAYS -> oldestKept.put(version.clock(), version.tick());
                    case GOES -> gone.add(cell.name().text());
                    case GOES_UNSAID -> {}
                }
            }
        }
        if (!gone.isEmpty()) {
            losses.computeIfAbsent(version.clock(), _ -> new ArrayList<>())
                    .add(new Replaced(version.tag(), gone, false));
        }
    }

    private Fate fateOf(Version version, Slice name) {
        if (op == Op.DELETE) {
            return Fate.GOES;
        }
        Field field = fields.get(name);
        if (field == null) {
            return op == Op.PUT && !name.isNone() ? Fate.GOES : Fate.STAYS;
        }
        if (field.json() == null) {
            return Fate.GOES;
        }
        boolean isShown = shown.add(name);
        if (version.clock() == ownClock) {
            return Fate.GOES_UNSAID;
        }
        return isShown || resolves.contains(version.tag()) || isOwnWriters.test(version.clock())
                ? Fate.GOES
                : Fate.STAYS;
    }
}
