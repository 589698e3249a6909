package tideline.log;

import java.io.UncheckedIOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tideline.base.disk.Disk;
import tideline.base.disk.DiskFullException;

/**
 * Keeps a second copy of the last sector of a {@link CommitFile}. The next commit writes that sector again, and a power
 * cut may then destroy all of it, with the confirmed commits that it held. For one thread at a time.
 *
 * <p>The file has two slots of two sectors each, and each slot one {@link CopiedBytes}. Commits take them in turns, so
 * a commit and its copy can be synced at the same time: the other slot has all that the two of them endanger.
 */
final class SectorCopy implements AutoCloseable {
    private static final int SLOTS = 2;

    private final Disk disk;
    private final String name;
    private final int sectorBytes;
    private Disk.@Nullable File file;
    private int nextSlot;
    private boolean hasBegun;

    /** The last sector as far as it is committed. It is kept here, since a commit must not fail for a read. */
    private CopiedBytes last = new CopiedBytes("", 0, new byte[0]);

    private SectorCopy(Disk disk, String name, int sectorBytes) {
        this.disk = disk;
        this.name = name;
        this.sectorBytes = sectorBytes;
    }

    static SectorCopy ofSegments(Disk disk) {
        return new SectorCopy(disk, CopiedBytes.OF_SEGMENTS, disk.sectorBytes());
    }

    static SectorCopy ofLineage(Disk disk) {
        return new SectorCopy(disk, CopiedBytes.OF_LINEAGE, disk.sectorBytes());
    }

    /** Copies nothing, for a file that is a draft or a second copy itself. */
    static SectorCopy none(Disk disk) {
        return new SectorCopy(disk, "", disk.sectorBytes());
    }

    /** Turns to a file that has just been given this head. */
    void follow(String original, byte[] head) {
        last = new CopiedBytes(original, 0, new byte[0]).lastSectorAfter(head, head.length, sectorBytes);
        hasBegun = false;
    }

    /** Turns to a file that is being recovered. */
    void follow(String original, Disk.File contents, long end) {
        last = read(original, contents, end, end);
        hasBegun = false;
    }

    /** Turns to a draft that has been given this name. */
    void follow(String original, SectorCopy ofDraft) {
        last = new CopiedBytes(original, ofDraft.last.offset(), ofDraft.last.bytes());
        hasBegun = false;
    }

    /**
     * Before each change to the file. The first time it drops all other copies, so no file that had one may have unsynced changes. Durable on return.
     *
     * @throws DiskFullException if there is no room for the slots
     */
    void begin() {
        if (isNeeded() && !hasBegun) {
            try {
                fillSlots();
            } catch (UncheckedIOException _) {
                // A bad sector here must not prevent every start.
                close();
                disk.delete(name);
                fillSlots();
            }
            hasBegun = true;
        }
    }

    /**
     * Syncs a commit that has been written, and copies what is then the last sector.
     *
     * @throws DiskFullException with nothing synced, and the earlier copy still good
     */
    void syncCommit(Disk.File contents, byte[] commit, int sizeBytes) {
        CopiedBytes grown = last.lastSectorAfter(commit, sizeBytes, sectorBytes);
        if (isNeeded()) {
            write(grown, nextSlot);
            contents.syncWith(open());
        } else {
            contents.sync();
        }
        last = grown;
        nextSlot = (nextSlot + 1) % SLOTS;
    }

    /** Copies a stretch that is about to be written again, if there is room. It lies after the slots until {@link #begin}. */
    void keep(String original, Disk.File contents, long from, long end) {
        if (isNeeded()) {
            CopiedBytes stretch = read(original, contents, from, end);
            try {
                write(stretch, SLOTS);
                open().sync();
            } catch (DiskFullException | UncheckedIOException _) {
                // A start must do without. It is rare for the power to go at just this moment as well.
            }
        }
    }

    @Override
    public void close() {
        if (file != null) {
            file.close();
            file = null;
        }
    }

    private boolean isNeeded() {
        return sectorBytes > 1 && !name.isEmpty();
    }

    private CopiedBytes read(String original, Disk.File contents, long from, long end) {
        long offset = from - from % sectorBytes;
        return new CopiedBytes(
                original, offset, offset == end ? new byte[0] : contents.read(offset, (int) (end - offset)));
    }

    /** To their full size, so that no later copy needs room, or changes the file's size. */
    private void fillSlots() {
        for (int slot = 0; slot < SLOTS; slot++) {
            open().write(offsetOf(slot), Arrays.copyOf(last.framedAt(offsetOf(slot)), 2 * sectorBytes));
        }
        open().truncate(offsetOf(SLOTS));
        open().sync();
    }

    /** Whole sectors, which a disk takes without reading them first. */
    private void write(CopiedBytes copied, int slot) {
        byte[] frame = copied.framedAt(offsetOf(slot));
        open().write(offsetOf(slot), Arrays.copyOf(frame, Math.ceilDiv(frame.length, sectorBytes) * sectorBytes));
    }

    private long offsetOf(int slot) {
        return 2L * slot * sectorBytes;
    }

    private Disk.File open() {
        if (file == null) {
            file = disk.open(name);
            disk.syncFolder();
        }
        return file;
    }
}
