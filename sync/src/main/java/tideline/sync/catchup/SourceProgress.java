package tideline.sync.catchup;

import tideline.sync.host.Environment;

/**
 * Whether a depot's peer gets anywhere with what it is asked for. One whose store is damaged, or whose disk is full or
 * hangs, goes on announcing writes and offering snapshots that it cannot finish. Such a source has <em>failed</em>: it is
 * still asked, but nothing waits for it.
 */
final class SourceProgress {
    /** A large store may take this long to give its first chunk. */
    private static final long SILENT_MILLIS = 30_000;

    private final Environment env;
    private long heardMillis;
    private boolean hasStreamAdvanced;
    private boolean hasFailed;

    SourceProgress(Environment env) {
        this.env = env;
    }

    /** Until it brings something that lasts, or gets a new trial. */
    boolean hasFailed() {
        return hasFailed;
    }

    void onAsked() {
        hasStreamAdvanced = false;
        onHeard();
    }

    /** Also for as long as it owes nothing, or it is this replica that holds the stream up. */
    void onHeard() {
        heardMillis = env.nowMillis();
    }

    /** It has brought writes, or taken a snapshot past a key. Chunks alone will not do: each try may send the same. */
    void onAdvanced() {
        hasStreamAdvanced = true;
        hasFailed = false;
    }

    void onSnapshotGivenUp() {
        hasFailed |= env.isDepot() && !hasStreamAdvanced;
    }

    /** While a stream runs. */
    void review() {
        hasFailed |= env.isDepot() && env.nowMillis() - heardMillis >= SILENT_MILLIS;
    }

    void beginTrial() {
        hasFailed = false;
    }
}
