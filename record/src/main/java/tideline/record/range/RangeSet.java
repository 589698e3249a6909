package tideline.record.range;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.record.Key;

/**
 * Every record, which is written {@code *}, or the records of some {@link RecordRange}s. Immutable. Ranges that overlap or
 * touch are joined, so the order and the cuts in which they were given do not matter.
 */
public final class RangeSet {
    public static final RangeSet ALL = new RangeSet(true, List.of());
    public static final RangeSet NONE = new RangeSet(false, List.of());

    private static final String EVERYTHING = "*";

    private final boolean isAll;
    private final List<RecordRange> ranges;

    private RangeSet(boolean isAll, List<RecordRange> ranges) {
        this.isAll = isAll;
        this.ranges = ranges;
    }

    public static RangeSet of(RecordRange range) {
        return new RangeSet(false, List.of(range));
    }

    public static RangeSet of(Collection<RecordRange> ranges) {
        List<RecordRange> joined = new ArrayList<>();
        for (RecordRange next :
                ranges.stream().sorted(RecordRange::compareStarts).toList()) {
            Optional<RecordRange> both =
                    joined.isEmpty() ? Optional.empty() : joined.getLast().joinedTo(next);
            both.ifPresentOrElse(range -> joined.set(joined.size() - 1, range), () -> joined.add(next));
        }
        return new RangeSet(false, List.copyOf(joined));
    }

    /** @throws IllegalArgumentException as {@link RecordRange#parse} does */
    public static RangeSet parse(Collection<String> texts) {
        List<RecordRange> ranges = texts.stream()
                .filter(text -> !text.equals(EVERYTHING))
                .map(RecordRange::parse)
                .toList();
        return ranges.size() < texts.size() ? ALL : of(ranges);
    }

    public static RangeSet readFrom(ByteReader in) {
        return in.bool() ? ALL : of(in.list(RecordRange::readFrom));
    }

    public void writeTo(ByteWriter out) {
        out.bool(isAll);
        if (!isAll) {
            out.list(ranges, RecordRange::writeTo);
        }
    }

    public boolean isAll() {
        return isAll;
    }

    public boolean isEmpty() {
        return !isAll && ranges.isEmpty();
    }

    /**
     * In order of key, with a gap between each and the next.
     *
     * @throws IllegalStateException if this {@link #isAll}, which no list of collections can describe
     */
    public List<RecordRange> ranges() {
        if (isAll) {
            throw new IllegalStateException("the set of all records has no list of ranges");
        }
        return ranges;
    }

    public boolean contains(Key key) {
        if (isAll) {
            return true;
        }
        byte[] bytes = RecordRange.bytesOf(key.collection(), key.id());
        return contains(bytes, 0, bytes.length);
    }

    /** For a key as the store has it. Allocates nothing. */
    public boolean contains(byte[] key, int from, int to) {
        for (int low = 0, high = ranges.size() - 1; low <= high; ) {
            int middle = (low + high) >>> 1;
            int place = ranges.get(middle).placeOf(key, from, to);
            if (place == 0) {
                return true;
            } else if (place < 0) {
                high = middle - 1;
            } else {
                low = middle + 1;
            }
        }
        return isAll;
    }

    public boolean contains(RecordRange range) {
        return isAll || ranges.stream().anyMatch(own -> own.contains(range));
    }

    /** Walks both lists together, as {@link #intersect} does, since a user may have thousands of ranges. */
    public boolean contains(RangeSet other) {
        if (isAll || other.isAll) {
            return isAll;
        }
        int own = 0;
        for (RecordRange theirs : other.ranges) {
            while (own < ranges.size() && ranges.get(own).endsBefore(theirs)) {
                own++;
            }
            if (own == ranges.size() || !ranges.get(own).contains(theirs)) {
                return false;
            }
        }
        return true;
    }

    public RangeSet intersect(RangeSet other) {
        if (isAll || other.isAll) {
            return isAll ? other : this;
        }
        List<RecordRange> common = new ArrayList<>();
        int own = 0;
        int theirs = 0;
        while (own < ranges.size() && theirs < other.ranges.size()) {
            ranges.get(own).intersect(other.ranges.get(theirs)).ifPresent(common::add);
            if (ranges.get(own).endsBefore(other.ranges.get(theirs))) {
                own++;
            } else {
                theirs++;
            }
        }
        return of(common);
    }

    public RangeSet union(RangeSet other) {
        if (isAll || other.isAll) {
            return ALL;
        }
        List<RecordRange> both = new ArrayList<>(ranges);
        both.addAll(other.ranges);
        return of(both);
    }

    /** As users write them. */
    public List<String> texts() {
        return isAll
                ? List.of(EVERYTHING)
                : ranges.stream().map(RecordRange::toString).toList();
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof RangeSet set && isAll == set.isAll && ranges.equals(set.ranges);
    }

    @Override
    public int hashCode() {
        return 31 * ranges.hashCode() + Boolean.hashCode(isAll);
    }

    @Override
    public String toString() {
        return String.join(", ", texts());
    }
}
