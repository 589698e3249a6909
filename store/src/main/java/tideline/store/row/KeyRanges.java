package tideline.store.row;

import java.util.List;
import tideline.record.range.RangeSet;

/** A {@link RangeSet} as ranges of rows' keys, in order. */
public final class KeyRanges {
    private KeyRanges() {}

    public static List<KeyRange> of(RangeSet ranges) {
        return ranges.isAll()
                ? List.of(new KeyRange(RowKeys.first(), null))
                : ranges.ranges().stream()
                        .map(range -> new KeyRange(range.fromKey(), range.untilKey()))
                        .toList();
    }

    /** The parts of the ranges that lie within one more. */
    public static List<KeyRange> within(RangeSet ranges, KeyRange limit) {
        return of(ranges).stream()
                .flatMap(range -> range.within(limit).stream())
                .toList();
    }
}
