package tideline.sync.snapshot.staging;

import tideline.base.bytes.ByteWriter;
import tideline.base.disk.ChecksummedFile;
import tideline.base.disk.Disk;
import tideline.sync.host.DiskRoom;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;

/**
 * How long the replica has been up, over all its runs, since anything was added to its transfer. The wall clock is not
 * asked, because a train that woke with a wrong one would throw away hours of progress. On the loop.
 */
final class IdleTime {
    private static final String FILE = "incoming-idle";

    /** It is saved in whole steps, so a restart loses less than one, and a transfer that is moving has no file. */
    private static final long STEP_MILLIS = 5 * 60_000;

    private final Environment env;
    private long sinceMillis;
    private long savedSteps;

    IdleTime(Environment env) {
        this.env = env;
        savedSteps = ChecksummedFile.parse(env.storage().disk().readIfAble(FILE), in -> in.upTo(Integer.MAX_VALUE))
                .orElse(0L);
        sinceMillis = env.nowMillis() - savedSteps * STEP_MILLIS;
    }

    long millis() {
        return env.nowMillis() - sinceMillis;
    }

    void reset() {
        sinceMillis = env.nowMillis();
    }

    /** A save that fails is not repeated before the next step. Nothing but the time of dropping depends on it. */
    void saveIfDue(boolean hasTransfer) {
        long steps = hasTransfer ? millis() / STEP_MILLIS : 0;
        if (steps != savedSteps) {
            savedSteps = steps;
            env.offloadOptional(
                    Lane.UPKEEP,
                    "saving how long a transfer has been idle",
                    () -> DiskRoom.suffices(() -> save(steps)),
                    _ -> {});
        }
    }

    private void save(long steps) {
        Disk disk = env.storage().disk();
        if (steps == 0) {
            disk.delete(FILE);
        } else {
            disk.replace(FILE, ChecksummedFile.toBytes(new ByteWriter().varLong(steps)));
        }
    }
}
