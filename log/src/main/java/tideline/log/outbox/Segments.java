package tideline.log.outbox;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import tideline.clock.ClockMap;

/** What memory holds of the journal: its segments, and where their parcels are. Thread-safe, and does no IO. */
final class Segments {
    private static final class Segment {
        long end;
        long releasedBefore;
        final List<Integer> discarded = new ArrayList<>();

        /** Of the parcels that count, in ascending order. A cut-off depot has millions, so they are not boxed. */
        int[] offsets = new int[16];

        int parcels;
        long parcelBytes;
        ClockMap lastTags = ClockMap.EMPTY;

        void clear() {
            parcels = 0;
            parcelBytes = 0;
            lastTags = ClockMap.EMPTY;
        }

        /** Of the first parcel at or after an offset. */
        int indexOf(int offset) {
            int found = Arrays.binarySearch(offsets, 0, parcels, offset);
            return found < 0 ? -found - 1 : found;
        }
    }

    private final NavigableMap<Long, Segment> byNumber = new TreeMap<>();

    synchronized void begin(long number, long end, Catalog.Entry listed) {
        var segment = new Segment();
        segment.end = end;
        segment.releasedBefore = listed.releasedBefore();
        segment.discarded.addAll(listed.discarded());
        byNumber.put(number, segment);
    }

    synchronized void add(long position, ClockMap lastTags, int bytes) {
        Segment segment = numbered(Position.segment(position));
        if (segment.parcels == segment.offsets.length) {
            segment.offsets = Arrays.copyOf(segment.offsets, 2 * segment.parcels);
        }
        segment.offsets[segment.parcels++] = Position.offset(position);
        segment.parcelBytes += bytes;
        segment.lastTags = segment.lastTags.union(lastTags);
    }

    synchronized void growTo(long end) {
        byNumber.lastEntry().getValue().end = end;
    }

    /** 0 if there is no segment. */
    synchronized long end() {
        return byNumber.isEmpty() ? 0 : Position.of(byNumber.lastKey(), endOf(byNumber.lastKey()));
    }

    synchronized long endOf(long number) {
        return numbered(number).end;
    }

    synchronized List<Long> numbers() {
        return List.copyOf(byNumber.keySet());
    }

    /** The position of the first parcel at or after one, or else the end. */
    synchronized long nextParcel(long position) {
        for (var entry : byNumber.tailMap(Position.segment(position), true).entrySet()) {
            Segment segment = entry.getValue();
            int index = entry.getKey() == Position.segment(position) ? segment.indexOf(Position.offset(position)) : 0;
            if (index < segment.parcels) {
                return Position.of(entry.getKey(), segment.offsets[index]);
            }
        }
        return end();
    }

    synchronized boolean holds(long position) {
        return position < end() && nextParcel(position) == position;
    }

    synchronized long sizeBytes() {
        return byNumber.values().stream()
                .mapToLong(segment -> segment.parcelBytes)
                .sum();
    }

    /** The last write of each clock in each segment that has parcels, by its number. */
    synchronized SortedMap<Long, ClockMap> lastTags() {
        SortedMap<Long, ClockMap> all = new TreeMap<>();
        byNumber.forEach((number, segment) -> {
            if (segment.parcels > 0) {
                all.put(number, segment.lastTags);
            }
        });
        return all;
    }

    synchronized void release(long number) {
        Segment segment = numbered(number);
        segment.clear();
        segment.releasedBefore = segment.end;
        segment.discarded.clear();
    }

    /** @param lastTags of the segment's other parcels */
    synchronized void discard(long number, Predicate<Long> isDiscarded, ClockMap lastTags) {
        Segment segment = numbered(number);
        int kept = 0;
        for (int i = 0; i < segment.parcels; i++) {
            if (isDiscarded.test(Position.of(number, segment.offsets[i]))) {
                segment.discarded.add(segment.offsets[i]);
            } else {
                segment.offsets[kept++] = segment.offsets[i];
            }
        }
        segment.parcelBytes = segment.parcels == 0 ? 0 : segment.parcelBytes * kept / segment.parcels;
        segment.parcels = kept;
        segment.lastTags = lastTags;
    }

    /** The segments that are needed: those with parcels, and the last, which has the shown map. */
    synchronized SortedMap<Long, Catalog.Entry> catalog() {
        SortedMap<Long, Catalog.Entry> listed = new TreeMap<>();
        byNumber.forEach((number, segment) -> {
            boolean isLast = number.equals(byNumber.lastKey());
            if (isLast || segment.parcels > 0) {
                listed.put(
                        number,
                        new Catalog.Entry(
                                isLast ? 0 : segment.end, segment.releasedBefore, List.copyOf(segment.discarded)));
            }
        });
        return listed;
    }

    synchronized void forget(List<Long> numbers) {
        numbers.forEach(byNumber::remove);
    }

    private Segment numbered(long number) {
        return Objects.requireNonNull(byNumber.get(number));
    }
}
