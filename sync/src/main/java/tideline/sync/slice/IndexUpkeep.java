package tideline.sync.slice;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.LongSupplier;
import tideline.base.budget.DiskShare;
import tideline.log.Log;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.model.SyncTuning;

/**
 * Keeps the {@link RangeIndex} in step with the log, one job at a time, on a depot that has scoped trains. It indexes only
 * what is logged from then on, since a backfill would start just when a storm needs the cores. On the loop.
 */
final class IndexUpkeep {
    /** So long after its last scoped stream, a depot still expects such trains. They may all be away together. */
    private static final long EXPECTED_MILLIS = 24 * 3_600_000;

    private static final long LOOK_AT_DISK_MILLIS = 5_000;

    private final Environment env;
    private final Log log;
    private final RangeIndex index;

    /** The files that an earlier process left, until they have been looked at. They show that it had scoped trains. */
    private List<String> inherited;

    private int streams;
    private long expectedUntilMillis = Long.MIN_VALUE;

    /** Where the next stretch starts. */
    private long next;

    private long mostBytes = Long.MAX_VALUE;
    private long lookedMillis = Long.MIN_VALUE;
    private boolean needsRoom;
    private boolean isWorking;

    IndexUpkeep(Environment env, RangeIndex index) {
        this.env = env;
        this.index = index;
        log = env.log();
        next = log.repackedThrough();
        inherited = listFiles();
        if (env.isDepot() && !inherited.isEmpty()) {
            expectedUntilMillis = env.nowMillis() + EXPECTED_MILLIS;
        }
    }

    void countStreams(int change) {
        streams += change;
        expectedUntilMillis = env.nowMillis() + EXPECTED_MILLIS;
    }

    void onTimer(boolean needsRoomNow) {
        needsRoom = needsRoomNow;
        advance();
    }

    private void advance() {
        boolean isWanted = !needsRoom && (streams > 0 || env.nowMillis() < expectedUntilMillis);
        if (isWorking) {
            return;
        }
        if (!inherited.isEmpty()) {
            List<String> names = inherited;
            inherited = List.of();
            work(() -> {
                index.adopt(names);
                return index.end() < 0 ? log.repackedThrough() : index.end();
            });
        } else if (index.trim(isWanted ? mostBytes : 0, this::isStale)) {
            long unchanged = next;
            work(() -> {
                index.deleteDropped();
                return unchanged;
            });
        } else if (!isWanted) {
            next = log.repackedThrough();
        } else {
            extend();
        }
    }

    private void extend() {
        // What came in a long catch-up is passed over, apart from its end.
        if (mostBytes <= 0
                || isStale(next)
                || log.repackedThrough() - next > env.tuning().longGap().writes()) {
            next = log.repackedThrough();
        }
        long position = next;
        if (index.isDueAt(position)) {
            work(() -> index.addAt(position));
        } else if (env.nowMillis() - LOOK_AT_DISK_MILLIS >= lookedMillis && (index.end() >= 0 || mostBytes <= 0)) {
            work(() -> position);
        }
    }

    /** @param job returns where the next stretch starts */
    private void work(LongSupplier job) {
        record Done(long next, long usableBytes) {}
        isWorking = true;
        env.offloadOptional(
                Lane.BULK,
                "indexing the log by key",
                () -> new Done(job.getAsLong(), env.storage().disk().usableBytes()),
                done -> {
                    isWorking = false;
                    lookedMillis = env.nowMillis();
                    next = done.map(Done::next).orElse(log.repackedThrough());
                    if (done.isPresent()) {
                        mostBytes = allowance(done.get().usableBytes());
                        advance();
                    }
                });
    }

    private long allowance(long usableBytes) {
        long roomBytes = index.sizeBytes() + Math.min(usableBytes, Long.MAX_VALUE / 2);
        return Math.min(DiskShare.RANGE_INDEX.bytesOf(roomBytes), roomBytes - DiskShare.RANGE_INDEX.keepFreeBytes());
    }

    /** A train that lacks such a write is sent a snapshot, unless it has asked for every write. */
    private boolean isStale(long position) {
        SyncTuning.LongGap gap = env.tuning().longGap();
        return position < log.extent().start()
                || (log.extent().end() - position > gap.writes()
                        && env.steadyWallMillis() - log.arrivalMillisAt(position) > gap.millis());
    }

    private List<String> listFiles() {
        try {
            return env.storage().rangeIndex().list();
        } catch (UncheckedIOException _) {
            return List.of();
        }
    }
}
