package tideline.sync.commit;

import tideline.clock.ClockMap;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;

/** Drops parcels once the store has flushed their writes, and a peer has confirmed those that were made here. */
public final class ParcelRelease {
    private final Environment env;
    private final Confirmations confirmations;
    private ClockMap released = ClockMap.EMPTY;
    private boolean isReleasing;

    public ParcelRelease(Environment env, Confirmations confirmations) {
        this.env = env;
        this.confirmations = confirmations;
    }

    public void tick() {
        if (isReleasing || env.outbox().sizeBytes() == 0) {
            return;
        }
        ClockMap flushed = env.store().flushed();
        ClockMap own = confirmations.ownPartOf(flushed);
        ClockMap safe = flushed.notPlainlyIn(own).union(own.meet(env.causalContext(confirmations.confirmed())));
        if (!safe.equals(released)) {
            isReleasing = true;
            env.runRetryable(
                    Lane.COMMIT, "releasing parcels", () -> env.outbox().release(safe), isDone -> {
                        isReleasing = false;
                        released = isDone ? safe : released;
                    });
        }
    }
}
