package tideline.sync.delta;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import tideline.clock.CausalContext;
import tideline.log.LogRead;
import tideline.record.block.Block;
import tideline.sync.stream.SendWindow.Flow;

/** Makes the messages of one stream whose peer holds only a scope. A <i>slice</i> covers only settled writes. On the loop. */
public interface SliceSource {
    /** The stream's way to the log. */
    interface Stretches {
        /** A read of about so many bytes, for a lane to run. */
        Supplier<LogRead> from(long position, int bytes);
    }

    /**
     * @param held what the peer has, to which the slices are added. It is lent until the outcome is given
     * @param mostBytes roughly, for the slices together
     */
    record Wanted(
            long from, long end, CausalContext held, int mostBytes, Flow flow, boolean isBacklog, Stretches log) {}

    sealed interface Outcome {}

    /**
     * @param through with these, the peer has all that the log holds before this position
     * @param reach they cover nothing from this position on
     * @param isHeldUp whether they end before an unsettled write
     */
    record Sliced(Wanted wanted, List<Block> slices, long through, long reach, boolean isHeldUp) implements Outcome {
        /** Whether no more of what was wanted can go for now. */
        boolean isLast() {
            return isHeldUp || through >= wanted.end();
        }
    }

    /** The next write that the peer lacks is unsettled, and nothing is going to settle it. It must go as to a full train. */
    record Unsliceable(Wanted wanted) implements Outcome {}

    /** The log has given no blocks. */
    record Unreadable(Wanted wanted, LogRead failure) implements Outcome {}

    /** One at a time. The outcome is given on the loop, and never within this call. */
    void read(Wanted wanted, Consumer<Outcome> then);

    /** Every block of the stream must pass through this, in order. */
    byte[] forWire(Block block);

    /** Roughly how many bytes it sends for each byte of the log. */
    double shareOfBytes();

    /** A read that is under way ends soon, and its outcome is of no use. */
    void close();
}
