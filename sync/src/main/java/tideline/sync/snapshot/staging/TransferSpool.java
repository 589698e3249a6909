package tideline.sync.snapshot.staging;

import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.Checksums;
import tideline.base.bytes.MalformedException;
import tideline.base.disk.Disk;
import tideline.sync.wire.Message;

/**
 * The file of a transfer's entries, each {@code length:4 CRC-32C:4 bytes}. Any prefix of it is a transfer that was
 * interrupted sooner, so nothing waits for it to be synced, and a torn or damaged entry just ends it.
 *
 * <p>Blocks on the disk. One thread may append while another reads what was appended before.
 */
final class TransferSpool {
    static final String FILE = "incoming-snapshot";

    private static final int HEADER_BYTES = 2 * Integer.BYTES;

    /** Left to itself, the kernel writes out gigabytes at once, and the log's next fsync waits behind them. */
    private static final long SYNC_EVERY_BYTES = 8 << 20;

    /** @param next the offset of the entry after it */
    record Found(SpoolEntry entry, long next) {}

    private final Disk disk;
    private Disk.@Nullable File file;
    private long end;
    private long syncedEnd;

    TransferSpool(Disk disk) {
        this.disk = disk;
    }

    void append(List<SpoolEntry> entries) {
        Disk.File open = open();
        for (SpoolEntry entry : entries) {
            ByteWriter body = new ByteWriter();
            entry.writeTo(body);
            ByteWriter header = new ByteWriter().fixedInt(body.size());
            open.write(
                    end,
                    header.fixedInt(Checksums.of(body.buffer(), 0, body.size())).toBytes());
            open.write(end + HEADER_BYTES, body.toBytes());
            end += HEADER_BYTES + body.size();
        }
        if (end - syncedEnd >= SYNC_EVERY_BYTES) {
            open.sync();
            syncedEnd = end;
        }
    }

    /** @throws MalformedException if there is no sound entry there */
    Found read(long offset) {
        Disk.File open = Objects.requireNonNull(file);
        ByteReader header = new ByteReader(open.read(offset, HEADER_BYTES));
        int length = header.fixedInt();
        MalformedException.unless(length > 0 && length <= Message.MAX_FRAME_BYTES, "the spool is damaged");
        byte[] body = open.read(offset + HEADER_BYTES, length);
        MalformedException.unless(header.fixedInt() == Checksums.of(body, 0, body.length), "the spool is damaged");
        return new Found(SpoolEntry.readFrom(new ByteReader(body)), offset + HEADER_BYTES + length);
    }

    /** Cuts it after so many entries, or sooner if there are fewer that are sound, and shows each one that is kept. */
    void keepFirst(long count, Consumer<SpoolEntry> kept) {
        end = 0;
        Disk.File open = open();
        for (long left = count; left > 0 && tryRead(end) instanceof Found found; left--) {
            kept.accept(found.entry());
            end = found.next();
        }
        open.truncate(end);
        // Or a power cut could bring the entries that were cut off back behind new ones.
        open.sync();
        syncedEnd = end;
    }

    void delete() {
        if (file != null) {
            file.close();
            file = null;
        }
        disk.delete(FILE);
        end = 0;
        syncedEnd = 0;
    }

    private @Nullable Found tryRead(long offset) {
        try {
            return read(offset);
        } catch (MalformedException _) {
            return null;
        }
    }

    private Disk.File open() {
        if (file == null) {
            file = disk.open(FILE);
        }
        return file;
    }
}
