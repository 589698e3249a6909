package tideline.sync.slice;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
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
 */
record IndexedMessage(List<Block> slices, long through) {
    /** However small the scope, the peer hears of progress after so many. */
    private static final int MOST_STRETCHES = 32;

    /** Adds what it takes to the writes that are held. Blocks. */
    static IndexedMessage of(
            RangeIndex index,
            RowFilter filter,
            SliceSource.Wanted wanted,
            long mostBytes,
            Predicate<LackedWrites> isSettled) {
        List<Excerpt> excerpts = new ArrayList<>();
        long through = wanted.from();
        double packedBytes = 0;
        for (int taken = 0; taken < MOST_STRETCHES && packedBytes < mostBytes && hasRoomForAnother(excerpts); taken++) {
            if (!(index.holding(through) instanceof StretchFile stretch
                    && stretch.to() <= wanted.end()
                    && index.read(stretch, filter) instanceof KeySplit split)) {
                break;
            }
            var lacked =
                    new LackedWrites(split.outline(), split.outline().ranges().after(wanted.held()));
            if (lacked.ranges().size() > 0) {
                if (!(isSettled.test(lacked) && split.excerpt(filter, lacked.ranges()) instanceof Excerpt excerpt)) {
                    break;
                }
                excerpts.add(excerpt);
                wanted.held().add(lacked.ranges());
                packedBytes += excerpt.rawBytes() * packedShareOf(split);
            }
            through = stretch.to();
        }
        return new IndexedMessage(Excerpt.pack(excerpts), through);
    }

    /** One that is like the last. A short second block would pack badly. */
    private static boolean hasRoomForAnother(List<Excerpt> excerpts) {
        List<Excerpt> withAnother = new ArrayList<>(excerpts);
        withAnother.addAll(excerpts.subList(Math.max(0, excerpts.size() - 1), excerpts.size()));
        return Excerpt.mayFitOneBlock(withAnother);
    }

    private static double packedShareOf(KeySplit split) {
        return split.bodies().stream().mapToDouble(body -> body.length).sum()
                / (1 + split.parts().stream().mapToLong(KeySplit.Part::rawBytes).sum());
    }
}
