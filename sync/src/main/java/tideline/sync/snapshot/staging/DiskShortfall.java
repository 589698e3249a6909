package tideline.sync.snapshot.staging;

import tideline.sync.host.Environment;

/** Remembers that a snapshot did not fit on the disk, so that it is not fetched again and again in vain. */
final class DiskShortfall {
    /** Staged files lie beside the chunks that they come from and are larger, and the snapshot had not ended. */
    private static final int ROOM_PER_BYTE_RECEIVED = 5;

    /** A disk that has gained this share of what had arrived is another disk than the one that was too small. */
    private static final int NOTABLE_GAIN_ONE_IN = 4;

    /** The first failure may have been another program's doing, and only a repeat says that the disk is too small. */
    private static final long FIRST_PAUSE_MILLIS = 5_000;

    private static final int PAUSE_GROWTH = 4;
    private static final long LONGEST_PAUSE_MILLIS = 30 * 60_000;

    private final Environment env;
    private long wantedBytes;
    private long pauseMillis;
    private long retryMillis = Long.MIN_VALUE;

    DiskShortfall(Environment env) {
        this.env = env;
    }

    void note(long receivedBytes) {
        wantedBytes = ROOM_PER_BYTE_RECEIVED * receivedBytes;
        pauseMillis = Math.clamp(PAUSE_GROWTH * pauseMillis, FIRST_PAUSE_MILLIS, LONGEST_PAUSE_MILLIS);
        retryMillis = env.nowMillis() + pauseMillis;
    }

    /** Its files are gone, so what is free now is all the room that it had. */
    void noteDiscarded() {
        long receivedBytes = wantedBytes / ROOM_PER_BYTE_RECEIVED;
        long hadBytes = Math.clamp(env.storage().disk().usableBytes(), receivedBytes, wantedBytes);
        wantedBytes = Math.min(wantedBytes, hadBytes + receivedBytes / NOTABLE_GAIN_ONE_IN);
    }

    /** Whether one has failed to fit since the last was installed. */
    boolean isUnresolved() {
        return wantedBytes > 0;
    }

    void resolve() {
        wantedBytes = 0;
        pauseMillis = 0;
    }

    /** Until there is clearly more room, or it is time to find out whether there is just enough. */
    boolean persists() {
        return env.nowMillis() < retryMillis && env.storage().disk().usableBytes() < wantedBytes;
    }
}
