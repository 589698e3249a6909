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

    /** @param hasSecondDepot whether a depot is linked that could settle this one's writes */
    public Slicers(Environment env, UnsettledWrites unsettled, BooleanSupplier hasSecondDepot) {
        this.env = env;
        this.unsettled = unsettled;
        this.hasSecondDepot = hasSecondDepot;
        live = SliceWorkers.forLiveStreams(env);
        backlogs = SliceWorkers.forBacklogs(env);
    }

    public SliceSource open(Peer peer) {
        return new Slicer(env, peer.scope(), new SettlingWait(env, unsettled, hasSecondDepot), live, backlogs);
    }
}
