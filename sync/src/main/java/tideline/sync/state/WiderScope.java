package tideline.sync.state;

import java.util.function.BooleanSupplier;
import tideline.clock.ClockMap;
import tideline.sync.custody.Confirmations;

/**
 * Decides when a train that is to hold more ranges gives up its log and its store for empty ones. It can read nothing
 * until those are refilled, so it waits until that will be quick. On the loop.
 */
public final class WiderScope {
    private final ReplicaStateTracker state;
    private final Confirmations confirmations;
    private final Runnable replaceStore;
    private ClockMap writtenEarlier;

    public WiderScope(ReplicaStateTracker state, Confirmations confirmations, Runnable replaceStore) {
        this.state = state;
        this.confirmations = confirmations;
        this.replaceStore = replaceStore;
        writtenEarlier = confirmations.written();
        state.awaitWiderScope();
    }

    /** @param depotHoldsCover whether a linked depot has all that the train has been sent, and so can refill it */
    public void onTimer(BooleanSupplier depotHoldsCover) {
        // A busy train always has some unsent write. The outbox keeps those, but a long backlog goes faster from the
        // log.
        if (!state.couldBeRefilled()) {
            writtenEarlier = confirmations.written();
        } else if (confirmations.isSafe(writtenEarlier) && depotHoldsCover.getAsBoolean()) {
            replaceStore.run();
        }
    }
}
