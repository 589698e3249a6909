package tideline.sync.link;

import java.util.List;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.record.block.Block;
import tideline.sync.delta.BlockChecks.CheckedBlock;
import tideline.sync.wire.ParcelMessage.Unsettled;
import tideline.sync.wire.Sealer;

/** The feature that decides what a link's streams may bring, and what proof they carry. */
public interface TrustFeature extends LinkFeature {
    Sealer sealer();

    /** See {@link tideline.sync.delta.DeltaReceiver.Listener#mayLog}. */
    boolean mayLog(CheckedBlock block, CausalContext earlier);

    /** See {@link tideline.sync.delta.DeltaReceiver.Listener#toKeep}. */
    Unsettled toKeep(List<Block> blocks, Unsettled marked);

    /** See {@link tideline.sync.catchup.Inbound.Listener#mayClaim}. */
    boolean mayClaim(ClockMap claimed);

    /** The same for a spare store, which lacks writes that the log's map covers. */
    boolean mayClaimForSpareStore(ClockMap claimed);
}
