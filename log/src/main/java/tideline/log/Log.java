package tideline.log;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.base.disk.Disk;
import tideline.base.disk.DiskFullException;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.record.block.Block;

/**
 * The writes that this replica holds, each once, in the order of their arrival. A <em>position</em> is the number of
 * writes logged here before that point, so it survives repacking and restarts.
 *
 * <p>It has no threads and no clock. One thread at a time may {@link #append}, {@link #saveLineage}, {@link #raise}
 * and {@link #maintain}; another may {@link #repack}; and any may call the rest. A {@link DiskFullException} means that
 * nothing was logged. After any other failure of the disk, the log takes no more writes until it is reopened.
 */
public final class Log implements AutoCloseable {
    private final Disk disk;
    private final Lineage lineage;
    private final LogLimits limits;
    private final SegmentAppender appender;
    private final SegmentCatalog catalog;
    private final SealedFiles sealedFiles;
    private final DamagedSegments damaged;
    private final BlockCache shared;
    private final boolean wasRestored;
    private final AtomicLong sealBefore = new AtomicLong();

    /** Whoever must record an append before any reader of the log can see it. */
    public interface Companion {
        /**
         * Is told what the newest map will be, and may still refuse for lack of room.
         *
         * @return what to run once the blocks are durable. That must not refuse.
         */
        Runnable prepare(ClockMap newest);
    }

    private Log(Disk disk, Lineage lineage, LogLimits limits) {
        this.disk = disk;
        this.lineage = lineage;
        this.limits = limits;
        var recovery = new LogRecovery(disk, lineage);
        this.appender = recovery.recover(limits);
        this.wasRestored = recovery.hasRestored();
        this.catalog = appender.catalog();
        this.sealedFiles = new SealedFiles(disk, catalog);
        this.damaged = new DamagedSegments(disk, lineage, catalog);
        this.shared = new BlockCache(limits.segmentBytes());
    }

    /**
     * Fills the lineage, cuts off a torn tail, and makes the rest durable. An existing log opens on a full disk.
     *
     * @throws LogDamagedException if something that had been fsynced is unreadable
     * @throws ReadRefusedException if the disk would not give some of it, which is then as it was
     * @throws UnknownFormatException if a later release wrote it
     */
    public static Log open(Disk disk, Lineage lineage, LogLimits limits) {
        return new Log(disk, lineage, limits);
    }

    public LogLimits limits() {
        return limits;
    }

    /** Whether opening it put a last sector back from its copy. */
    public boolean wasRestored() {
        return wasRestored;
    }

    /** Whether a log has been begun in this folder. */
    public static boolean exists(Disk disk) {
        List<String> files = disk.list();
        return files.contains(OpenSpans.NAME) || !SegmentName.among(files).isEmpty();
    }

    /** Whether it lacks the rows of some writes that its maps count, as a scoped train's does. */
    public boolean hasHadSparseBlocks() {
        return !catalog.index().open().sparse().isEmpty();
    }

    /**
     * The time from which a new process counts on: that of the last arrival, if there is one. The log so ages only while
     * it is open, and a wall clock that is wrong at some start does not make it look old.
     */
    public long resumeMillis(long wallMillis) {
        SegmentIndex index = catalog.index();
        long end = index.open().end();
        return index.first().start() == end
                ? wallMillis
                : index.holding(end - 1).arrivalTimes().lastMillis();
    }

    /** Never waits. */
    public LogExtent extent() {
        return catalog.index().extent();
    }

    /** Whether whoever holds this can be brought up to date from the log. */
    public boolean canServe(CausalContext held) {
        return held.covers(extent().oldest()) && unservable().allMatch(held::covers);
    }

    /**
     * As {@link #extent}, with an oldest map that also has the writes which cannot be read now, and so may go back. It has all
     * that sparse blocks cover as well, since they lack most of their writes.
     */
    public LogExtent servable() {
        LogExtent extent = extent();
        ClockMap oldest = unservable().reduce(extent.oldest(), (one, other) -> one.join(other, lineage));
        return new LogExtent(
                oldest,
                extent.newest(),
                extent.start(),
                extent.end(),
                extent.raisedAt(),
                extent.sizeBytes(),
                extent.oldestArrivalMillis());
    }

    /**
     * Logs all of the blocks or none, durably, and adds the clocks that they open to the lineage.
     *
     * @throws IllegalArgumentException if they would leave a hole or repeat a write
     */
    public void append(List<Block> blocks, long wallMillis) {
        append(blocks, wallMillis, _ -> () -> {});
    }

    public void append(List<Block> blocks, long wallMillis, Companion companion) {
        if (!blocks.isEmpty()) {
            appender.append(blocks, wallMillis, companion);
        }
    }

    /** Makes all of the lineage durable, as it must be before the store installs a snapshot. */
    public void saveLineage() {
        appender.saveLineage();
    }

    /** Joins a snapshot's map into the newest and the oldest map, at once and durably. Earlier blocks stay readable. */
    public void raise(ClockMap installed) {
        appender.seal(installed);
    }

    /**
     * Likewise, for writes that the store holds durably. On a full disk the maps rise in memory, and nothing is appended
     * until that has been saved. So after a crash the store still shows what to raise.
     */
    public void raiseEvenIfFull(ClockMap installed) {
        try {
            raise(installed);
        } catch (DiskFullException _) {
            appender.raiseUnsaved(installed);
        }
    }

    /** Deletes the files that {@link #truncate} dropped, and seals the open segment if it is old. About once a second. */
    public void maintain(long wallMillis) {
        sealedFiles.deleteDropped();
        appender.syncSpans();
        shared.age();
        catalog.change(index -> index.notAfter(wallMillis));
        Segment open = catalog.index().open();
        boolean old = wallMillis - open.arrivalTimes().firstMillis() >= limits.retentionMillis() / 10;
        if (!open.isEmpty() && (old || open.start() < sealBefore.get())) {
            try {
                appender.seal(ClockMap.EMPTY);
            } catch (DiskFullException _) {
                // It stays open until there is room for the next segment's head.
            }
        }
    }

    /**
     * Gives one more sealed segment its turn to be rewritten with large blocks. False if none was waiting.
     *
     * @param largeWrites a block of so many writes is left as it is
     */
    public boolean repack(int largeWrites) {
        return sealedFiles.repackNext(new SegmentRepacker(largeWrites));
    }

    /** The position before which every segment has had its turn to be {@linkplain #repack repacked}. Never waits. */
    public long repackedThrough() {
        return sealedFiles.repackedThrough();
    }

    /** A position at or before the first write that {@code held} lacks. Does no IO. */
    public long find(CausalContext held) {
        return catalog.index().find(held);
    }

    /** The nearest at or before a position, or the log's start if that is later. Does no IO. */
    public Checkpoint checkpointBefore(long position) {
        SegmentHead head = catalog.index().holding(position).head();
        return new Checkpoint(head.start(), head.checkpoint());
    }

    /** The write at a position was logged no later than this, to within a segment. Does no IO. */
    public long arrivalMillisAt(long position) {
        return catalog.index().holding(position).arrivalTimes().lastMillis();
    }

    /** Roughly, since it counts whole segments. The newest writes may be far larger than the log's mean. Does no IO. */
    public double bytesPerWriteFrom(long position) {
        return catalog.index().bytesPerWriteFrom(position);
    }

    /** Whether a full disk would have it drop a segment, or it has yet to delete one that it dropped. Does no IO. */
    public boolean hasSpareSegments(Predicate<ClockMap> mayEverDrop) {
        List<Segment> sealed = catalog.index().sealed();
        return sealedFiles.hasDropped()
                || (!sealed.isEmpty() && mayEverDrop.test(sealed.getFirst().after()));
    }

    /** Drops sealed segments from the front, which moves the oldest map and the start together. Does no IO. */
    public void truncate(long wallMillis, Retention keep) {
        catalog.change(index -> index.withoutFirst(countDroppable(index, wallMillis, keep), lineage));
    }

    /**
     * The blocks, as they are stored, that end after {@code position}, start before {@code limit}, and hold something
     * that {@code held} lacks. It stops after about {@code maxBytes}, and always gets further unless it is at the end.
     */
    public LogRead read(long position, long limit, CausalContext held, int maxBytes) {
        SegmentIndex index = catalog.index();
        return position < index.first().start()
                ? new LogRead.Gone()
                : new LogScan(position, Math.min(limit, index.open().end()), held, maxBytes)
                        .run(disk, catalog, appender.recent(), shared, damaged);
    }

    /**
     * As {@link #read}, for a peer, which adds what it is given to {@code held}, and does not count on positions. It is
     * led round damage that {@link #repair} has given up on, if it holds what is missing there. It is never given a sparse
     * block: one that it lacks is {@link LogRead.Gone}.
     */
    public LogRead readAroundDamage(long position, long limit, CausalContext held, int maxBytes) {
        LogRead read = read(position, limit, held, maxBytes);
        if (read instanceof LogRead.Damaged(long through)) {
            Segment segment = catalog.index().holding(through - 1);
            read = damaged.has(segment) ? damaged.readAround(segment, position, held, maxBytes) : read;
        }
        return read instanceof LogRead.Found(var blocks, long _)
                        && blocks.stream().anyMatch(Block::isSparse)
                ? new LogRead.Gone()
                : read;
    }

    /**
     * Corrects the segment that a read found damaged, if single bytes are all that is wrong, or the disk now answers.
     * Otherwise it notes what cannot be served, and deletes nothing. On the repacking thread.
     */
    public boolean repair(LogRead.Damaged damage) {
        Segment segment = catalog.index().holding(damage.through() - 1);
        return judge(segment, sealedFiles.repair(segment));
    }

    /**
     * Reads the next sealed segment from the disk, and repairs it if it can. Null if there is none. On the repacking
     * thread.
     *
     * @param segment the number of the last that was checked, or 0
     */
    public @Nullable SegmentCheck checkSegmentAfter(long segment) {
        SegmentIndex index = catalog.index();
        long next = Math.max(0, segment + 1 - index.first().number());
        return next < index.sealed().size() ? check(index.sealed().get((int) next)) : null;
    }

    /** Reads every segment, the open one too, and repairs what it can. True if all are whole. On the repacking thread. */
    public boolean checkAll() {
        SegmentIndex index = catalog.index();
        index.sealed().forEach(this::check);
        judge(index.open(), sealedFiles.repair(index.open()));
        return damaged.missing().isEmpty();
    }

    /** The position from which nothing is known to be damaged. */
    public long soundFrom() {
        return Math.max(extent().start(), damaged.end());
    }

    public boolean hasRefusedReads() {
        return !damaged.refused().isEmpty();
    }

    /** Asks the disk again for what it has refused. On the repacking thread. */
    public void readRefusedAgain() {
        for (long number : damaged.refused()) {
            if (catalog.index().numbered(number) instanceof Segment segment) {
                judge(segment, sealedFiles.repair(segment));
            }
        }
    }

    /** Reads the lineage's file. Damage there would otherwise be met at the next start, and cost the log and the store. */
    public boolean isLineageSound() {
        return appender.isLineageSound();
    }

    /** Replaces the lineage's file with what is in memory. False if there is no room. On the appending thread. */
    public boolean rewriteLineage() {
        try {
            appender.rewriteLineage();
            return true;
        } catch (DiskFullException _) {
            return false;
        }
    }

    @Override
    public void close() {
        appender.close();
    }

    /** The writes above the oldest map that no peer can be sent. */
    private Stream<ClockMap> unservable() {
        ClockMap sparse = catalog.index().open().sparse();
        return Stream.concat(damaged.missing().stream(), sparse.isEmpty() ? Stream.empty() : Stream.of(sparse));
    }

    private SegmentCheck check(Segment segment) {
        boolean wasDamaged = damaged.has(segment);
        SegmentCheck.Condition condition = sealedFiles.check(segment);
        boolean isSound = judge(segment, condition != SegmentCheck.Condition.DAMAGED);
        return new SegmentCheck(
                segment.number(), segment.end(), segment.sizeBytes(), condition, wasDamaged && !isSound);
    }

    private boolean judge(Segment segment, boolean isSound) {
        if (isSound) {
            damaged.lift(segment);
        } else {
            damaged.note(segment);
            // A start reads all of the open segment, and only the head of a sealed one.
            sealBefore.accumulateAndGet(segment.end(), Math::max);
        }
        return isSound;
    }

    private int countDroppable(SegmentIndex index, long wallMillis, Retention keep) {
        long sizeBytes = index.sizeBytes();
        long indexBytes = index.sealed().stream().mapToLong(Segment::heapBytes).sum();
        int count = 0;
        for (Segment segment : index.sealed()) {
            // A full disk takes the log a piece at a time, since the first piece is usually enough.
            boolean needsRoom = sizeBytes - keep.overrun().bytesFor(segment.end()) > limits.maxBytes()
                    || indexBytes > limits.maxIndexBytes()
                    || (keep.diskIsFull() && count < SealedFiles.MOST_DELETED_AT_ONCE);
            boolean expired = wallMillis - segment.arrivalTimes().lastMillis() >= limits.retentionMillis()
                    && segment.end() <= keep.leasedFrom()
                    && keep.mayDropByAge().test(segment.after());
            if (!(needsRoom || expired) || !keep.mayEverDrop().test(segment.after())) {
                break;
            }
            sizeBytes -= segment.sizeBytes();
            indexBytes -= segment.heapBytes();
            count++;
        }
        return count;
    }
}
