package tideline.record.block;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Stamps;
import tideline.clock.TickRanges;
import tideline.record.column.BitPacker;
import tideline.record.column.BitUnpacker;
import tideline.record.column.FrequencyRanking;

/**
 * Which writes some consecutive blocks of a log hold, what came before them, and roughly when they were made. Sorted rows
 * are coded against this. Immutable.
 */
public final class LogStretch {
    private static final int MOST_WRITES = 1 << 30;
    private static final int SAMPLED_STAMPS = 4_000;

    /** When nearly all of the writes were made. It only guides guesses, so any period is legal. */
    record Period(long startMillis, long lengthMillis) {
        private static final long USUAL_SKEW_MILLIS = 10_000;

        /** Goes by the middle of the times, so that a wrong clock or a late upload does not stretch it. */
        static Period around(long[] sortedMillis) {
            if (sortedMillis.length == 0) {
                return new Period(0, 1);
            }
            int tenth = sortedMillis.length / 10;
            long middle = sortedMillis[sortedMillis.length - 1 - tenth] - sortedMillis[tenth];
            return new Period(sortedMillis[tenth] - middle / 8, 1 + middle * 10 / 8);
        }

        long wellBeforeMillis() {
            return startMillis - lengthMillis - USUAL_SKEW_MILLIS;
        }
    }

    private record Span(long firstTick, long lastTick) {
        Span followedBy(Span next) {
            MalformedException.unless(next.firstTick == lastTick + 1, "ticks are not consecutive");
            return new Span(firstTick, next.lastTick);
        }
    }

    private final ClockMap start;
    private final TickRanges ranges;
    private final long highestStamp;
    private final Period period;

    /** Busy clocks have the low ranks. */
    final int[] spanOfRank;

    final int[] rankOfSpan;

    private LogStretch(
            ClockMap start, SortedMap<Long, Span> spans, List<Clock> openings, long highestStamp, Period period) {
        this.start = start;
        this.highestStamp = highestStamp;
        this.period = period;
        ranges = new TickRanges(
                spans.keySet().stream().mapToLong(Long::longValue).toArray(),
                spans.values().stream().mapToLong(Span::firstTick).toArray(),
                spans.values().stream().mapToLong(Span::lastTick).toArray(),
                openings);
        MalformedException.unless(
                spans.values().stream()
                                .allMatch(span ->
                                        span.lastTick <= Math.min(ByteReader.MAX_TICK, span.firstTick + MOST_WRITES))
                        && ranges.writeCount() <= MOST_WRITES,
                "too many writes");
        MalformedException.unless(Stamps.isLegal(highestStamp) && period.lengthMillis > 0, "illegal times");
        spanOfRank = FrequencyRanking.of(
                IntStream.range(0, ranges.size()).map(this::lengthOf).toArray());
        rankOfSpan = new int[spanOfRank.length];
        for (int rank = 0; rank < spanOfRank.length; rank++) {
            rankOfSpan[spanOfRank[rank]] = rank;
        }
    }

    /**
     * @param start the log's map before the blocks
     * @param parts the writes that are taken from each block
     * @throws MalformedException if the parts skip or repeat a tick
     */
    public static LogStretch of(ClockMap start, List<DecodedBlock> blocks, List<TickRanges> parts) {
        LongStream.Builder millis = LongStream.builder();
        int stride = 1 + blocks.stream().mapToInt(DecodedBlock::size).sum() / SAMPLED_STAMPS;
        for (DecodedBlock block : blocks) {
            for (int row = 0; row < block.size(); row += stride) {
                millis.add(Stamps.millis(block.stamp(row)));
            }
        }
        long highestStamp =
                blocks.stream().mapToLong(DecodedBlock::highestStamp).max().orElse(0);
        return of(
                start,
                parts,
                highestStamp,
                Period.around(millis.build().sorted().toArray()));
    }

    /** @throws MalformedException unless each starts where the one before it ends */
    public static LogStretch join(List<LogStretch> parts) {
        for (int i = 1; i < parts.size(); i++) {
            MalformedException.unless(
                    parts.get(i).start.equals(parts.get(i - 1).end()), "stretches are not consecutive");
        }
        long startMillis = parts.getFirst().period.startMillis;
        Period last = parts.getLast().period;
        return of(
                parts.getFirst().start,
                parts.stream().map(LogStretch::ranges).toList(),
                parts.stream().mapToLong(LogStretch::highestStamp).max().orElseThrow(),
                new Period(startMillis, Math.max(1, last.startMillis + last.lengthMillis - startMillis)));
    }

    private static LogStretch of(ClockMap start, List<TickRanges> parts, long highestStamp, Period period) {
        SortedMap<Long, Span> spans = new TreeMap<>();
        List<Clock> openings = new ArrayList<>();
        for (TickRanges ranges : parts) {
            for (int i = 0; i < ranges.size(); i++) {
                spans.merge(ranges.clock(i), new Span(ranges.firstTick(i), ranges.lastTick(i)), Span::followedBy);
            }
            openings.addAll(ranges.openings());
        }
        return new LogStretch(start, spans, openings, highestStamp, period);
    }

    /** A replica must hold this before it shows any of the writes. */
    public ClockMap start() {
        return start;
    }

    public ClockMap end() {
        return start.advance(ranges);
    }

    public TickRanges ranges() {
        return ranges;
    }

    public long highestStamp() {
        return highestStamp;
    }

    Period period() {
        return period;
    }

    int lengthOf(int span) {
        return (int) (ranges.lastTick(span) - ranges.firstTick(span) + 1);
    }

    /** @param known a map that the reader has. If that is the start, a clock takes a few bits in place of a dozen bytes. */
    public void writeTo(ClockMap known, BitPacker packer) {
        ByteWriter out = packer.out.bool(start.equals(known));
        if (!start.equals(known)) {
            start.writeChanges(known, out);
        }
        packer.numbers(IntStream.range(0, start.size())
                .map(head -> ranges.indexOf(start.clock(head)))
                .map(span -> span >= 0 && followsAHead(span) ? lengthOf(span) : 0)
                .toArray());
        out.list(
                IntStream.range(0, ranges.size())
                        .filter(span -> !followsAHead(span))
                        .boxed()
                        .toList(),
                (span, to) -> to.fixedLong(ranges.clock(span))
                        .varLong(ranges.firstTick(span))
                        .varLong(ranges.lastTick(span)));
        out.list(ranges.openings(), Clock::writeTo);
        out.fixedLong(highestStamp).signedLong(period.startMillis).varLong(period.lengthMillis);
    }

    public static LogStretch readFrom(ClockMap known, BitUnpacker unpacker) {
        ByteReader in = unpacker.in;
        ClockMap start = in.bool() ? known : ClockMap.readChanges(known, in);
        SortedMap<Long, Span> spans = new TreeMap<>();
        int[] lengths = unpacker.numbers(start.size()).allBelow(MOST_WRITES + 1);
        for (int head = 0; head < lengths.length; head++) {
            if (lengths[head] > 0) {
                spans.put(start.clock(head), new Span(start.tick(head) + 1, start.tick(head) + lengths[head]));
            }
        }
        for (int left = in.count(Long.BYTES); left > 0; left--) {
            spans.merge(in.fixedLong(), new Span(in.tick(), in.tick()), Span::followedBy);
        }
        return new LogStretch(
                start, spans, in.list(Clock::readFrom), in.fixedLong(), new Period(in.signedLong(), in.varLong()));
    }

    private boolean followsAHead(int span) {
        return ranges.firstTick(span) > 1 && start.headTick(ranges.clock(span)) == ranges.firstTick(span) - 1;
    }
}
