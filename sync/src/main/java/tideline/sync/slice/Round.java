package tideline.sync.slice;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tideline.clock.CausalContext;
import tideline.log.Log;
import tideline.log.LogRead;
import tideline.record.block.Block;

/**
 * What a stream takes from one read of the log, and then filters on several threads at once.
 *
 * @param through with these, the peer has all that the log holds before this position
 * @param reach the end of the read
 * @param unsettled what follows them, if that is why they end
 * @param failure what the log gave in place of blocks, if it did
 */
record Round(
        List<LackedWrites> writes,
        long through,
        long reach,
        @Nullable LackedWrites unsettled,
        @Nullable LogRead failure) {
    /** A job's rows are counted as held before it starts, so a larger one could overshoot the room by too much. */
    private static final long MOST_RAW_BYTES_A_JOB = 16 << 20;

    /**
     * Adds what it takes to {@code held}. Blocks.
     *
     * @param mostRawBytes a megabyte of log can decode to a gigabyte, and all of that may be within the scope
     */
    static Round of(
            LogRead result,
            long from,
            long mostRawBytes,
            CausalContext held,
            Predicate<LackedWrites> isSettled,
            Log log) {
        if (!(result instanceof LogRead.Found read)) {
            return new Round(List.of(), from, from, null, result);
        }
        List<LackedWrites> taken = new ArrayList<>();
        long rawBytes = 0;
        for (Block block : read.blocks()) {
            var lacked = new LackedWrites(block, block.ranges().after(held));
            if (lacked.ranges().size() == 0) {
                continue;
            }
            boolean isHeldUp = !isSettled.test(lacked);
            if (isHeldUp || rawBytes > mostRawBytes) {
                return new Round(
                        taken, firstLacked(from, read.next(), held, log), read.next(), isHeldUp ? lacked : null, null);
            }
            taken.add(lacked);
            held.add(lacked.ranges());
            rawBytes += block.rawBytes();
        }
        return new Round(taken, read.next(), read.next(), null, null);
    }

    static long rawBytesOf(List<LackedWrites> some) {
        return some.stream().mapToLong(lacked -> lacked.block().rawBytes()).sum();
    }

    long logBytes() {
        return writes.stream()
                .mapToLong(lacked -> lacked.block().bytes().length)
                .sum();
    }

    boolean isCutShort() {
        return unsettled != null || failure != null || through < reach;
    }

    /** Its writes, in parts of at least so many, apart from the last and those with many bytes. */
    List<List<LackedWrites>> inJobsOf(long leastWrites) {
        List<List<LackedWrites>> jobs = new ArrayList<>();
        long count = 0;
        long rawBytes = 0;
        for (int from = 0, last = 0; last < writes.size(); last++) {
            count += writes.get(last).block().writeCount();
            rawBytes += writes.get(last).block().rawBytes();
            if (count >= leastWrites || rawBytes >= MOST_RAW_BYTES_A_JOB || last == writes.size() - 1) {
                jobs.add(writes.subList(from, last + 1));
                from = last + 1;
                count = 0;
                rawBytes = 0;
            }
        }
        return jobs;
    }

    /** A read does not say where its blocks lie, but one for a single byte ends with the first block that is lacked. */
    private static long firstLacked(long from, long limit, CausalContext held, Log log) {
        return log.read(from, limit, held, 1) instanceof LogRead.Found(var blocks, long next)
                ? Math.clamp(next - (blocks.isEmpty() ? 0 : blocks.getFirst().writeCount()), from, limit)
                : from;
    }
}
