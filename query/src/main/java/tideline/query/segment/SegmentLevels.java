package tideline.query.segment;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.Thresholds;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;

/**
 * All of an index's segments at one instant. Immutable.
 *
 * @param all each is a list of segments whose keys do not overlap, in order. The oldest level comes first
 */
public record SegmentLevels(List<List<LiveSegment>> all) {
    public static final SegmentLevels EMPTY = new SegmentLevels(List.of());

    /** Fewer rows make a level of their own, or rising ids would grow one level by a tiny segment at every step. */
    private static final int LEAST_ROWS_TO_EXTEND_A_LEVEL = Thresholds.of(8_192, 8);

    /** With its entries. */
    private static final int USUAL_ROW_BYTES = 256;

    /** Opens the segments that {@link #writeTo} listed. */
    public static HeldLevels readFrom(ByteReader in, SegmentFolder folder) {
        List<IndexSegment> opened = new ArrayList<>();
        Function<ByteReader, LiveSegment> open = _ -> {
            opened.add(folder.open(in.fixedLong()));
            return LiveSegment.of(opened.getLast(), BitSet.valueOf(in.sized()));
        };
        try {
            return folder.hold(new SegmentLevels(in.list(_ -> in.list(open))));
        } finally {
            folder.release(opened);
        }
    }

    public void writeTo(ByteWriter out) {
        out.list(
                all,
                (level, _) -> out.list(
                        level,
                        (live, _) -> out.fixedLong(live.segment().number())
                                .sized(live.dead().toByteArray())));
    }

    public Stream<LiveSegment> segments() {
        return all.stream().flatMap(List::stream);
    }

    public long liveRows() {
        return all.stream().mapToLong(SegmentLevels::liveRows).sum();
    }

    /** The edit may have been made from other levels than these: see {@link LevelsEdit#survivorsIn}. */
    public SegmentLevels with(LevelsEdit edit) {
        List<LiveSegment> added = edit.survivorsIn(this);
        List<List<LiveSegment>> next = new ArrayList<>(changed(edit::afterKills).all);
        if (added.isEmpty()) {
            return new SegmentLevels(next);
        }
        byte[] firstKey = added.getFirst().segment().firstKey();
        List<LiveSegment> before = next.stream()
                .filter(level ->
                        Arrays.compareUnsigned(level.getLast().segment().lastKey(), firstKey) < 0)
                .max(Comparator.comparingLong(SegmentLevels::liveRows))
                .orElse(null);
        if (before == null || (weight(added) < LEAST_ROWS_TO_EXTEND_A_LEVEL && !edit.continuesLevel())) {
            next.add(added);
        } else {
            next.set(
                    next.indexOf(before),
                    Stream.concat(before.stream(), added.stream()).toList());
        }
        return new SegmentLevels(next);
    }

    SegmentLevels only(Predicate<IndexSegment> isKept) {
        return changed(live -> isKept.test(live.segment()) ? live : null);
    }

    static long liveRows(List<LiveSegment> level) {
        return level.stream().mapToLong(LiveSegment::liveRows).sum();
    }

    /** Its live rows, of which a wide one counts for as many usual ones as it takes to copy. */
    static long weight(List<LiveSegment> level) {
        long weight = 0;
        for (LiveSegment live : level) {
            long rowBytes = live.segment().bytes().size() / live.segment().rowCount();
            weight += live.liveRows() * Math.max(1, rowBytes / USUAL_ROW_BYTES);
        }
        return weight;
    }

    static long deadRows(List<LiveSegment> level) {
        return level.stream()
                .mapToLong(live -> live.segment().rowCount() - live.liveRows())
                .sum();
    }

    /** Leaves out the segments, and then the levels, of which nothing is left. */
    private SegmentLevels changed(Function<LiveSegment, @Nullable LiveSegment> change) {
        List<List<LiveSegment>> next = new ArrayList<>();
        for (List<LiveSegment> level : all) {
            List<LiveSegment> left = new ArrayList<>(level.size());
            for (LiveSegment live : level) {
                if (change.apply(live) instanceof LiveSegment after && after.liveRows() > 0) {
                    left.add(after);
                }
            }
            if (!left.isEmpty()) {
                next.add(left);
            }
        }
        return new SegmentLevels(next);
    }
}
