package tideline.record.run;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tideline.clock.ClockMap;
import tideline.clock.TickRanges;
import tideline.record.Key;
import tideline.record.block.DecodedBlock;
import tideline.record.block.Dictionary;
import tideline.record.block.LogStretch;
import tideline.record.block.Row;
import tideline.record.range.RangeSet;
import tideline.record.range.RecordRange;

/**
 * The writes of a stretch of log, sorted by key and still decoded, so that many slices can be packed from them. It keeps their
 * blocks in memory. Immutable.
 */
public final class SortedWrites implements Sliceable {
    private final LogStretch stretch;
    private final List<Row> rows;

    /** Some of a block's writes. */
    public record Part(DecodedBlock block, TickRanges taken) {
        private Stream<Row> rows() {
            Stream<Row> all = Row.allOf(block);
            return taken.writeCount() == block.size()
                    ? all
                    : all.filter(row -> taken.contains(row.clock(), row.tick()));
        }
    }

    /** Comparing the starts of ids, which lie together, spares most comparisons two misses of the cache. */
    private record Prefixed(long firstWord, long secondWord, int idLength, long stamp, Row row)
            implements Comparable<Prefixed> {
        Prefixed(Row row) {
            this(row.idWord(0), row.idWord(Long.BYTES), row.block().idLength(row.index()), row.stamp(), row);
        }

        @Override
        public int compareTo(Prefixed other) {
            int order = firstWord != other.firstWord
                    ? Long.compareUnsigned(firstWord, other.firstWord)
                    : Long.compareUnsigned(secondWord, other.secondWord);
            if (order == 0 && idLength == other.idLength && idLength <= 2 * Long.BYTES) {
                order = Long.compare(stamp, other.stamp);
            }
            return order != 0 ? order : Row.ORDER.compare(row, other.row);
        }
    }

    /**
     * @param start the map before the parts, which are in log order
     * @param scope writes outside it are left out, so it must contain the scope of every slice
     * @throws MalformedException if the parts skip or repeat a tick
     */
    public SortedWrites(ClockMap start, List<Part> parts, RangeSet scope) {
        stretch = LogStretch.of(
                start,
                parts.stream().map(Part::block).toList(),
                parts.stream().map(Part::taken).toList());
        Map<String, List<Prefixed>> collections = new TreeMap<>();
        parts.stream()
                .flatMap(Part::rows)
                .filter(row -> scope.isAll() || scope.contains(row.key()))
                .forEach(row -> collections
                        .computeIfAbsent(row.shape().collection(), _ -> new ArrayList<>())
                        .add(new Prefixed(row)));
        rows = collections.values().stream()
                .flatMap(each -> each.stream().sorted())
                .map(Prefixed::row)
                .toList();
    }

    @Override
    public LogStretch stretch() {
        return stretch;
    }

    @Override
    public Run slice(RangeSet scope, TickRanges wanted, Dictionary dictionary) {
        var slice = new RunBuilder(stretch, dictionary);
        boolean wantsAll = wanted.equals(stretch.ranges());
        (scope.isAll() ? rows.stream() : scope.ranges().stream().flatMap(this::within))
                .filter(row -> wantsAll || wanted.contains(row.clock(), row.tick()))
                .forEachOrdered(slice::add);
        return slice.build();
    }

    private Stream<Row> within(RecordRange range) {
        var first = new Key(range.collection(), range.firstPrefix());
        int from = endOfMatches(0, key -> Key.ORDER.compare(key, first) < 0);
        return rows.subList(from, endOfMatches(from, range::contains)).stream();
    }

    /** For a test that holds up to some row, and for none after it. */
    private int endOfMatches(int from, Predicate<Key> test) {
        int low = from;
        for (int high = rows.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (test.test(rows.get(middle).key())) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
