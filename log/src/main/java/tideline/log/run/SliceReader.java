package tideline.log.run;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.TickRanges;
import tideline.log.Log;
import tideline.log.LogRead;
import tideline.record.block.Block;
import tideline.record.block.Dictionary;
import tideline.record.block.LogStretch;
import tideline.record.range.RangeSet;
import tideline.record.run.Run;
import tideline.record.run.SortedWrites;

/**
 * Turns the log into the slices that bring one scoped replica from its cover up to date. Each has exactly the writes of its
 * stretch that are in the scope, and not yet in the cover. They come from runs where there are any, and otherwise from
 * the log's blocks. One thread at a time may call {@link #next}, and any may call the rest.
 */
public final class SliceReader {
    private static final int READ_BYTES = 1 << 20;

    /** @param slice null if the cover had all of the stretch */
    private record Step(@Nullable Run slice, long end) {}

    private final RunShelf shelf;
    private final Log log;
    private final Lineage lineage;
    private final long mostRawBytes;
    private final RangeSet scope;
    private final boolean sharesDictionary;
    private final Queue<ClockMap> news = new ConcurrentLinkedQueue<>();
    private final CausalContext cover;

    // The cover is the join of these two, which is worked out only when a slice must start there.
    private ClockMap earlierCover;
    private ClockMap lastSortedEnd = ClockMap.EMPTY;

    private volatile long position;

    SliceReader(RunShelf shelf, LogSorter sorter, RangeSet scope, ClockMap cover, boolean sharesDictionary) {
        this.shelf = shelf;
        log = sorter.log();
        lineage = sorter.lineage();
        mostRawBytes = sorter.pieceRawBytes();
        this.scope = scope;
        this.sharesDictionary = sharesDictionary;
        this.cover = new CausalContext(lineage, cover);
        earlierCover = cover;
        position = log.find(this.cover);
    }

    /** With the slices so far, the cover has every write of the log before this position. */
    public long position() {
        return position;
    }

    /** The receiver's cover turns out to have these writes too, and all their causes. */
    public void noteHeld(ClockMap held) {
        news.add(held);
    }

    /**
     * @param limit the position up to which to read
     * @param mapAtLimit the log's newest map when it ended there. A block that has since been repacked is cut to it.
     */
    public SliceRead next(long limit, ClockMap mapAtLimit) {
        while (news.poll() instanceof ClockMap held) {
            cover.add(held);
            earlierCover = earlierCover.union(held);
        }
        position = Math.max(position, log.extent().start());
        if (position >= limit) {
            return finish(new Step(null, position), limit);
        }
        return shelf.withSortedAt(position, scope, sorted -> fromSorted(sorted, limit))
                .map(step -> finish(step, limit))
                .orElseGet(() -> fromLog(limit, new CausalContext(lineage, mapAtLimit)));
    }

    private Optional<Step> fromSorted(SortedStretch sorted, long limit) {
        LogStretch stretch = sorted.writes().stretch();
        TickRanges wanted = stretch.ranges().after(cover);
        if (wanted.size() == 0) {
            return Optional.of(new Step(null, Math.min(sorted.end(), limit)));
        }
        if (sorted.end() > limit || !cover.covers(stretch.start())) {
            return Optional.empty();
        }
        Dictionary own = sorted.writes() instanceof Run run ? run.dictionary() : shelf.dictionary();
        Run slice = sorted.writes().slice(scope, wanted, ifShared(own));
        cover.add(wanted);
        lastSortedEnd = stretch.end();
        return Optional.of(new Step(slice, sorted.end()));
    }

    private SliceRead fromLog(long limit, CausalContext upTo) {
        LogRead read =
                log.readAroundDamage(position, Math.min(limit, shelf.nextSortedAfter(position)), cover, READ_BYTES);
        if (!(read instanceof LogRead.Found found)) {
            return new SliceRead.Failed(read);
        }
        // The ticks on either side of a snapshot that the cover lacks do not join up.
        return log.canServe(cover)
                ? finish(fromBlocks(found, limit, upTo), limit)
                : new SliceRead.Failed(new LogRead.Gone());
    }

    private Step fromBlocks(LogRead.Found found, long limit, CausalContext upTo) {
        List<SortedWrites.Part> parts = new ArrayList<>();
        long rawBytes = 0;
        long end = Math.min(found.next(), limit);
        for (Block block : found.blocks()) {
            if (rawBytes >= mostRawBytes) {
                // The next read passes over the blocks that the cover has by then.
                end = position;
                break;
            }
            TickRanges taken = block.ranges().after(cover).within(upTo);
            cover.add(taken);
            if (taken.size() > 0) {
                parts.add(new SortedWrites.Part(block.peek(), taken));
                rawBytes += block.rawBytes();
            }
        }
        if (parts.isEmpty()) {
            return new Step(null, end);
        }
        var writes = new SortedWrites(earlierCover.join(lastSortedEnd, lineage), parts, scope);
        earlierCover = writes.stretch().end();
        return new Step(writes.slice(scope, ifShared(shelf.dictionary())), end);
    }

    private SliceRead finish(Step step, long limit) {
        if (!log.canServe(cover)) {
            return new SliceRead.Failed(new LogRead.Gone());
        }
        position = step.end();
        return step.slice() instanceof Run slice ? new SliceRead.Found(slice) : new SliceRead.Nothing(position < limit);
    }

    private Dictionary ifShared(Dictionary dictionary) {
        return sharesDictionary ? dictionary : Dictionary.EMPTY;
    }
}
