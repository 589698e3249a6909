package tideline.sync.commit;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import tideline.sync.host.Environment;

/**
 * Says how long peers' live blocks wait for others to share their fsync.
 *
 * <p>A stream whose client is waiting shortens that, to a millisecond for each other stream that has asked lately. So one
 * such stream never waits, and a crowd of them causes no more commits than if none had asked.
 */
final class GatherTimer {
    /** A depot's trains send hundreds of tiny blocks a second. */
    static final int MOST_MILLIS = 25;

    private static final long LATELY_MILLIS = 1_000;

    private final Environment env;
    private final Runnable commit;

    /** When each stream last asked, oldest first. */
    private final SequencedMap<RemoteBatch.Origin, Long> hurried = new LinkedHashMap<>();

    private long sinceMillis;
    private long untilMillis;
    private long wakeMillis = Long.MIN_VALUE;

    GatherTimer(Environment env, Runnable commit) {
        this.env = env;
        this.commit = commit;
        sinceMillis = env.nowMillis();
        untilMillis = sinceMillis;
    }

    /** A commit of so many bytes of peers' blocks begins. */
    void restart(long sizeBytes) {
        sinceMillis = env.nowMillis();
        untilMillis = sinceMillis + env.tuning().restMillisAfter(sizeBytes, MOST_MILLIS);
    }

    void hurry(RemoteBatch.Origin stream) {
        hurried.putLast(stream, env.nowMillis());
        while (hurried.size() > MOST_MILLIS + 1 || hurried.firstEntry().getValue() < env.nowMillis() - LATELY_MILLIS) {
            hurried.pollFirstEntry();
        }
        untilMillis = Math.min(untilMillis, sinceMillis + hurried.size() - 1);
    }

    boolean isRunning() {
        return env.nowMillis() < untilMillis;
    }

    /** Comes back for the waiting blocks when the time is up. */
    void commitWhenOver() {
        if (wakeMillis != untilMillis) {
            wakeMillis = untilMillis;
            env.loop().schedule(Math.max(0, untilMillis - env.nowMillis()), commit);
        }
    }
}
