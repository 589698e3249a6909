package tideline.sync.commit;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Consumer;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.disk.Disk;
import tideline.base.disk.FramedFile;
import tideline.sync.host.DiskRoom;

/**
 * The tags that the latest requests with a key were given, so that a copy which comes after a crash is not saved again.
 *
 * <p>A receipt is durable before its writes are logged. So it only counts if its tags are held: a crash ends the clock,
 * and a commit that fails without one has its receipts cut off before its ticks are used again. On the commit lane.
 *
 * <pre>frame, for each commit: list of (key | clock (8) | list of runs of ticks)</pre>
 */
public final class ReceiptFile {
    private static final String NEWER = "receipts";
    private static final String OLDER = "receipts-older";

    /** Over 10,000 requests. */
    private static final int FULL_BYTES = 768 << 10;

    private static final long UNREAD = -1;

    private final Disk disk;

    /** Where the receipts end whose writes were logged. */
    private long keptEnd = UNREAD;

    private long writtenEnd;
    private boolean hasUnkept;
    private boolean isFolderSynced;

    ReceiptFile(Disk disk) {
        this.disk = disk;
    }

    /** Oldest first, as far as they can be read. Before any write is taken. */
    public static void read(Disk disk, Consumer<Receipt> each) {
        read(disk, OLDER, each);
        read(disk, NEWER, each);
    }

    /** For a log that takes the place of a damaged one, whose writes may well come back. */
    public static void copy(Disk from, Disk to) {
        for (String name : List.of(OLDER, NEWER)) {
            if (from.readIfAble(name) instanceof byte[] contents) {
                DiskRoom.suffices(() -> to.replace(name, contents));
            }
        }
    }

    /** Before each commit that has local writes, whether or not it has receipts. */
    void write(List<Receipt> receipts) {
        if (receipts.isEmpty() && !hasUnkept) {
            return;
        }
        try {
            append(receipts);
        } catch (UncheckedIOException _) {
            // A bad sector here must not stop the replica at every such write.
            disk.delete(NEWER);
            keptEnd = 0;
            append(receipts);
        }
    }

    /** The writes of the receipts that were last written have been logged. */
    void keep() {
        keptEnd = hasUnkept ? writtenEnd : keptEnd;
        hasUnkept = false;
    }

    private void append(List<Receipt> receipts) {
        if (keptEnd == UNREAD) {
            keptEnd = read(disk, NEWER, _ -> {});
        }
        if (keptEnd >= FULL_BYTES && !hasUnkept) {
            disk.rename(NEWER, OLDER);
            keptEnd = 0;
        }
        hasUnkept = true;
        try (FramedFile file = new FramedFile(disk.open(NEWER))) {
            file.resumeAt(keptEnd);
            if (!receipts.isEmpty()) {
                file.append(new ByteWriter().list(receipts, Receipt::writeTo).toBytes());
            }
            file.sync();
            writtenEnd = file.sizeBytes();
        }
        if (!isFolderSynced || keptEnd == 0) {
            disk.syncFolder();
            isFolderSynced = true;
        }
    }

    /** Returns where the last sound frame ends. Damage costs only the knowing of the copies whose frames it hit. */
    private static long read(Disk disk, String name, Consumer<Receipt> each) {
        long end = 0;
        if (disk.readIfAble(name) instanceof byte[] contents) {
            for (int at = 0; at < contents.length; at++) {
                if (FramedFile.frameAt(contents, at) instanceof byte[] frame) {
                    new ByteReader(frame).list(Receipt::readFrom).forEach(each);
                    end = FramedFile.offsetAfter(at, frame);
                    at = (int) end - 1;
                }
            }
        }
        return end;
    }
}
