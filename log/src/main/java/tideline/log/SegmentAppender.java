package tideline.log;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteWriter;
import tideline.base.disk.Disk;
import tideline.base.disk.DiskFullException;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.TickRanges;
import tideline.record.block.Block;

/** The growing end of the log: the open segment, its spans and the lineage file. For one thread at a time. */
final class SegmentAppender implements AutoCloseable {
    private final Disk disk;
    private final Lineage lineage;
    private final LogLimits limits;
    private final SegmentCatalog catalog;
    private final TailCache recent;
    private final OpenSpans spans;
    private final Copies copies;
    private volatile LineageFile lineageFile;
    private CommitFile openFile;
    private CausalContext logged;

    /** What the maps have been raised by, and the next segment's head must hold. */
    private ClockMap unsavedRaise = ClockMap.EMPTY;

    private @Nullable RuntimeException poison;

    record Copies(SectorCopy ofSegments, SectorCopy ofLineage) {}

    SegmentAppender(
            Disk disk,
            Lineage lineage,
            LogLimits limits,
            SegmentCatalog catalog,
            LineageFile lineageFile,
            CommitFile openFile,
            Copies copies) {
        this.copies = copies;
        this.disk = disk;
        this.lineage = lineage;
        this.limits = limits;
        this.catalog = catalog;
        this.lineageFile = lineageFile;
        this.recent = new TailCache(limits.segmentBytes());
        this.openFile = openFile;
        this.logged = new CausalContext(lineage, open().after());
        this.spans = new OpenSpans(disk);
        spans.begin(open());
    }

    SegmentCatalog catalog() {
        return catalog;
    }

    TailCache recent() {
        return recent;
    }

    void append(List<Block> blocks, long wallMillis, Log.Companion companion) {
        try {
            blocks.forEach(block -> admit(block.ranges()));
            guarded(() -> commit(blocks, wallMillis, companion));
        } catch (RuntimeException refused) {
            logged = new CausalContext(lineage, open().after());
            throw refused;
        }
    }

    void saveLineage() {
        guarded(lineageFile::save);
    }

    void syncSpans() {
        // The spans must name no write that the disk's log lacks.
        if (unsavedRaise.isEmpty()) {
            spans.sync(open());
        }
    }

    /** From any thread. */
    boolean isLineageSound() {
        return lineageFile.isSound(disk);
    }

    void rewriteLineage() {
        guarded(() -> {
            LineageFile damaged = lineageFile;
            lineageFile = LineageFile.create(disk, lineage, copies.ofLineage());
            damaged.close();
        });
    }

    /** Seals the open segment, and starts one whose checkpoint also holds {@code installed}. */
    void seal(ClockMap installed) {
        guarded(() -> startSegment(installed));
        logged.add(installed);
    }

    void raiseUnsaved(ClockMap installed) {
        unsavedRaise = unsavedRaise.join(installed, lineage);
        catalog.change(index -> index.raisedAtEnd(installed, lineage));
        logged.add(installed);
    }

    @Override
    public void close() {
        try (LineageFile _ = lineageFile;
                OpenSpans _ = spans;
                SectorCopy _ = copies.ofSegments();
                SectorCopy _ = copies.ofLineage();
                CommitFile last = openFile) {
            if (poison == null) {
                last.trim();
                syncSpans();
            }
        }
    }

    private void admit(TickRanges ranges) {
        ranges.openings().forEach(lineage::add);
        if (!logged.admits(ranges) || logged.overlap(ranges) > 0) {
            throw new IllegalArgumentException("%s does not follow on from the log".formatted(ranges));
        }
        logged.add(ranges);
    }

    private void commit(List<Block> blocks, long wallMillis, Log.Companion companion) {
        List<byte[]> data = blocks.stream().map(Block::bytes).toList();
        long moreBytes = data.stream().mapToLong(bytes -> bytes.length).sum();
        if (!unsavedRaise.isEmpty() || (!open().isEmpty() && openFile.end() + moreBytes > limits.segmentBytes())) {
            startSegment(ClockMap.EMPTY);
        }
        // The store may flush these writes, and is of no use without their clocks, so one bad block must not lose
        // those.
        lineageFile.save();
        Segment next = open().with(blocks, wallMillis);
        Runnable whenDurable = companion.prepare(next.after());
        long offset = openFile.end();
        openFile.commit(data, new ByteWriter().signedLong(wallMillis).toBytes());

        long position = open().end();
        for (Block block : blocks) {
            recent.add(position, block);
            position += block.writeCount();
        }
        Segment grown = next.sized(openFile.end());
        grown.offsets().note(grown.end(), openFile.end());
        spans.note(grown, offset, blocks);
        whenDurable.run();
        catalog.change(index -> index.withOpen(grown));
    }

    private void startSegment(ClockMap raise) {
        ClockMap installed = unsavedRaise.isEmpty() ? raise : unsavedRaise.join(raise, lineage);
        // Recovery reads no blocks of sealed segments, so the clocks that they open must be safe elsewhere first.
        lineageFile.save();
        openFile.finish();

        Segment last = open();
        ClockMap newest = installed.isEmpty() ? last.after() : last.after().join(installed, lineage);
        ClockMap sparse = last.sparse().join(ClockMap.EMPTY, lineage);
        SegmentHead head = new SegmentHead(last.end(), newest, installed, sparse, last.arrivalTimes());
        SegmentName name = SegmentName.raw(last.number() + 1);
        byte[] headed = CommitFile.headed(name.number(), head.toBytes()).toBytes();
        disk.replace(name.file(), headed);

        openFile.close();
        copies.ofSegments().follow(name.file(), headed);
        openFile =
                new CommitFile(disk.open(name.file()), name.file(), name.number(), headed.length, copies.ofSegments());
        catalog.change(index -> index.followedBy(Segment.empty(name, head, headed.length), lineage));
        unsavedRaise = ClockMap.EMPTY;
        spans.begin(open());
    }

    /** After a failed write or fsync nobody knows what the disk holds, and a later success would prove nothing. */
    private void guarded(Runnable change) {
        if (poison != null) {
            throw new IllegalStateException("the log has failed, and must be reopened", poison);
        }
        try {
            change.run();
        } catch (DiskFullException harmless) {
            throw harmless;
        } catch (RuntimeException failure) {
            poison = failure;
            throw failure;
        }
    }

    private Segment open() {
        return catalog.index().open();
    }
}
