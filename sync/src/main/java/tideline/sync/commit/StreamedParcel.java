package tideline.sync.commit;

import java.util.ArrayList;
import java.util.List;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.log.outbox.Parcel;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.sync.wire.ParcelMessage.Unsettled;

/**
 * Makes one parcel of the unsettled writes that streams bring to a commit. A stream names no needs, but it is in causal
 * order, so all that the log holds before those writes will do. Another replica can always get that much: each such write
 * is settled, or is earlier in this outbox.
 */
final class StreamedParcel {

    private final List<Block> blocks = new ArrayList<>();

    /** The commit's other remote blocks. */
    private final List<Block> others = new ArrayList<>();

    private ClockMap settledParts = ClockMap.EMPTY;

    /** @param fresh one delivery's blocks, as they will be logged */
    void add(List<Block> fresh, Unsettled unsettled) {
        for (Block block : fresh) {
            if (unsettled.isAll()) {
                blocks.add(block);
            } else if (unsettled.isNone() || !unsettled.writes().overlaps(block.ranges())) {
                others.add(block);
            } else {
                ClockMap settled = unsettled.writes().ticksBeforeFirstOf(block.ranges());
                settledParts = settledParts.union(settled);
                blocks.addAll(Blocks.without(List.of(block), CausalContext.ofTicks(settled)));
            }
        }
    }

    /** None, if all the writes were settled. */
    List<Parcel> toParcels(ClockMap loggedBefore) {
        if (blocks.isEmpty()) {
            return List.of();
        }
        var needs = new AdvancingMap(loggedBefore.union(settledParts), others);
        return List.of(Parcel.of(needs.get(), blocks));
    }
}
