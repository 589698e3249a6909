package tideline.log.run;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.WeightedCache;
import tideline.log.Checkpoint;
import tideline.log.LogExtent;

/** The last few seconds of the log, each sorted once for all the streams that are live. One thread adds, and any may look. */
final class LiveStretches {
    /** A stream that is further behind does better with one large slice. */
    private static final int MOST_KEPT = 8;

    private final LogSorter sorter;
    private final long mostRawBytes;
    private final NavigableMap<Long, LogSorter.Piece> byStart = new TreeMap<>();
    private final WeightedCache<Long, LogSorter.Piece> kept;
    private @Nullable Checkpoint reached;

    LiveStretches(LogSorter sorter) {
        this.sorter = sorter;
        mostRawBytes = sorter.pieceRawBytes();
        kept = new WeightedCache<>(
                byStart, mostRawBytes, piece -> Math.clamp(piece.rawBytes(), mostRawBytes / MOST_KEPT, mostRawBytes));
    }

    void sortUpTo(LogExtent log, long mostWrites) {
        if (reached != null && log.end() - reached.position() <= mostWrites) {
            sorter.sort(reached, log.end(), this::keep);
        }
        reached = new Checkpoint(log.end(), log.newest());
    }

    synchronized @Nullable SortedStretch holding(long position) {
        Map.Entry<Long, LogSorter.Piece> found = byStart.floorEntry(position);
        return found != null && position < found.getValue().sorted().end()
                ? found.getValue().sorted()
                : null;
    }

    synchronized long firstStartAfter(long position) {
        return Objects.requireNonNullElse(byStart.higherKey(position), Long.MAX_VALUE);
    }

    private synchronized void keep(LogSorter.Piece piece) {
        kept.put(piece.sorted().start(), piece);
    }
}
