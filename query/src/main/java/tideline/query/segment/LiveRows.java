package tideline.query.segment;

import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Walks the live rows of some levels, in order of key. For one thread. */
public final class LiveRows {
    private final PriorityQueue<LevelRows> waiting = new PriorityQueue<>();
    private @Nullable LevelRows current;

    public LiveRows(SegmentLevels levels, byte[] fromKey) {
        for (List<LiveSegment> level : levels.all()) {
            var rows = new LevelRows(level, fromKey);
            if (rows.next()) {
                waiting.add(rows);
            }
        }
    }

    /** A reader that stands on the next row until the next call, or null after the last. */
    public @Nullable BlockTableReader next() {
        if (current == null || !current.next()) {
            current = waiting.poll();
        } else if (waiting.peek() instanceof LevelRows rival && rival.compareTo(current) < 0) {
            waiting.add(current);
            current = waiting.poll();
        }
        return current == null ? null : current.reader;
    }

    private static final class LevelRows implements Comparable<LevelRows> {
        private final Iterator<LiveSegment> later;
        private final byte[] fromKey;
        private LiveSegment live;
        private BlockTableReader reader;
        private int nextRow;

        LevelRows(List<LiveSegment> level, byte[] fromKey) {
            this.later = level.iterator();
            this.fromKey = fromKey;
            live = later.next();
            reader = live.segment().rows();
            nextRow = reader.firstAtOrAfter(fromKey);
        }

        boolean next() {
            while ((nextRow = live.dead().nextClearBit(nextRow))
                    >= live.segment().rowCount()) {
                if (!later.hasNext()) {
                    return false;
                }
                live = later.next();
                reader = live.segment().rows();
                nextRow = reader.firstAtOrAfter(fromKey);
            }
            reader.moveTo(nextRow++);
            return true;
        }

        @Override
        public int compareTo(LevelRows other) {
            return Arrays.compareUnsigned(
                    reader.key(), 0, reader.keySize(), other.reader.key(), 0, other.reader.keySize());
        }
    }
}
