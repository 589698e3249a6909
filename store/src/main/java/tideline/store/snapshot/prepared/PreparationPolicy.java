package tideline.store.snapshot.prepared;

import java.time.Duration;
import tideline.base.budget.DiskShare;
import tideline.base.budget.HeapShare;
import tideline.store.snapshot.write.SnapshotCostEstimator.Estimate;

/**
 * When preparing is worth its cost, and how much it may take. journal/prepared-snapshots.md has the measurements.
 *
 * @param retention the log's
 * @param cores what it may use on average
 * @param pageBytes of the rows in one page
 * @param shardBytes the most, of the rows in one shard when it is read from the store
 * @param isEager prepares after every flush, however little there is to gain, so that a small fleet can be tested
 */
public record PreparationPolicy(
        Duration retention, double cores, int threads, int pageBytes, long shardBytes, boolean isEager) {
    private static final long MIB = 1 << 20;
    private static final long GIB = 1 << 30;

    /** The checkpoints reach back no further than a snapshot of this size. */
    static final long MAX_SURVIVING_BYTES = 3 * GIB;

    /** A smaller store is scanned on demand in a few CPU-seconds. */
    private static final long LEAST_STORE_BYTES = GIB;

    /** Fewer rows than this cross even a slow link in well under a minute, write by write. */
    private static final long LEAST_BACKLOG_BYTES = 2 * GIB;

    private static final long SPARE_DISK_BYTES = DiskShare.PREPARED_SNAPSHOTS.keepFreeBytes();

    /** A cycle of steps rereads the whole store, so a step stands for a share of the store's size in new rows. */
    private static final int STEPS_PER_STORE = 56;

    private static final double MOST_SURVIVING_TO_START = 0.7;
    private static final double MOST_SURVIVING_TO_GO_ON = 0.85;

    public static PreparationPolicy ofDepot(Duration retention) {
        long shardBytes = Math.clamp(HeapShare.PREPARING.bytes(), 2 * MIB, 96 * MIB);
        // Eagerness lets a test of a few records reach prepared snapshots, and no gain in speed was measured. It is off
        // because it ignores the free disk, and a store under 1 GB is scanned on demand in a few CPU-seconds. Turn it
        // on
        // only in tests. See journal/prepared-snapshots.md.
        return new PreparationPolicy(
                retention, 0.4, 1, 4 << 20, shardBytes, Boolean.getBoolean("tideline.prepareEagerly"));
    }

    /** The same pages, as soon as some threads can make them. */
    public PreparationPolicy unpaced(int threads) {
        return new PreparationPolicy(retention, threads, threads, pageBytes, shardBytes, isEager);
    }

    /** A sample costs as much as a hundredth of a step that makes pages, and is nearly all that any other costs. */
    int stepsPerSample() {
        return isEager ? 1 : ShardRescan.STEPS_PER_CYCLE;
    }

    /** With a six-hour log, enough for a nine-hour gap and some slack. */
    long reachMillis() {
        return retention.toMillis() * 7 / 4;
    }

    /** The delta that follows a snapshot must be short, and well within the log. */
    boolean isStepDue(long newBytes, long elapsedMillis, long storeBytes) {
        return isEager
                || newBytes >= Math.clamp(storeBytes / STEPS_PER_STORE, 16 * MIB, GIB / 2)
                || elapsedMillis >= retention.toMillis() / 8;
    }

    /** Whether any train could need a snapshot that would be dear to make on demand. */
    boolean couldMatter(BandCheckpoints checkpoints, long storeBytes) {
        long spanMillis =
                checkpoints.newest().wallMillis() - checkpoints.oldest().wallMillis();
        return isEager
                || (storeBytes >= LEAST_STORE_BYTES
                        && (checkpoints.appliedBytes() >= LEAST_BACKLOG_BYTES || spanMillis >= retention.toMillis()));
    }

    /** @param surviving of the writes that the checkpoints span */
    boolean isEnoughOverwritten(BandCheckpoints checkpoints, Estimate surviving, boolean hasStarted) {
        double most = hasStarted ? MOST_SURVIVING_TO_GO_ON : MOST_SURVIVING_TO_START;
        return isEager || surviving.rowBytes() <= most * checkpoints.appliedBytes();
    }

    boolean hasRoomToStart(long freeBytes, Estimate surviving) {
        return isEager || freeBytes >= 3 * (surviving.packedBytes() + SPARE_DISK_BYTES);
    }

    /** @param heldBytes with replaced entries, the copies of flushes, and old files that slow trains keep open */
    boolean isWithinShare(long heldBytes, long diskBytes) {
        return heldBytes <= DiskShare.PREPARED_SNAPSHOTS.bytesOf(diskBytes);
    }

    boolean hasRoomToGoOn(long freeBytes) {
        return isEager || freeBytes >= SPARE_DISK_BYTES;
    }
}
