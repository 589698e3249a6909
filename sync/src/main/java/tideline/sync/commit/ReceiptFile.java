package tideline.sync.commit;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.base.disk.Disk;
import tideline.base.disk.FramedFile;
import tideline.clock.Tag;

/**
 * The tags that the latest requests with a key were given, so that a copy which comes after a crash is not saved again.
 *
 * <p>A receipt is durable before its writes are logged. So it only counts if its tags are held: a crash ends the clock,
 * and a commit that fails without one has its receipts cut off before its ticks are used again. On the commit lane.
 *
 * <pre>frame, for each commit: list of (key | clock (8) | list of steps from tick to tick)</pre>
 */
public final class ReceiptFile {
    private static final String NEWER = "receipts";
    private static final String OLDER = "receipts-older";

    /** Over 10,000 requests. */
    private static final int FULL_BYTES = 704 << 10;

    private static final int MOST_FRAME_BYTES = 8 << 20;
    private static final long UNREAD = -1;

    /** @param tags of one clock, in order, and at least one */
    public record Receipt(String key, List<Tag> tags) {
        private void writeTo(ByteWriter out) {
            out.string(key).fixedLong(tags.getFirst().clock()).varLong(tags.size());
            for (int i = 0; i < tags.size(); i++) {
                out.varLong(tags.get(i).tick() - (i == 0 ? 0 : tags.get(i - 1).tick()));
            }
        }

        private static Receipt readFrom(ByteReader in) {
            String key = in.string();
            long clock = in.fixedLong();
            List<Tag> tags = new ArrayList<>();
            for (long left = in.varLong(), tick = 0; left > 0; left--) {
                tick += in.varLong();
                tags.add(new Tag(clock, tick));
            }
            return new Receipt(key, tags);
        }
    }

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

    /** Before each commit that has local writes, whether or not it has receipts. */
    void write(List<Receipt> receipts) {
        if (receipts.isEmpty() && !hasUnkept) {
            return;
        }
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

    /** The writes of the receipts that were last written have been logged. */
    void keep() {
        keptEnd = hasUnkept ? writtenEnd : keptEnd;
        hasUnkept = false;
    }

    /** Returns where the sound frames end. */
    private static long read(Disk disk, String name, Consumer<Receipt> each) {
        long end = 0;
        if (disk.openToRead(name) instanceof Disk.File opened) {
            try (FramedFile file = new FramedFile(opened)) {
                while (end < opened.size()) {
                    byte[] frame = file.read(end, MOST_FRAME_BYTES);
                    new ByteReader(frame).list(Receipt::readFrom).forEach(each);
                    end = FramedFile.offsetAfter(end, frame);
                }
            } catch (MalformedException _) {
                // A torn end was never logged. Damage costs only the knowing of a copy.
            }
        }
        return end;
    }
}
