package tideline.store.row;

import java.util.ArrayList;
import java.util.List;
import tideline.record.range.RangeSet;
import tideline.record.range.RecordRange;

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

    public static List<KeyRange> outside(RangeSet ranges) {
        if (ranges.isAll()) {
            return List.of();
        }
        List<KeyRange> gaps = new ArrayList<>();
        byte[] from = RowKeys.first();
        for (RecordRange range : ranges.ranges()) {
            gaps.add(new KeyRange(from, range.fromKey()));
            from = range.untilKey();
        }
        gaps.add(new KeyRange(from, null));
        return gaps;
    }

    /** The parts of the ranges that lie within one more. */
    public static List<KeyRange> within(RangeSet ranges, KeyRange limit) {
        return of(ranges).stream()
                .flatMap(range -> range.within(limit).stream())
                .toList();
    }
}
