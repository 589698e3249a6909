package tideline.sync.custody;

import java.util.function.Consumer;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;

/**
 * Lets a stranded train give back the settled writes of its own that the depots have lost. Its log has them whole, but
 * among slices, so no stream can carry them. They become unsettled again, and get new parcels. On the loop.
 */
public record OwnWritesReturn(
        Environment env, OutboxWriter writer, UnsettledWrites unsettled, Confirmations confirmations) {
    /** @param then is told whether the disk had room */
    public void makeParcels(CausalContext heldByDepot, Consumer<Boolean> then) {
        ClockMap held = env.newest().meet(heldByDepot);
        env.runRetryable(Lane.COMMIT, "making parcels of lost writes", () -> makeParcels(held), then);
    }

    private void makeParcels(ClockMap held) {
        unsettled.doubtAllBut(env.causalContext(held));
        writer.keepAgain(
                env.causalContext(held),
                block -> !confirmations.ownPartOf(block.ranges().ends()).isEmpty());
    }
}
