package tideline.sync.slice;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import tideline.clock.TickRanges;
import tideline.record.block.Block;
import tideline.record.block.Excerpt;
import tideline.record.block.KeySplit;
import tideline.record.block.RowFilter;
import tideline.sync.delta.SliceSource;

/**
 * A stream's next slices, made from the {@link RangeIndex} in one job. So a message that waits for a core holds no rows.
 *
 * @param through with these, the peer has all that the log holds before this position. If that is where the message was to
 *     start, only the log will do
 * @param storedBytes of the ranges that were decoded and packed again
 */
record IndexedMessage(List<Block> slices, long through, long storedBytes) {
    /** However small the scope, the peer hears of progress after so many. */
    private static final int MOST_STRETCHES = 32;

    /**
     * Adds what it takes to the writes that are held. Blocks.
     *
     * @param packs if not, ranges go as they are stored. The first that cannot is packed, and ends the message
     */
    static IndexedMessage of(
            RangeIndex index,
            RowFilter filter,
            SliceSource.Wanted wanted,
            long mostBytes,
            boolean packs,
            Predicate<LackedWrites> isSettled) {
        List<Block> slices = new ArrayList<>();
        List<Excerpt> excerpts = new ArrayList<>();
        long through = wanted.from();
        long storedBytes = 0;
        double bytes = 0;
        for (int taken = 0;
                taken < MOST_STRETCHES
                        && bytes < mostBytes
                        && (packs ? hasRoomForAnother(excerpts) : excerpts.isEmpty());
                taken++) {
            if (!(index.holding(through) instanceof StretchFile stretch
                    && stretch.to() <= wanted.end()
                    && index.read(stretch, filter) instanceof KeySplit split)) {
                break;
            }
            TickRanges all = split.outline().ranges();
            var lacked = new LackedWrites(split.outline(), all.after(wanted.held()));
            if (lacked.ranges().size() > 0) {
                if (!isSettled.test(lacked)) {
                    break;
                } else if (!packs && lacked.ranges().equals(all) && split.asBlock() instanceof Block stored) {
                    slices.add(stored);
                    bytes += split.storedBytes();
                } else if (split.excerpt(filter, lacked.ranges()) instanceof Excerpt excerpt) {
                    excerpts.add(excerpt);
                    storedBytes += split.storedBytes();
                    bytes += excerpt.rawBytes() * packedShareOf(split);
                } else {
                    break;
                }
                wanted.held().add(lacked.ranges());
            }
            through = stretch.to();
        }
        slices.addAll(Excerpt.pack(excerpts));
        return new IndexedMessage(slices, through, storedBytes);
    }

    /** One that is like the last. A short second block would pack badly. */
    private static boolean hasRoomForAnother(List<Excerpt> excerpts) {
        List<Excerpt> withAnother = new ArrayList<>(excerpts);
        withAnother.addAll(excerpts.subList(Math.max(0, excerpts.size() - 1), excerpts.size()));
        return Excerpt.mayFitOneBlock(withAnother);
    }

    private static double packedShareOf(KeySplit split) {
        return (double) split.storedBytes()
                / (1 + split.parts().stream().mapToLong(KeySplit.Part::rawBytes).sum());
    }
}
