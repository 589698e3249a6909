package tideline.sync.slice;

import java.util.function.BooleanSupplier;
import tideline.sync.custody.UnsettledWrites;
import tideline.sync.delta.SliceSource;
import tideline.sync.host.Environment;
import tideline.sync.wire.Peer;

/** Gives each of a depot's scoped streams its {@link Slicer}, and what they all share. */
public final class Slicers {
    private final Environment env;
    private final UnsettledWrites unsettled;
    private final BooleanSupplier hasSecondDepot;
    private final SliceWorkers live;
    private final SliceWorkers backlogs;
    private final RangeIndex index;
    private final IndexUpkeep upkeep;

    /** @param hasSecondDepot whether a depot is linked that could settle this one's writes */
    public Slicers(Environment env, UnsettledWrites unsettled, BooleanSupplier hasSecondDepot) {
        this.env = env;
        this.unsettled = unsettled;
        this.hasSecondDepot = hasSecondDepot;
        live = SliceWorkers.forLiveStreams(env);
        backlogs = SliceWorkers.forBacklogs(env);
        index = new RangeIndex(
                env.storage().rangeIndex(), env.log(), env.tuning(), env.host().heapBytes());
        upkeep = new IndexUpkeep(env, index);
    }

    public void onTimer(boolean needsRoom) {
        upkeep.onTimer(needsRoom);
    }

    public SliceSource open(Peer peer) {
        upkeep.countStreams(1);
        var settling = new SettlingWait(env, unsettled, hasSecondDepot);
        return new Slicer(env, peer, settling, live, backlogs, index, () -> upkeep.countStreams(-1));
    }
}
