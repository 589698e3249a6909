package tideline.files.catalog;

import static tideline.files.content.FileId.HASH_LIST;

import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.HeapShare;
import tideline.base.budget.WeightedCache;
import tideline.base.disk.Disk;
import tideline.files.content.CopyName;
import tideline.files.content.FileChunks;
import tideline.files.content.FileId;

/**
 * Reads stored chunks, and checks each against a list of hashes that it has checked against the file's id. It remembers the
 * latest lists, since one can be twice as large as a chunk. It throws if the disk refuses. Only the files' lane uses it.
 */
final class ChunkReader {
    private static final int ENTRY_BYTES = 256;

    private final Disk disk;
    private final WeightedCache<FileId, byte[]> hashLists =
            new WeightedCache<>(new LinkedHashMap<>(), HeapShare.FILES.bytes() / 20, list -> ENTRY_BYTES + list.length);

    ChunkReader(Disk disk) {
        this.disk = disk;
    }

    /** Null if the chunk is missing or wrong, or if the list is. The list itself always comes from the disk. */
    byte @Nullable [] read(CopyName name, int chunk) {
        if (chunk == HASH_LIST) {
            return readHashList(name);
        }
        byte[] hashList = hashLists.get(name.id()) instanceof byte[] known ? known : readHashList(name);
        return hashList == null ? null : FileChunks.read(disk, name, chunk, hashList);
    }

    byte @Nullable [] readUnchecked(CopyName name, int chunk) {
        return FileChunks.readUnchecked(disk, name, chunk);
    }

    void remember(FileId id, byte[] checkedHashList) {
        hashLists.put(id, checkedHashList);
    }

    private byte @Nullable [] readHashList(CopyName name) {
        byte[] hashList = FileChunks.readHashList(disk, name);
        if (hashList != null) {
            remember(name.id(), hashList);
        }
        return hashList;
    }
}
