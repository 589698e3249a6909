package tideline.sync.snapshot.staging;

import tideline.sync.host.Environment;

/** Remembers that a snapshot did not fit on the disk, so that it is not fetched again and again in vain. */
final class DiskShortfall {
    /** Staged files lie beside the chunks that they come from and are larger, and the snapshot had not ended. */
    private static final int ROOM_PER_BYTE_RECEIVED = 5;

    private static final int PAUSE_PER_MILLI_SPENT = 5;
    private static final long LONGEST_PAUSE_MILLIS = 30 * 60_000;

    private final Environment env;
    private long wantedBytes;
    private long retryMillis = Long.MIN_VALUE;

    DiskShortfall(Environment env) {
        this.env = env;
    }

    void note(long receivedBytes, long spentMillis) {
        wantedBytes = ROOM_PER_BYTE_RECEIVED * receivedBytes;
        retryMillis = env.nowMillis() + Math.min(PAUSE_PER_MILLI_SPENT * spentMillis, LONGEST_PAUSE_MILLIS);
    }

    /** Whether one has failed to fit since the last was installed. */
    boolean isUnresolved() {
        return wantedBytes > 0;
    }

    void resolve() {
        wantedBytes = 0;
    }

    /** Until there is clearly more room, or it is time to find out whether there is just enough. */
    boolean persists() {
        return env.nowMillis() < retryMillis && env.storage().disk().usableBytes() < wantedBytes;
    }
}
