package tideline.sync.snapshot.staging;

import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.base.disk.Disk;
import tideline.base.disk.FramedFile;
import tideline.sync.host.Environment;
import tideline.sync.wire.Message;

/**
 * The file of a transfer's entries, one to a frame. Any prefix of it is a transfer that was
 * interrupted sooner, so nothing waits for it to be synced, and a torn or damaged entry just ends it.
 *
 * <p>Blocks on the disk. One thread may append while another reads what was appended before.
 */
final class TransferSpool {
    private static final String FILE = "incoming-snapshot";

    /** @param next the offset of the entry after it */
    record Found(SpoolEntry entry, long next) {}

    private final Disk disk;
    private final String name;
    private @Nullable FramedFile file;

    TransferSpool(Environment env) {
        disk = env.storage().disk();
        name = nameIn(env);
    }

    /**
     * Deletes what an old release left, and a transfer that began under another scope. The slices in that one, and the files
     * that the store has staged from it, may lack records of this scope.
     *
     * @return whether there is a spool left
     */
    static boolean deleteLeftovers(Environment env) {
        Disk disk = env.storage().disk();
        String own = nameIn(env);
        List<String> leftovers = disk.list().stream()
                .filter(name -> name.startsWith(FILE) ? !name.equals(own) : isOfOldRelease(name))
                .toList();
        if (!leftovers.isEmpty()) {
            leftovers.forEach(disk::delete);
            disk.syncFolder();
        }
        return disk.list().contains(own);
    }

    /** Release 0.3.0 set transfers aside under these names, and noted who had sent them. */
    private static boolean isOfOldRelease(String name) {
        return name.startsWith("incoming-parked") || name.equals("incoming-caller");
    }

    private static String nameIn(Environment env) {
        return env.isScoped() ? FILE + "-" + HexFormat.of().toHexDigits(env.scopeChecksum()) : FILE;
    }

    void append(List<SpoolEntry> entries) {
        FramedFile open = open();
        for (SpoolEntry entry : entries) {
            ByteWriter body = new ByteWriter();
            entry.writeTo(body);
            open.append(body.toBytes());
        }
        open.syncIfDue();
    }

    /** @throws MalformedException if there is no sound entry there */
    Found read(long offset) {
        byte[] frame = Objects.requireNonNull(file).read(offset, Message.MAX_FRAME_BYTES);
        return new Found(SpoolEntry.readFrom(new ByteReader(frame)), FramedFile.offsetAfter(offset, frame));
    }

    /** Cuts it after so many entries, or sooner if there are fewer that are sound, and shows each one that is kept. */
    void keepFirst(long count, Consumer<SpoolEntry> kept) {
        long end = 0;
        FramedFile open = open();
        for (long left = count; left > 0 && tryRead(end) instanceof Found found; left--) {
            kept.accept(found.entry());
            end = found.next();
        }
        open.cutAt(end);
    }

    void delete() {
        close();
        disk.delete(name);
    }

    private void close() {
        if (file != null) {
            file.close();
            file = null;
        }
    }

    private @Nullable Found tryRead(long offset) {
        try {
            return read(offset);
        } catch (MalformedException _) {
            return null;
        }
    }

    private FramedFile open() {
        if (file == null) {
            file = new FramedFile(disk.open(name));
        }
        return file;
    }
}
