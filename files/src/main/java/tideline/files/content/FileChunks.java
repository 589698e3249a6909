package tideline.files.content;

import static tideline.files.content.FileId.HASH_BYTES;
import static tideline.files.content.FileId.HASH_LIST;

import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.Checksums;
import tideline.base.disk.Disk;

/** Checks chunks against their hashes. It blocks. */
public final class FileChunks {
    private FileChunks() {}

    /** @param hashList must itself be sound, and is not used for chunk 0 */
    public static boolean isSound(FileId id, int chunk, byte[] bytes, byte[] hashList) {
        return hasHash(
                bytes,
                chunk == HASH_LIST
                        ? id.root()
                        : Arrays.copyOfRange(hashList, (chunk - 1) * HASH_BYTES, chunk * HASH_BYTES));
    }

    /**
     * Null if the chunk is missing, unreadable or wrong. It is checked against the stored list, so a reader must also
     * read chunk 0, which checks that list against the root.
     */
    public static byte @Nullable [] read(Disk disk, CopyName name, int chunk) {
        FileId id = name.id();
        try (Disk.File file = disk.openToRead(name.path())) {
            if (file == null) {
                return null;
            }
            byte[] bytes = file.read(id.offsetOf(chunk), id.lengthOf(chunk));
            byte[] hash = chunk == HASH_LIST
                    ? id.root()
                    : file.read(id.offsetOf(HASH_LIST) + (chunk - 1L) * HASH_BYTES, HASH_BYTES);
            return bytes.length == id.lengthOf(chunk) && hasHash(bytes, hash) ? bytes : null;
        } catch (UncheckedIOException _) {
            return null;
        }
    }

    /** Those of the chunks from {@code first} through {@code last} that can be {@link #read}. */
    public static BitSet soundAmong(Disk disk, CopyName name, int first, int last) {
        var sound = new BitSet();
        for (int chunk = first; chunk <= last; chunk++) {
            sound.set(chunk, read(disk, name, chunk) != null);
        }
        return sound;
    }

    private static boolean hasHash(byte[] bytes, byte[] hash) {
        return Arrays.equals(Checksums.sha256().digest(bytes), hash);
    }
}
