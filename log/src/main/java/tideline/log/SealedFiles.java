package tideline.log;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.base.disk.Disk;
import tideline.base.disk.DiskFullException;
import tideline.base.disk.ReadRefusedException;
import tideline.log.SegmentCheck.Condition;
import tideline.record.block.Block;
import tideline.record.block.Blocks;

/** Repacks, repairs and deletes the files of segments. One thread may repack and repair while another deletes. */
final class SealedFiles {
    /** Deleting holds up appends, so a long run of dropped segments goes a few at a time. */
    static final int MOST_DELETED_AT_ONCE = 32;

    private final Disk disk;
    private final SegmentCatalog catalog;
    private volatile long nextToDelete;
    private long nextToRepack;
    private volatile long repackedThrough;

    SealedFiles(Disk disk, SegmentCatalog catalog) {
        this.disk = disk;
        this.catalog = catalog;
        this.nextToDelete = catalog.index().first().number();
        // Finding out whether older segments need it would mean reading the whole log at every start.
        this.nextToRepack = catalog.index().open().number();
        this.repackedThrough = catalog.index().open().start();
    }

    long repackedThrough() {
        return repackedThrough;
    }

    synchronized void deleteDropped() {
        long firstKept = Math.min(catalog.index().first().number(), nextToDelete + MOST_DELETED_AT_ONCE);
        for (long number = nextToDelete; number < firstKept; number++) {
            disk.delete(SegmentName.raw(number).file());
            disk.delete(SegmentName.repacked(number).file());
            // One by one, or a crash could bring back an older segment without a newer one, which reads as damage.
            disk.syncFolder();
            nextToDelete = number + 1;
        }
    }

    boolean hasDropped() {
        return nextToDelete < catalog.index().first().number();
    }

    /** False if every sealed segment has had its turn. */
    boolean repackNext(SegmentRepacker repacker) {
        SegmentIndex index = catalog.index();
        nextToRepack = Math.max(nextToRepack, index.first().number());
        if (nextToRepack == index.open().number()) {
            return false;
        }
        Segment segment =
                index.sealed().get((int) (nextToRepack++ - index.first().number()));
        try {
            List<Block> blocks = blocksOf(segment);
            if (repacker.isWorthwhile(blocks)) {
                rewrite(segment, repacker.of(blocks));
            }
        } catch (DiskFullException | MalformedException | ReadRefusedException _) {
            // The segment serves as it is, and whoever reads a damaged part is told so.
        }
        repackedThrough = segment.end();
        return true;
    }

    /** True if the segment can now be read to its end. */
    boolean repair(Segment segment) {
        try {
            synchronized (this) {
                ByteRepair.repair(disk, segment.name().file(), segment.number(), segment.sizeBytes());
            }
            return Blocks.writeCount(blocksOf(segment)) >= segment.end() - segment.start();
        } catch (MalformedException | UncheckedIOException | DiskFullException _) {
            return false;
        }
    }

    Condition check(Segment segment) {
        try {
            if (isSound(segment) || !restoreHead(segment)) {
                return Condition.SOUND;
            }
        } catch (UncheckedIOException | DiskFullException _) {
            return Condition.DAMAGED;
        }
        return repair(segment) ? Condition.REPAIRED : Condition.DAMAGED;
    }

    private boolean isSound(Segment segment) {
        try (Disk.File file = disk.openToRead(segment.name().file())) {
            return file != null
                    && new LogFrameReader(file, segment.number(), 0).next() != null
                    && Blocks.writeCount(blocksOf(segment)) == segment.end() - segment.start();
        } catch (MalformedException _) {
            return false;
        }
    }

    /** The index has a copy of each head. False if the segment was not damaged but has been dropped. */
    private synchronized boolean restoreHead(Segment segment) {
        if (segment.number() < catalog.index().first().number()) {
            return false;
        }
        try (Disk.File file = disk.open(segment.name().file())) {
            file.write(
                    0,
                    CommitFile.headed(segment.number(), segment.head().toBytes())
                            .toBytes());
            file.sync();
            disk.syncFolder();
            return true;
        }
    }

    private List<Block> blocksOf(Segment segment) {
        List<Block> blocks = new ArrayList<>();
        try (Disk.File file = disk.openToRead(segment.name().file())) {
            if (file != null) {
                for (BlockCursor cursor = new BlockCursor(file, segment, segment.start()); cursor.hasNext(); ) {
                    blocks.add(cursor.next());
                }
            }
        }
        return blocks;
    }

    private void rewrite(Segment segment, List<Block> blocks) {
        ByteWriter out = CommitFile.headed(segment.number(), segment.head().toBytes());
        int headBytes = out.size();
        blocks.forEach(block -> new LogFrame(LogFrame.Kind.DATA, 0, block.bytes()).writeTo(out, segment.number(), 0));
        Segment repacked = segment.repacked(headBytes, out.size());
        String draft = repacked.name().file() + Disk.DRAFT;
        try {
            if (write(draft, out.toBytes())) {
                swapIn(draft, repacked);
            }
        } finally {
            disk.delete(draft);
        }
    }

    /** A draft that fails is in nobody's way. A failure to swap it in is another matter. */
    private boolean write(String draft, byte[] bytes) {
        try (Disk.File file = disk.open(draft)) {
            file.write(0, bytes);
            file.sync();
            return true;
        } catch (UncheckedIOException _) {
            return false;
        }
    }

    private synchronized void swapIn(String draft, Segment repacked) {
        if (repacked.number() >= nextToDelete) {
            disk.rename(draft, repacked.name().file());
            disk.syncFolder();
            catalog.change(index -> index.replacing(repacked));
            disk.delete(SegmentName.raw(repacked.number()).file());
        }
    }
}
