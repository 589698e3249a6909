package tideline.store.rocks;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.Checksums;
import tideline.base.disk.Disk;
import tideline.base.disk.FileDisk;
import tideline.base.disk.FileTrees;
import tideline.base.disk.ReadRefusedException;
import tideline.store.api.StoreDamagedException;

/**
 * Looks over RocksDB's list of files before RocksDB does, which is too trusting in two ways and too strict in one.
 * Version 11.8 believes a record's type before its checksum, and spins for ever in {@code open} if a flipped bit has made
 * that one of the types for recycled files. It takes a flipped length for a torn tail, and deletes every table that the
 * later records name. And it takes a torn tail for damage, if the file's size was already saved.
 *
 * <p>A record is {@code checksum:4 length:2 type:1}, little-endian, and then its bytes. None crosses a block.
 */
final class ManifestCheck {
    private static final int BLOCK_BYTES = 32 << 10;
    private static final int HEADER_BYTES = 7;
    private static final int TYPE_AT = 6;
    private static final int WHOLE = 1;
    private static final int FIRST_PART = 2;
    private static final int LAST_ORDINARY_TYPE = 4;

    private ManifestCheck() {}

    /**
     * Returns whether there is a list.
     *
     * @throws StoreDamagedException unless every record is sound, but for a last that may be torn
     */
    static boolean check(Path folder) {
        return manifestIn(folder) instanceof Path manifest && soundBytes(read(manifest), manifest) > 0;
    }

    /**
     * As {@link #check}, and cuts off such a last record. It may have been whole and have rotted since, so the caller must
     * make sure that the tables which it named are not needed before RocksDB may delete them.
     *
     * @return whether there was one
     */
    static boolean cutTornTail(Path folder) {
        if (manifestIn(folder) instanceof Path manifest) {
            byte[] bytes = read(manifest);
            int end = soundBytes(bytes, manifest);
            if (end < bytes.length) {
                change(manifest, file -> file.truncate(end));
                return true;
            }
        }
        return false;
    }

    /**
     * Cuts off the last record, of a list that is sound.
     *
     * @return what puts it back
     */
    static Runnable cutLastRecord(Path folder) {
        Path manifest = Objects.requireNonNull(manifestIn(folder));
        byte[] bytes = read(manifest);
        int last = 0;
        for (int at = 0, size = recordAt(bytes, at); size > 0; size = recordAt(bytes, at)) {
            last = bytes[at + TYPE_AT] == WHOLE || bytes[at + TYPE_AT] == FIRST_PART ? at : last;
            at = after(at + size, bytes);
        }
        int end = last;
        change(manifest, file -> file.truncate(end));
        return () -> change(manifest, file -> file.write(end, Arrays.copyOfRange(bytes, end, bytes.length)));
    }

    private static void change(Path manifest, Consumer<Disk.File> change) {
        try (Disk.File file = new FileDisk(Objects.requireNonNull(manifest.getParent()))
                .open(manifest.getFileName().toString())) {
            change.accept(file);
            file.sync();
        }
    }

    /** Where the next record starts. The end of a block is left empty if no header fits there. */
    private static int after(int end, byte[] bytes) {
        int leftInBlock = BLOCK_BYTES - end % BLOCK_BYTES;
        return leftInBlock < HEADER_BYTES ? Math.min(bytes.length, end + leftInBlock) : end;
    }

    static @Nullable Path manifestIn(Path folder) {
        Path current = folder.resolve("CURRENT");
        if (Files.notExists(current)) {
            // RocksDB would begin a new store here, and delete them.
            if (FileTrees.children(folder).stream()
                    .anyMatch(file -> file.toString().endsWith(".sst"))) {
                throw new StoreDamagedException("the store is damaged: it has tables, and no CURRENT");
            }
            return null;
        }
        String name = new String(read(current), ISO_8859_1).strip();
        return name.matches("MANIFEST-[0-9]+") && !Files.notExists(folder.resolve(name)) ? folder.resolve(name) : null;
    }

    private static byte[] read(Path file) {
        try {
            return Objects.requireNonNull(new FileDisk(Objects.requireNonNull(file.getParent()))
                    .readAll(file.getFileName().toString()));
        } catch (ReadRefusedException refusal) {
            throw StoreDamagedException.ofRefusal(refusal);
        }
    }

    private static int soundBytes(byte[] bytes, Path manifest) {
        int end = 0;
        for (int size = recordAt(bytes, end); size > 0; size = recordAt(bytes, end)) {
            end = after(end + size, bytes);
        }
        boolean isTail =
                end > 0 && (end + TYPE_AT >= bytes.length || (bytes[end + TYPE_AT] & 0xff) <= LAST_ORDINARY_TYPE);
        for (int at = end + 1; isTail && at + HEADER_BYTES <= bytes.length; at++) {
            boolean opensRecord = bytes[at + TYPE_AT] == WHOLE || bytes[at + TYPE_AT] == FIRST_PART;
            isTail = !opensRecord || recordAt(bytes, at) == 0;
        }
        if (!isTail) {
            throw new StoreDamagedException(
                    "the store is damaged: %s is unreadable at byte %d".formatted(manifest.getFileName(), end));
        }
        return end;
    }

    /** The size of the sound record that starts here, or 0. */
    private static int recordAt(byte[] bytes, int at) {
        if (at + HEADER_BYTES > bytes.length) {
            return 0;
        }
        ByteBuffer header = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        int size = HEADER_BYTES + Short.toUnsignedInt(header.getShort(at + Integer.BYTES));
        if (at + size > bytes.length || at % BLOCK_BYTES + size > BLOCK_BYTES) {
            return 0;
        }
        int masked = Integer.rotateRight(Checksums.of(bytes, at + TYPE_AT, at + size), 15) + 0xa282ead8;
        return header.getInt(at) == masked ? size : 0;
    }
}
