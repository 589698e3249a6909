package tideline.sync.state;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;

/**
 * Picks out the announcements of one link to a depot that must outlive it: those that fell due while the depot was still being
 * heard. Later ones do not, or every depot that died under load would be owed its last few writes for ever.
 */
final class DueMaps {
    static final long AT_ONCE = Long.MIN_VALUE;

    /** @param hadGrace whether these are only live writes that are late, as opposed to a backlog */
    record Due(ClockMap writes, boolean hadGrace) {}

    /** Announcements of one kind, each of which includes all that is lacking of those before it. */
    private static final class Series {
        /** Far more than an honest peer sends within the grace. */
        private static final int MOST_WAITING = 32;

        private record Waiting(ClockMap map, long dueMillis) {}

        private final List<Waiting> waiting = new ArrayList<>();
        private ClockMap lastDue = ClockMap.EMPTY;

        void add(ClockMap map, long dueMillis) {
            boolean isUrgent =
                    waiting.size() == MOST_WAITING && waiting.removeLast().dueMillis() == AT_ONCE;
            waiting.add(new Waiting(map, isUrgent ? AT_ONCE : dueMillis));
        }

        /** The latest that has fallen due since the last call. */
        @Nullable
        Due take(long heardMillis) {
            for (int i = waiting.size() - 1; i >= 0; i--) {
                if (waiting.get(i).dueMillis() <= heardMillis) {
                    lastDue = waiting.get(i).map();
                    List<Waiting> taken = waiting.subList(0, i + 1);
                    boolean hadGrace = taken.stream().noneMatch(each -> each.dueMillis() == AT_ONCE);
                    taken.clear();
                    return new Due(lastDue, hadGrace);
                }
            }
            return null;
        }
    }

    private final Series maps = new Series();
    private final Series shares = new Series();
    private final Series farMaps = new Series();

    /** That of the depot's entry in the roster, when a target was last taken. */
    private long sequence = -1;

    void addMap(ClockMap map, long dueMillis) {
        maps.add(map, dueMillis);
    }

    void addShare(ClockMap writes, long dueMillis) {
        shares.add(writes, dueMillis);
    }

    /** For a routine map on a far link. */
    void addFarMap(ClockMap map, long dueMillis) {
        farMaps.add(map, dueMillis);
    }

    boolean hasYieldedAny() {
        return sequence >= 0;
    }

    /**
     * What must become a target: all that has just fallen due, or the last again if the depot's entry has changed.
     *
     * @param hasTargets a far link's map then waits, or a depot that is behind would save a whole map for each of its links
     */
    @Nullable
    Due take(long heardMillis, long presentSequence, boolean hasTargets) {
        Due due = join(maps.take(heardMillis), shares.take(heardMillis));
        due = hasTargets ? due : join(due, farMaps.take(heardMillis));
        if (presentSequence == sequence) {
            return due;
        }
        sequence = presentSequence;
        return new Due(
                Stream.of(maps, shares, farMaps).map(each -> each.lastDue).reduce(ClockMap.EMPTY, ClockMap::union),
                false);
    }

    private static @Nullable Due join(@Nullable Due one, @Nullable Due other) {
        if (one == null || other == null) {
            return one == null ? other : one;
        }
        return new Due(one.writes().union(other.writes()), one.hadGrace() && other.hadGrace());
    }
}
