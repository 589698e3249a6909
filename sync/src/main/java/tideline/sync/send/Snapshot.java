package tideline.sync.send;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import tideline.clock.ClockMap;
import tideline.clock.Coverage;
import tideline.log.Disk;
import tideline.record.DiskFullException;
import tideline.store.SnapshotChunk;
import tideline.store.SnapshotReader;
import tideline.sync.host.Lane;
import tideline.sync.local.Context;

/**
 * One snapshot, spooled to a file so that it is made once for any number of trains, and can be resumed. Chunks can be
 * sent while later ones are being made. The file does not outlive the process.
 */
final class Snapshot {
    static final String FILE_PREFIX = "snapshot-";

    /** Left to itself, the kernel writes out gigabytes at once, and the log's next fsync waits behind them. */
    private static final long SYNC_EVERY_BYTES = 32 << 20;

    private enum Phase {
        MAKING,
        COMPLETE,
        ABANDONED
    }

    private final Context context;
    private final long id;
    private final ClockMap base;
    private final ClockMap map;
    private final long writes;
    private final Disk.File file;

    /** Where each chunk starts, and where the last one ends. */
    private final List<Long> offsets = new ArrayList<>(List.of(0L));

    private Phase phase = Phase.MAKING;

    /** Senders, and work on the file. It is deleted only when there are none. */
    private int users;

    private long usedMillis;

    /** Takes over the reader and the file. */
    Snapshot(Context context, long id, ClockMap base, SnapshotReader reader, Disk.File file) {
        this.context = context;
        this.id = id;
        this.base = base;
        this.map = reader.map();
        this.writes = context.coverage(base).countMissing(map);
        this.file = file;
        retain();
        makeNext(reader);
    }

    static String fileName(long id) {
        return FILE_PREFIX + Long.toHexString(id);
    }

    long id() {
        return id;
    }

    ClockMap base() {
        return base;
    }

    ClockMap map() {
        return map;
    }

    /** The writes that it stands for are the only measure of its size before it is made. */
    boolean isWorthSharing(Coverage held) {
        return writes <= 2 * held.countMissing(map);
    }

    int chunks() {
        return offsets.size() - 1;
    }

    boolean isBeingMade() {
        return phase == Phase.MAKING;
    }

    boolean isComplete() {
        return phase == Phase.COMPLETE;
    }

    /** Whether the log still reaches back to it. If not, a receiver would only need another. */
    boolean isUseful() {
        return phase != Phase.ABANDONED && !context.isBelowCutoff(context.coverage(map));
    }

    boolean suits(Coverage held) {
        return held.covers(base) && isUseful();
    }

    void abandon() {
        phase = Phase.ABANDONED;
    }

    void retain() {
        users++;
    }

    void release() {
        users--;
        usedMillis = context.nowMillis();
    }

    boolean isIdleFor(long millis) {
        return users == 0 && context.nowMillis() - usedMillis >= millis;
    }

    void read(int chunk, Consumer<byte[]> then) {
        long offset = offsets.get(chunk);
        int length = Math.toIntExact(offsets.get(chunk + 1) - offset);
        retain();
        context.loop().offload(Lane.BULK, () -> file.read(offset, length), bytes -> {
            release();
            then.accept(bytes);
        });
    }

    void delete() {
        context.loop().offload(Lane.UPKEEP, this::deleteFile);
    }

    private void deleteFile() {
        file.close();
        context.storage().disk().delete(fileName(id));
    }

    private record Step(Phase phase, int chunkBytes) {}

    private void makeNext(SnapshotReader reader) {
        long offset = offsets.getLast();
        boolean wanted = phase == Phase.MAKING;
        context.loop().offload(Lane.BULK, () -> spool(reader, offset, wanted), step -> {
            if (step.phase() == Phase.MAKING) {
                offsets.add(offset + step.chunkBytes());
                makeNext(reader);
            } else {
                phase = phase == Phase.MAKING ? step.phase() : phase;
                release();
            }
            context.changed();
        });
    }

    private Step spool(SnapshotReader reader, long offset, boolean wanted) {
        Phase outcome = wanted ? Phase.COMPLETE : Phase.ABANDONED;
        try {
            if (wanted && reader.nextChunk() instanceof SnapshotChunk(var chunk, var _)) {
                file.write(offset, chunk);
                if (offset % SYNC_EVERY_BYTES + chunk.length >= SYNC_EVERY_BYTES) {
                    file.sync();
                }
                return new Step(Phase.MAKING, chunk.length);
            }
        } catch (DiskFullException _) {
            outcome = Phase.ABANDONED;
        }
        reader.close();
        return new Step(outcome, 0);
    }
}
