package tideline.log.run;

import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import tideline.base.budget.HeapShare;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.log.Log;
import tideline.log.LogExtent;
import tideline.log.SealedSegment;
import tideline.record.Key;
import tideline.record.Write;
import tideline.record.block.Dictionary;
import tideline.record.range.RangeSet;
import tideline.record.run.Run;

/**
 * A depot's log once more, sorted by key, so that a scope's writes can be copied out of it. Each sealed segment gets a file of
 * short runs beside it, and every few of those are joined into a long run, which takes fewer bytes and far less time to slice.
 * Both are derived data: one that is missing or damaged costs only time, and is made again.
 *
 * <p>Like the log, it has no threads and no clock. One thread at a time may {@link #maintain}, another may {@link #sortLive},
 * and any may call the rest.
 */
public final class RunShelf {
    /** About a minute at the railway's rate. See journal/sealing-runs.md. */
    static final int LONG_RUN_SEGMENTS = 6;

    /** This also bounds a slice, whose receiver may have a far smaller heap. */
    private static final long MOST_SORTED_RAW_BYTES = 16 << 20;

    private final Log log;
    private final LogSorter sorter;
    private final LiveStretches live;
    private final RunFiles shortRuns;
    private final RunFiles longRuns;
    private final RunSealer sealer;
    private volatile boolean isWanted;
    private boolean hasListedFiles;

    /** Does no IO. */
    public RunShelf(Log log, Lineage lineage) {
        // Half for sealing and half for the live stretches. A sorted row takes half as much again as its raw bytes.
        this(log, lineage, Math.min(HeapShare.SORTING.bytes() / 3, MOST_SORTED_RAW_BYTES));
    }

    /** @param sortedRawBytes about the most that is sorted at once */
    public RunShelf(Log log, Lineage lineage, long sortedRawBytes) {
        this.log = log;
        sorter = new LogSorter(log, lineage, sortedRawBytes);
        live = new LiveStretches(sorter);
        shortRuns = new RunFiles(log, 1);
        longRuns = new RunFiles(log, LONG_RUN_SEGMENTS);
        sealer = new RunSealer(sorter, shortRuns, longRuns);
    }

    /** Starts the sealing. A fleet without scopes is spared its processor time and its disk. */
    public void want() {
        isWanted = true;
    }

    /**
     * Does no IO.
     *
     * @param sharesDictionary false for a receiver that may not learn words from outside its scope
     */
    public SliceReader reader(RangeSet scope, ClockMap cover, boolean sharesDictionary) {
        want();
        return new SliceReader(this, sorter, scope, cover, sharesDictionary);
    }

    /** Gives the writes to some records from the run that has a position, and returns where that run ends. Empty if there is none. */
    public Optional<Long> forEachWriteOfRunAt(long position, NavigableSet<Key> keys, Consumer<Write> action) {
        BiFunction<Run, Long, Optional<Long>> read = (run, end) -> {
            run.forEachWriteTo(keys, action);
            return Optional.of(end);
        };
        return withRunAt(position, longRuns, read).or(() -> withRunAt(position, shortRuns, read));
    }

    /**
     * Sorts what has been logged since the last call, so that each reader need not decode it.
     *
     * @param mostWrites a longer stretch is passed over, since no stream that lacks it is live
     */
    public void sortLive(LogExtent upTo, long mostWrites) {
        live.sortUpTo(upTo, mostWrites);
    }

    /**
     * Deletes the runs of dropped segments, or all runs if the disk is full, and otherwise seals the newest segment that has none.
     *
     * @return whether there may be more to seal
     */
    public boolean maintain(boolean diskIsFull) {
        if (!hasListedFiles) {
            sealer.adoptFiles();
            hasListedFiles = true;
            if (sizeBytes() > 0) {
                // The scoped trains may all be away, and will need runs of what is logged meanwhile.
                want();
            }
        }
        List.of(shortRuns, longRuns).forEach(diskIsFull ? RunFiles::deleteAll : RunFiles::deleteDropped);
        return isWanted && !diskIsFull && sealer.sealNext();
    }

    /** Whether {@link #maintain} may have anything to do. On its thread, or between its calls. */
    public boolean needsMaintenance() {
        return isWanted || !hasListedFiles;
    }

    public long sizeBytes() {
        return shortRuns.sizeBytes() + longRuns.sizeBytes();
    }

    /** The log's writes that are in no run. It is 0 while no runs are wanted. */
    public long unsealedWrites() {
        if (!isWanted) {
            return 0;
        }
        LogExtent extent = log.extent();
        return Math.max(
                0,
                extent.end()
                        - extent.start()
                        - log.sealedSegments().stream()
                                .filter(shortRuns::has)
                                .mapToLong(SealedSegment::writeCount)
                                .sum());
    }

    Dictionary dictionary() {
        return sealer.dictionary();
    }

    /** Applies a function to the best sorted stretch that has a position's write. Empty if none can be read, or it takes none. */
    <T> Optional<T> withSortedAt(long position, RangeSet scope, Function<SortedStretch, Optional<T>> use) {
        if (live.holding(position) instanceof SortedStretch sorted) {
            return use.apply(sorted);
        }
        // A receiver has a whole slice in memory, so a wide scope must take short runs.
        Predicate<Run> fits = run -> run.head().rawBytesIn(scope) <= 2 * sorter.pieceRawBytes();
        BiFunction<Run, Long, Optional<T>> useRun = (run, end) -> use.apply(new SortedStretch(run, end));
        return withRunAt(position, longRuns, (run, end) -> fits.test(run) ? useRun.apply(run, end) : Optional.empty())
                .or(() -> withRunAt(position, shortRuns, useRun));
    }

    /** The next position at which a sorted stretch may start. */
    long nextSortedAfter(long position) {
        return Math.min(
                live.firstStartAfter(position),
                log.sealedSegmentAt(position).map(SealedSegment::end).orElse(Long.MAX_VALUE));
    }

    private <T> Optional<T> withRunAt(long position, RunFiles files, BiFunction<Run, Long, Optional<T>> use) {
        return log.sealedSegmentAt(position)
                .flatMap(files::groupOf)
                .flatMap(group -> files.withRuns(group, dictionary(), runs -> {
                    long end = group.start().position();
                    for (Run run : runs) {
                        end += run.head().writeCount();
                        if (position < end) {
                            return use.apply(run, end);
                        }
                    }
                    return Optional.empty();
                }));
    }
}
