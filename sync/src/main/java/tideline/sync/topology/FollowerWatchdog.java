package tideline.sync.topology;

import org.jspecify.annotations.Nullable;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.sync.custody.Confirmations;
import tideline.sync.host.Environment;

/**
 * A follower's check that its neighbours really connect it with its own depot. Every one of them may be in good order
 * and still not do so, if the fetcher uses a depot that is cut off from this one. Any progress at all will do, since a
 * tree that is merely slow is not helped by a second stream over the same link.
 */
final class FollowerWatchdog {
    private static final long DOWNLOAD_PATIENCE_MILLIS = 3_000;

    /** An upload's ack has the whole way to go, and then waits for a heartbeat. */
    private static final long UPLOAD_PATIENCE_MILLIS = 5_000;

    /** Writes that are awaited in one direction. Once they have all come, the latest take their place. */
    private static final class Awaited {
        private ClockMap writes = ClockMap.EMPTY;
        private long missing;
        private long movedMillis;

        long stalledMillis(ClockMap latest, CausalContext arrived, long nowMillis) {
            long stillMissing = arrived.countMissing(writes);
            movedMillis = stillMissing == 0 || stillMissing != missing ? nowMillis : movedMillis;
            writes = stillMissing == 0 ? latest : writes;
            missing = stillMissing == 0 ? arrived.countMissing(latest) : stillMissing;
            return nowMillis - movedMillis;
        }
    }

    private final Environment env;
    private final Confirmations confirmations;
    private Awaited download = new Awaited();
    private Awaited upload = new Awaited();

    FollowerWatchdog(Environment env, Confirmations confirmations) {
        this.env = env;
        this.confirmations = confirmations;
    }

    void restart() {
        download = new Awaited();
        restartUpload();
    }

    void restartUpload() {
        upload = new Awaited();
    }

    /** What is wrong, in words, or null if nothing is. */
    @Nullable
    String check(ClockMap heldByDepot) {
        long nowMillis = env.nowMillis();
        if (download.stalledMillis(heldByDepot, env.causalContext(env.newest()), nowMillis)
                >= DOWNLOAD_PATIENCE_MILLIS) {
            return "the depot's writes are not arriving";
        }
        CausalContext confirmed = env.causalContext(confirmations.confirmed());
        return upload.stalledMillis(confirmations.written(), confirmed, nowMillis) >= UPLOAD_PATIENCE_MILLIS
                ? "this train's writes are not reaching its depot"
                : null;
    }
}
