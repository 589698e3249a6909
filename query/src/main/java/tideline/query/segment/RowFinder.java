package tideline.query.segment;

import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the live rows of keys that come in rising order, in one pass over each level. For one thread. */
public final class RowFinder {
    private final LevelFinder[] levels;

    public RowFinder(SegmentLevels levels) {
        // What changed lately is the most likely to change again.
        this.levels = levels.all().reversed().stream().map(LevelFinder::new).toArray(LevelFinder[]::new);
    }

    /** A reader that stands on the row until the next call, or null if there is none. */
    public @Nullable BlockTableReader find(byte[] key, int from, int to) {
        for (LevelFinder level : levels) {
            if (level.find(key, from, to) instanceof BlockTableReader row) {
                return row;
            }
        }
        return null;
    }

    private static final class LevelFinder {
        private final Iterator<LiveSegment> later;
        private @Nullable LiveSegment current;

        /** Null until a key has been within the current segment. */
        private @Nullable BlockTableReader rows;

        LevelFinder(List<LiveSegment> level) {
            later = level.iterator();
            current = later.next();
        }

        @Nullable
        BlockTableReader find(byte[] key, int from, int to) {
            while (current != null && compare(current.segment().lastKey(), key, from, to) < 0) {
                current = later.hasNext() ? later.next() : null;
                rows = null;
            }
            if (current == null || (rows == null && compare(current.segment().firstKey(), key, from, to) > 0)) {
                return null;
            }
            rows = rows == null ? current.segment().rows() : rows;
            return rows.seek(key, from, to) && current.isLive(rows.item()) ? rows : null;
        }

        private static int compare(byte[] bound, byte[] key, int from, int to) {
            return Arrays.compareUnsigned(bound, 0, bound.length, key, from, to);
        }
    }
}
