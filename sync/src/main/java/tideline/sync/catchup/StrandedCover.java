package tideline.sync.catchup;

import org.jspecify.annotations.Nullable;
import tideline.sync.host.Environment;
import tideline.sync.wire.ParcelMessage.Stranded;
import tideline.sync.wire.Peer;

/**
 * Notices that a scoped train has seen writes which the depots have lost, and tells it. A full train would give them back in a
 * snapshot. This one cannot, so it may show values that nobody else has, and no depot can admit its later writes. On the loop.
 */
final class StrandedCover {
    /** For a full train to come forward, and for this one's parcels to arrive. */
    private static final long PATIENCE_MILLIS = 20_000;

    private final Environment env;
    private final Peer train;
    private @Nullable Long lastHopeSinceMillis;
    private boolean isFound;

    StrandedCover(Environment env, Peer train) {
        this.env = env;
        this.train = train;
    }

    boolean isFound() {
        return isFound;
    }

    /** Whether it will be, unless the depot gets the writes in some other way. */
    boolean isSuspected() {
        return lastHopeSinceMillis != null;
    }

    /**
     * For each of the train's verdicts. Once found, it is stranded until its gap has closed, whatever else the depot is busy with.
     *
     * @param hasGap whether the train's log cannot bring all that it has seen
     * @param isLastHope whether this depot would take a snapshot now, if the train could make one
     */
    void review(boolean hasGap, boolean isLastHope) {
        if (hasGap && isFound) {
            return;
        }
        if (!isLastHope) {
            lastHopeSinceMillis = null;
        } else if (lastHopeSinceMillis == null) {
            lastHopeSinceMillis = env.nowMillis();
        }
        boolean isStranded = lastHopeSinceMillis instanceof Long since && env.nowMillis() - since >= PATIENCE_MILLIS;
        if (isStranded != isFound) {
            isFound = isStranded;
            train.send(new Stranded(isStranded));
        }
    }
}
