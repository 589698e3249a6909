package tideline.files.content;

import static tideline.files.content.FileId.HASH_BYTES;
import static tideline.files.content.FileId.HASH_LIST;

import java.util.Arrays;
import java.util.stream.IntStream;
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
     * Null if it is missing or wrong. Like {@link #read}, it throws if the disk refuses, which says nothing of the bytes.
     */
    public static byte @Nullable [] readHashList(Disk disk, CopyName name) {
        return read(disk, name, HASH_LIST, new byte[0]);
    }

    /**
     * Null if the chunk is missing or wrong.
     *
     * @param hashList as for {@link #isSound}. The list that lies beside the chunk could be another file's, with it.
     */
    public static byte @Nullable [] read(Disk disk, CopyName name, int chunk, byte[] hashList) {
        byte[] bytes = readUnchecked(disk, name, chunk);
        return bytes != null && isSound(name.id(), chunk, bytes, hashList) ? bytes : null;
    }

    /** Null if some of the chunk is missing. */
    public static byte @Nullable [] readUnchecked(Disk disk, CopyName name, int chunk) {
        FileId id = name.id();
        try (Disk.File file = disk.openToRead(name.path())) {
            byte[] bytes = file == null ? null : file.read(id.offsetOf(chunk), id.lengthOf(chunk));
            return bytes != null && bytes.length == id.lengthOf(chunk) ? bytes : null;
        }
    }

    public static boolean areAllSound(Disk disk, CopyName name) {
        return readHashList(disk, name) instanceof byte[] hashList
                && IntStream.rangeClosed(1, name.id().lastChunk())
                        .allMatch(chunk -> read(disk, name, chunk, hashList) != null);
    }

    private static boolean hasHash(byte[] bytes, byte[] hash) {
        return Arrays.equals(Checksums.sha256().digest(bytes), hash);
    }
}
