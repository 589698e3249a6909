package tideline.record.block;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import tideline.base.bytes.MalformedException;
import tideline.clock.CausalContext;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.clock.TickRanges;

/**
 * Makes the blocks of a scoped replica's log. A <i>sparse</i> block accounts for every tick of its ranges, but has rows only for
 * the writes within the scope. It never leaves its replica, since nobody else could tell which writes it lacks.
 */
public final class SparseBlocks {
    /** Any builder takes so much in one block. */
    private static final int MOST_JOINED_RAW_BYTES = 4 << 20;

    private record Timed(Row row, long stamp) {}

    private SparseBlocks() {}

    /**
     * Puts a slice's rows in an order in which they could have been logged, and packs them. If that takes several blocks, they
     * must be {@linkplain Block#isContinued shown together}.
     *
     * @param rows in any order, all within the ranges
     * @throws MalformedException if two have the same tag, or one is above the highest stamp
     */
    public static List<Block> of(TickRanges ranges, long highestStamp, List<Row> rows) {
        List<Row> left = inLogOrder(ranges, rows);
        List<Block> blocks = new ArrayList<>();
        for (TickRanges rest = ranges; rest.size() > 0; ) {
            DecodedBlock part = gather(rest, left);
            int size = part.size();
            boolean isContinued = size < left.size();
            if (isContinued) {
                part = gather(rest.within(ticksThrough(left.subList(0, size), rest)), left.subList(0, size));
            }
            MalformedException.unless(part.highestStamp() <= highestStamp, "stamps do not match the head");
            blocks.add(Block.encodeSparse(
                    part, highestStamp, IntStream.range(0, size).toArray(), isContinued));
            rest = rest.after(CausalContext.ofTicks(ClockMap.of(part.ranges().lastTags())));
            left = left.subList(size, left.size());
        }
        return blocks;
    }

    /** Joins consecutive blocks, sparse or not. Every row keeps its position in the log. */
    static List<Block> join(List<Block> blocks) {
        List<Block> joined = new ArrayList<>();
        for (int from = 0; from < blocks.size(); ) {
            List<Block> group = blocks.subList(from, endOfGroup(blocks, from));
            joined.addAll(group.size() == 1 ? group : joinWhole(group));
            from += group.size();
        }
        return joined;
    }

    /** The same block, with only the rows that lie within other ranges. */
    static Block withRanges(Block block, TickRanges ranges) {
        DecodedBlock part = gather(
                ranges,
                Row.allOf(block.decoded())
                        .filter(row -> ranges.contains(row.clock(), row.tick()))
                        .toList());
        return Block.encodeSparse(
                part, block.highestStamp(), IntStream.range(0, part.size()).toArray(), block.isContinued());
    }

    private static int endOfGroup(List<Block> blocks, int from) {
        long rows = 0;
        long ticks = 0;
        long rawBytes = 0;
        for (int end = from; end < blocks.size(); end++) {
            Block next = blocks.get(end);
            rows += next.rowCount();
            ticks += next.writeCount();
            rawBytes += next.rawBytes();
            if (rows > Block.MAX_WRITES || ticks > BlockHeader.MOST_SPARSE_TICKS || rawBytes > MOST_JOINED_RAW_BYTES) {
                return Math.max(end, from + 1);
            }
        }
        return blocks.size();
    }

    private static List<Block> joinWhole(List<Block> group) {
        List<Row> rows = new ArrayList<>();
        IntStream.Builder offsets = IntStream.builder();
        int start = 0;
        for (Block block : group) {
            Row.allOf(block.decoded()).forEach(rows::add);
            for (int offset : block.offsetsOfRows()) {
                offsets.add(start + offset);
            }
            start += block.writeCount();
        }
        DecodedBlock all =
                gather(TickRanges.join(group.stream().map(Block::ranges).toList()), rows);
        long highestStamp = group.stream().mapToLong(Block::highestStamp).max().orElseThrow();
        return all.size() < rows.size()
                ? group
                : List.of(Block.encodeSparse(
                        all,
                        highestStamp,
                        offsets.build().toArray(),
                        group.getLast().isContinued()));
    }

    /** As many of the first rows as one block takes. */
    static DecodedBlock gather(TickRanges ranges, List<Row> rows) {
        var builder = new BlockBuilder(rows.size(), new RowTags.Scattered(ranges));
        for (Row row : rows) {
            if (!builder.offer(row.block(), row.index())) {
                break;
            }
        }
        return builder.build(_ -> {
            throw new IllegalStateException("the ranges have the openings");
        });
    }

    /** The ticks that a log must hold once it has these rows. */
    private static CausalContext ticksThrough(List<Row> rows, TickRanges ranges) {
        CausalContext ticks = CausalContext.ofTicks(ClockMap.EMPTY);
        rows.forEach(row -> ticks.add(new Tag(row.clock(), row.tick())));
        for (Clock opening : ranges.openings().reversed()) {
            if (ticks.covers(opening.id(), 1)) {
                opening.parents().forEach(ticks::add);
            }
        }
        return ticks;
    }

    /** Each clock's rows by tick, after those of its parents. Different writers' rows are interleaved by their stamps. */
    private static List<Row> inLogOrder(TickRanges ranges, List<Row> rows) {
        List<List<Row>> ofSpan = new ArrayList<>();
        IntStream.range(0, ranges.size()).forEach(_ -> ofSpan.add(new ArrayList<>()));
        rows.forEach(row -> ofSpan.get(ranges.indexOf(row.clock())).add(row));
        long[] highestStamps = new long[ranges.size()];
        List<Timed> timed = new ArrayList<>(rows.size());
        for (int span = 0; span < ranges.size(); span++) {
            if (ranges.firstTick(span) > 1) {
                highestStamps[span] = addInOrder(ofSpan.get(span), 0, timed);
            }
        }
        for (Clock opening : ranges.openings()) {
            long ofParents = opening.parents().stream()
                    .mapToInt(parent -> ranges.indexOf(parent.clock()))
                    .filter(span -> span >= 0)
                    .mapToLong(span -> highestStamps[span])
                    .max()
                    .orElse(0);
            int span = ranges.indexOf(opening.id());
            highestStamps[span] = addInOrder(ofSpan.get(span), ofParents, timed);
        }
        // The sort is stable, so rows that count as simultaneous stay in the order above.
        timed.sort(Comparator.comparingLong(Timed::stamp));
        return timed.stream().map(Timed::row).toList();
    }

    /** A clock's stamps can fall, so each row counts as no earlier than the one before. Returns the last one's time. */
    private static long addInOrder(List<Row> ofClock, long earliest, List<Timed> timed) {
        ofClock.sort(Comparator.comparingLong(Row::tick));
        long stamp = earliest;
        long tick = 0;
        for (Row row : ofClock) {
            MalformedException.unless(row.tick() > tick, "a tag names two writes");
            tick = row.tick();
            stamp = Math.max(stamp, row.stamp());
            timed.add(new Timed(row, stamp));
        }
        return stamp;
    }
}
