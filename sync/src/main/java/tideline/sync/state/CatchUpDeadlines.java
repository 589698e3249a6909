package tideline.sync.state;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.sync.commit.Applier;
import tideline.sync.commit.TrackedMap;

/**
 * What one peer has announced that is not yet readable here, and by when it should be. A replica is current only while
 * none of it is overdue. Announcements are maps, or positions in the peer's log. A position is met by the stream, or else
 * by a map that was announced after it.
 */
public final class CatchUpDeadlines {
    static final long NEVER = Long.MAX_VALUE;

    /** More than are ever announced within the grace, so the ones that get merged are overdue anyway. */
    private static final int MOST_KEPT = 12;

    private static final class MapTarget {
        final ClockMap map;
        final boolean vouches;
        final long announcedMillis;

        /** The peer had announced this position by then, so the map has all that comes before it. */
        final long position;

        StallDetector stallDetector;
        long dueMillis;
        int firstUnlogged;
        int firstUnreadable;

        MapTarget(
                ClockMap map,
                long position,
                boolean vouches,
                long announcedMillis,
                long arrivedMillis,
                long dueMillis) {
            this.map = map;
            this.position = position;
            this.vouches = vouches;
            this.announcedMillis = announcedMillis;
            this.dueMillis = dueMillis;
            this.stallDetector = new StallDetector(map, arrivedMillis);
        }
    }

    private record PositionTarget(long position, long announcedMillis, long dueMillis) {}

    /** The peer's log before {@code through} is in the local log before {@code logEnd}. */
    private record Mark(long through, long logEnd) {}

    private final Deque<MapTarget> maps = new ArrayDeque<>();
    private final Deque<PositionTarget> positions = new ArrayDeque<>();
    private final Deque<Mark> unapplied = new ArrayDeque<>();
    private long lastPosition = -1;
    private long readableThrough = -1;
    private long metMillis = Long.MIN_VALUE;
    private boolean vouched;

    /**
     * @param vouches whether the peer was bootstrapped when it gave this map
     * @param announcedMillis the map left the peer no earlier than this
     */
    void announce(ClockMap map, boolean vouches, long announcedMillis, long arrivedMillis, long dueMillis) {
        maps.add(new MapTarget(map, lastPosition, vouches, announcedMillis, arrivedMillis, dueMillis));
        if (maps.size() > MOST_KEPT) {
            MapTarget oldest = maps.remove();
            maps.element().stallDetector = new StallDetector(maps.element().map, oldest.stallDetector.sinceMillis());
            maps.element().dueMillis = Math.min(oldest.dueMillis, maps.element().dueMillis);
        }
    }

    void announce(long position, long announcedMillis, long dueMillis) {
        lastPosition = position;
        positions.add(new PositionTarget(position, announcedMillis, dueMillis));
        if (positions.size() > MOST_KEPT) {
            PositionTarget oldest = positions.remove();
            PositionTarget next = positions.remove();
            positions.addFirst(new PositionTarget(
                    next.position(), next.announcedMillis(), Math.min(oldest.dueMillis(), next.dueMillis())));
        }
    }

    public void logged(long through, long logEnd) {
        unapplied.add(new Mark(through, logEnd));
    }

    /** Positions mean nothing without a stream. */
    void forgetPositions() {
        positions.clear();
    }

    /** Crosses off what has become readable. */
    public void update(TrackedMap logged, TrackedMap readable, Applier applier) {
        while (!unapplied.isEmpty() && applier.hasApplied(unapplied.element().logEnd())) {
            readableThrough = Math.max(readableThrough, unapplied.remove().through());
        }
        while (!maps.isEmpty()) {
            MapTarget target = maps.element();
            target.firstUnlogged = logged.firstMissing(target.map, target.firstUnlogged);
            target.firstUnreadable = readable.firstMissing(target.map, target.firstUnreadable);
            if (target.firstUnreadable < target.map.size()) {
                break;
            }
            vouched |= target.vouches;
            readableThrough = Math.max(readableThrough, target.position);
            metMillis = Math.max(metMillis, maps.remove().announcedMillis);
        }
        while (!positions.isEmpty() && positions.element().position() <= readableThrough) {
            metMillis = Math.max(metMillis, positions.remove().announcedMillis());
        }
    }

    /** When the replica stops being current, unless more arrives. */
    long dueMillis() {
        return Math.min(mapsDueMillis(), positionsDueMillis());
    }

    private long positionsDueMillis() {
        long dueMillis = NEVER;
        for (PositionTarget target : positions) {
            dueMillis = Math.min(dueMillis, target.dueMillis());
        }
        return dueMillis;
    }

    /** A write of an overdue map that is not yet readable, if there is one. */
    public @Nullable Tag overdueWrite(long nowMillis) {
        if (mapsDueMillis() > nowMillis) {
            return null;
        }
        return maps.stream()
                .filter(target -> target.firstUnreadable < target.map.size())
                .map(target ->
                        new Tag(target.map.clock(target.firstUnreadable), target.map.tick(target.firstUnreadable)))
                .findFirst()
                .orElse(null);
    }

    /** The maps whose time is up, as one. */
    ClockMap overdue(long nowMillis) {
        return maps.stream()
                .filter(target -> target.dueMillis <= nowMillis)
                .map(target -> target.map)
                .reduce(ClockMap.EMPTY, ClockMap::union);
    }

    Optional<ClockMap> firstUnmetMap() {
        return Optional.ofNullable(maps.peek()).map(target -> target.map);
    }

    /** The peer's writes that have not even reached the log, if there are any. */
    public @Nullable StallDetector stallDetector() {
        MapTarget target = maps.peek();
        return target == null || target.firstUnlogged == target.map.size() ? null : target.stallDetector;
    }

    boolean areAllMet() {
        return maps.isEmpty() && positions.isEmpty();
    }

    /** When the latest announcement that has been met was made. */
    long metMillis() {
        return metMillis;
    }

    /** Whether at least what the peer held as the link came up is readable here. */
    public boolean hasMetAny() {
        return metMillis != Long.MIN_VALUE;
    }

    /** Whether this replica has caught up with the peer at a time when that was bootstrapped. */
    public boolean hasVouched() {
        return vouched;
    }

    private long mapsDueMillis() {
        long dueMillis = NEVER;
        for (MapTarget target : maps) {
            dueMillis = Math.min(dueMillis, target.dueMillis);
        }
        return dueMillis;
    }
}
