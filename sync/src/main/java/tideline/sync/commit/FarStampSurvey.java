package tideline.sync.commit;

import org.jspecify.annotations.Nullable;
import tideline.base.disk.Disk;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.WallTime;
import tideline.log.LogExtent;
import tideline.log.LogRead;
import tideline.record.Key;
import tideline.store.api.RecordCursor;
import tideline.store.api.View;
import tideline.sync.host.DiskRoom;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;

/**
 * Keeps the {@link FarStamps} up to date while the replica holds any stamp from far ahead, and otherwise does nothing. It
 * follows the log, and reads the store through only if the log does not reach back far enough. It ticks on the loop, and
 * takes one step at a time on the bulk lane. A write outside the scope has it catch up at once.
 */
public final class FarStampSurvey {
    private static final int STEP_BYTES = 8 << 20;
    private static final long SAVE_MILLIS = 5_000;

    private final Environment env;
    private final Disk disk;
    private FarStamps stamps;
    private ClockMap saved;
    private long saveMillis = Long.MIN_VALUE;
    private boolean isScanning;
    private @Nullable Key scannedKey;
    private boolean isWorking;

    /** Blocks on the disk. */
    public FarStampSurvey(Environment env) {
        this.env = env;
        disk = env.outbox().folder();
        stamps = FarStamps.load(disk).orElseGet(() -> new FarStamps(ClockMap.EMPTY));
        saved = stamps.writes();
    }

    public void onTimer() {
        var now = new WallTime(env.loop().wallMillis());
        if (isWorking
                || !now.isFarBehind(env.outbox().highestStamp())
                || env.storeHealth().damage() != null) {
            return;
        }
        isWorking = true;
        boolean maySave = env.nowMillis() >= saveMillis;
        saveMillis = maySave ? env.nowMillis() + SAVE_MILLIS : saveMillis;
        env.runRetryable(Lane.BULK, "listing stamps from far ahead", () -> step(now, maySave), _ -> isWorking = false);
    }

    /** With the log, even while the store is being read through. Blocks on the disk. */
    synchronized void catchUp() {
        var now = new WallTime(env.loop().wallMillis());
        ClockMap newest = env.newest();
        boolean advances = now.isFarBehind(env.outbox().highestStamp());
        while (advances && !env.causalContext(stamps.writes()).covers(newest)) {
            ClockMap before = stamps.writes();
            follow(now);
            advances = !stamps.writes().equals(before);
        }
    }

    /** As far as it has got, the highest stamp that a record may have. */
    synchronized long highestIn(Key key) {
        return stamps.highestIn(key);
    }

    private synchronized void step(WallTime now, boolean maySave) {
        if (isScanning) {
            scan(now);
        } else {
            follow(now);
        }
        if (env.isDepot() && !isScanning) {
            env.recordsAhead().set(stamps.stillAhead(now));
        }
        if (maySave && !isScanning && !saved.equals(stamps.writes()) && DiskRoom.suffices(() -> stamps.save(disk))) {
            saved = stamps.writes();
        }
    }

    private void follow(WallTime now) {
        LogExtent extent = env.log().extent();
        CausalContext known = env.causalContext(stamps.writes());
        if (!known.covers(extent.oldest())) {
            // Only the log has a scoped train's writes outside its scope.
            stamps =
                    new FarStamps(env.isScoped() ? extent.oldest() : env.store().applied());
            scannedKey = null;
            isScanning = true;
        } else if (!known.covers(extent.newest())
                && env.log().read(env.log().find(known), extent.end(), known, STEP_BYTES)
                        instanceof LogRead.Found found) {
            stamps.advance(found.blocks().stream(), known, now);
        }
    }

    /** A later view has later writes too, and those are noted again from the log. */
    private void scan(WallTime now) {
        try (View view = env.store().view();
                RecordCursor records = view.all(scannedKey)) {
            for (long bytes = 0; bytes < STEP_BYTES; bytes += records.stored().sizeBytes()) {
                if (!records.next()) {
                    isScanning = false;
                    return;
                }
                stamps.note(records.key(), records.stored().highestStamp(), now);
                scannedKey = records.key();
            }
        }
    }
}
