package tideline.server.backup;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.FieldReader;
import tideline.base.disk.Disk;
import tideline.files.content.CopyKind;
import tideline.files.content.CopyName;
import tideline.files.content.FileChunks;
import tideline.files.content.FileFolder;
import tideline.files.content.FileId;
import tideline.files.keep.SeedMark;

/**
 * The files in a backup. Each is a part with its id and numbered fields, and then a part for each chunk, whose first byte says
 * whether the chunk follows. An empty part follows the last file. A {@link FileSaver} writes them.
 */
final class BackedUpFiles {
    /** The field that says that the depots had taken the file over. */
    static final int IS_DELIVERED = 1;

    static final byte CHUNK = 0;

    /** Only in a backup that was allowed to be partial, or that release 0.5.0 made. */
    static final byte UNREADABLE = 1;

    /** The replica gave the file up while it was being saved. No more of its chunks follow. */
    static final byte GIVEN_UP = 2;

    private BackedUpFiles() {}

    /**
     * Returns the files that lack some chunk.
     *
     * @param isSeed whether they are for another replica than the one that was saved
     */
    static List<FileId> read(BackupReader backup, @Nullable FileFolder files, boolean isSeed, Runnable onFile)
            throws IOException {
        List<FileId> damaged = new ArrayList<>();
        while (backup.nextChunk() instanceof byte[] head) {
            var in = new ByteReader(head);
            FileId id = FileId.readFrom(in);
            boolean isDelivered = new FieldReader(in).flag(IS_DELIVERED);
            onFile.run();
            String partial = new CopyName(id, CopyKind.PARTIAL).toString();
            Disk folder = files == null ? null : files.subfolder(id.group());
            CopyKind kind;
            try (Disk.File copy = folder == null ? null : folder.open(partial)) {
                kind = readChunks(id, backup, copy);
            }
            if (kind == CopyKind.DAMAGED) {
                damaged.add(id);
            } else if (kind == CopyKind.UNSENT && isSeed && isDelivered) {
                kind = CopyKind.KEPT;
            }
            if (folder != null) {
                folder.rename(partial, new CopyName(id, kind).toString());
            }
        }
        if (files != null) {
            files.groups().forEach(group -> files.subfolder(group).syncFolder());
            if (isSeed) {
                SeedMark.leaveIn(files.top());
            }
        }
        return damaged;
    }

    /** A whole file is unsent, since the fleet may have lost its other copies. */
    private static CopyKind readChunks(FileId id, BackupReader backup, Disk.@Nullable File copy) throws IOException {
        CopyKind kind = CopyKind.UNSENT;
        byte[] hashList = new byte[id.lengthOf(FileId.HASH_LIST)];
        for (int chunk = 0; chunk <= id.lastChunk(); chunk++) {
            var part = new ByteReader(backup.part());
            if (part.oneByte() == GIVEN_UP) {
                return CopyKind.PARTIAL;
            }
            byte[] bytes = part.raw(part.remaining());
            if (!FileChunks.isSound(id, chunk, bytes, hashList)) {
                kind = CopyKind.DAMAGED;
            } else if (chunk == FileId.HASH_LIST) {
                hashList = bytes;
            }
            // Without their list, chunks cannot be judged here, but they may give the list back.
            if (copy != null && bytes.length == id.lengthOf(chunk)) {
                copy.write(id.offsetOf(chunk), bytes);
            }
        }
        if (copy != null) {
            copy.sync();
        }
        return kind;
    }
}
