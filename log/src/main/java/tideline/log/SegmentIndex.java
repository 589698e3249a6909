package tideline.log;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;

/** The log's segments at one instant, oldest first. Immutable, so readers need no lock. */
record SegmentIndex(List<Segment> sealed, long sealedBytes, Segment open, ClockMap oldest, long raisedAt) {
    static SegmentIndex of(List<Segment> sealed, Segment open, Lineage lineage) {
        ClockMap oldest = (sealed.isEmpty() ? open : sealed.getFirst()).head().checkpoint();
        SegmentIndex index = new SegmentIndex(List.copyOf(sealed), bytesOf(sealed), open, oldest, 0);
        for (Segment segment : sealed) {
            index = index.raisedBy(segment.head(), lineage);
        }
        return index.raisedBy(open.head(), lineage);
    }

    Segment first() {
        return get(0);
    }

    long sizeBytes() {
        return sealedBytes + open.sizeBytes();
    }

    LogExtent extent() {
        long start = first().start();
        long oldestArrival =
                start == open.end() ? 0 : holding(start).arrivalTimes().firstMillis();
        return new LogExtent(oldest, open.after(), start, open.end(), raisedAt, sizeBytes(), oldestArrival);
    }

    /** The segment with the write at a position, which must be in the log. */
    Segment holding(long position) {
        return lastWhere(segment -> segment.start() <= position);
    }

    /** Null if it has been dropped, or has yet to be begun. */
    @Nullable
    Segment numbered(long number) {
        long index = number - first().number();
        return index < 0 || index > sealed.size() ? null : get((int) index);
    }

    /** The mean over the segments that have the writes from a position on. */
    double bytesPerWriteFrom(long position) {
        long bytes = open.sizeBytes();
        long start = open.start();
        for (int i = sealed.size() - 1; i >= 0 && start > position; i--) {
            bytes += sealed.get(i).sizeBytes();
            start = sealed.get(i).start();
        }
        return (double) bytes / Math.max(1, open.end() - start);
    }

    /** Each checkpoint covers the one before, so those that are held come first, although maps have no total order. */
    long find(CausalContext held) {
        return held.covers(open.after())
                ? open.end()
                : lastWhere(segment -> held.covers(segment.head().checkpoint())).start();
    }

    SegmentIndex withOpen(Segment grown) {
        return new SegmentIndex(sealed, sealedBytes, grown, oldest, raisedAt);
    }

    SegmentIndex followedBy(Segment next, Lineage lineage) {
        List<Segment> longer = new ArrayList<>(sealed);
        longer.add(open.sealedBy(next.head(), open.sizeBytes()));
        return new SegmentIndex(longer, sealedBytes + open.sizeBytes(), next, oldest, raisedAt)
                .raisedBy(next.head(), lineage);
    }

    /** With the maps that it would have if a segment followed whose head holds these writes. */
    SegmentIndex raisedAtEnd(ClockMap installed, Lineage lineage) {
        Segment raised = open.endingWith(open.after().join(installed, lineage));
        return new SegmentIndex(sealed, sealedBytes, raised, oldest.join(installed, lineage), open.end());
    }

    SegmentIndex withoutFirst(int count, Lineage lineage) {
        if (count == 0) {
            return this;
        }
        List<Segment> kept = List.copyOf(sealed.subList(count, sealed.size()));
        return new SegmentIndex(
                kept, bytesOf(kept), open, oldest.join(get(count - 1).after(), lineage), raisedAt);
    }

    /** Changes nothing if the segment has been dropped meanwhile. */
    SegmentIndex replacing(Segment repacked) {
        List<Segment> segments = sealed.stream()
                .map(segment -> segment.number() == repacked.number() ? repacked : segment)
                .toList();
        return new SegmentIndex(segments, bytesOf(segments), open, oldest, raisedAt);
    }

    /** A wall clock that was once years ahead must not keep a segment, and all behind it, for years. */
    SegmentIndex notAfter(long wallMillis) {
        List<Segment> segments =
                sealed.stream().anyMatch(each -> each.arrivalTimes().isAfter(wallMillis))
                        ? sealed.stream().map(each -> each.notAfter(wallMillis)).toList()
                        : sealed;
        return new SegmentIndex(segments, sealedBytes, open.notAfter(wallMillis), oldest, raisedAt);
    }

    private SegmentIndex raisedBy(SegmentHead head, Lineage lineage) {
        return head.installed().isEmpty()
                ? this
                : new SegmentIndex(sealed, sealedBytes, open, oldest.join(head.installed(), lineage), head.start());
    }

    /**
     * The first segment if the test holds for none. It gallops back from the end before it bisects, because testing an
     * old checkpoint walks the lineage back through every restart since.
     */
    private Segment lastWhere(Predicate<Segment> test) {
        int low = sealed.size();
        int high = low;
        for (int step = 1; low > 0 && !test.test(get(low)); step *= 2) {
            high = low - 1;
            low = Math.max(0, low - step);
        }
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            if (test.test(get(middle))) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return get(low);
    }

    private Segment get(int index) {
        return index == sealed.size() ? open : sealed.get(index);
    }

    private static long bytesOf(List<Segment> segments) {
        return segments.stream().mapToLong(Segment::sizeBytes).sum();
    }
}
