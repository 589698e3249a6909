package tideline.query.segment;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import tideline.base.budget.Thresholds;

/**
 * Moves the live rows of some levels into one new level. Every level costs each look-up and each query a search, and
 * dead rows cost disk. It goes a segment at a time, so it never needs the disk twice over, and may be left at any step.
 *
 * <p>All its steps add to one level, however few rows a segment holds. So a merge that is run to its end leaves fewer
 * levels or fewer dead rows, and merging comes to rest.
 */
public final class SegmentMerge {
    private static final int FAN_IN = 4;
    private static final int LEAST_CLASS_ROWS = Thresholds.of(1_024, 2);

    /** Levels below this size merge in a few short steps. */
    private static final int SMALL_ROWS = Thresholds.of(1 << 16, 16);

    /** A level is rewritten once it has more than one dead row to so many live ones. */
    private static final int LIVE_ROWS_TO_A_DEAD_ONE = 5;

    /** But not while its dead rows are so small a part of the whole index, as those of the hottest records are. */
    private static final int NEGLIGIBLE_PART = 16;

    /** Each takes a block of memory while it is merged. */
    private static final int MOST_LEVELS = 64;

    private final Set<IndexSegment> sources;
    private boolean hasBegun;

    private SegmentMerge(List<List<LiveSegment>> levels) {
        sources = new SegmentLevels(levels).segments().map(LiveSegment::segment).collect(toSet());
    }

    public static Optional<SegmentMerge> ofSmallLevels(SegmentLevels levels) {
        return crowdAmong(
                levels.all().stream()
                        .filter(level -> SegmentLevels.weight(level) < SMALL_ROWS)
                        .toList(),
                FAN_IN);
    }

    /** @param isHurried leaves all but the largest crowds for later */
    public static Optional<SegmentMerge> ofLargeLevels(SegmentLevels levels, boolean isHurried) {
        return isHurried
                ? crowdAmong(levels.all(), 3 * FAN_IN)
                : ofGarbage(levels).or(() -> crowdAmong(levels.all(), FAN_IN));
    }

    /** Hands over the next rows, until the edit has a new segment of them. Returns whether any are left. */
    public boolean step(SegmentLevels levels, LevelsEdit edit, Consumer<BlockTableReader> copy) {
        if (hasBegun) {
            edit.continueLevel();
        }
        hasBegun = true;
        var rows = new LiveRows(levels.only(sources::contains), new byte[0]);
        for (BlockTableReader row = rows.next(); row != null; row = rows.next()) {
            if (edit.hasNewSegments()) {
                return true;
            }
            copy.accept(row);
            edit.kill(row);
        }
        return false;
    }

    /** Some levels within a factor of four in size. */
    private static Optional<SegmentMerge> crowdAmong(List<List<LiveSegment>> levels, int least) {
        return levels.stream().collect(groupingBy(SegmentMerge::sizeClass, TreeMap::new, toList())).values().stream()
                .filter(crowd -> crowd.size() >= least)
                .findFirst()
                .map(crowd -> new SegmentMerge(crowd.subList(0, Math.min(crowd.size(), MOST_LEVELS))));
    }

    /** The largest level that is worth rewriting, and with it all smaller ones. */
    private static Optional<SegmentMerge> ofGarbage(SegmentLevels levels) {
        long negligibleRows = Math.max(LEAST_CLASS_ROWS, levels.liveRows() / NEGLIGIBLE_PART);
        return levels.all().stream()
                .filter(level -> SegmentLevels.deadRows(level)
                        > Math.max(negligibleRows, SegmentLevels.liveRows(level) / LIVE_ROWS_TO_A_DEAD_ONE))
                .map(SegmentLevels::liveRows)
                .max(Comparator.naturalOrder())
                .map(most -> new SegmentMerge(levels.all().stream()
                        .filter(level -> SegmentLevels.liveRows(level) <= most)
                        .toList()));
    }

    private static int sizeClass(List<LiveSegment> level) {
        return (Long.SIZE + 1 - Long.numberOfLeadingZeros(SegmentLevels.weight(level) / LEAST_CLASS_ROWS)) / 2;
    }
}
