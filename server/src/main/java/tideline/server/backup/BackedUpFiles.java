package tideline.server.backup;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.disk.Disk;
import tideline.files.content.CopyKind;
import tideline.files.content.CopyName;
import tideline.files.content.FileChunks;
import tideline.files.content.FileFolder;
import tideline.files.content.FileId;
import tideline.files.link.FileReply;
import tideline.server.api.call.BlockingFiles;

/**
 * The files in a backup. Each is a part with its id, and then a part for each chunk, whose first byte says whether the chunk
 * follows. An empty part follows the last file.
 */
final class BackedUpFiles {
    private static final int CHUNK = 0;

    /** One bad chunk that no peer can replace must not stop every backup. */
    private static final int UNREADABLE = 1;

    /** The replica gave the file up while it was being saved. No more of its chunks follow. */
    private static final int GIVEN_UP = 2;

    private BackedUpFiles() {}

    static void write(BlockingFiles files, BackupWriter backup) throws IOException {
        for (int group : files.groups()) {
            for (FileId id : files.storedIn(group)) {
                write(id, files, backup);
            }
        }
        backup.part(new byte[0]);
    }

    private static void write(FileId id, BlockingFiles files, BackupWriter backup) throws IOException {
        var head = new ByteWriter();
        id.writeTo(head);
        backup.part(head.toBytes());
        for (int chunk = 0, kind = CHUNK; chunk <= id.lastChunk() && kind != GIVEN_UP; chunk++) {
            FileReply reply = files.readStored(id, chunk);
            kind = reply.outcome() == FileReply.Outcome.HELD ? CHUNK : files.isStored(id) ? UNREADABLE : GIVEN_UP;
            backup.part(new ByteWriter().oneByte(kind).raw(reply.bytes()).toBytes());
        }
    }

    /** Returns the files that lack some chunk. */
    static List<FileId> read(BackupReader backup, @Nullable FileFolder files, Runnable onFile) throws IOException {
        List<FileId> damaged = new ArrayList<>();
        while (backup.nextChunk() instanceof byte[] head) {
            FileId id = FileId.readFrom(new ByteReader(head));
            onFile.run();
            String partial = new CopyName(id, CopyKind.PARTIAL).toString();
            Disk folder = files == null ? null : files.subfolder(id.group());
            CopyKind kind;
            try (Disk.File copy = folder == null ? null : folder.open(partial)) {
                kind = readChunks(id, backup, copy);
            }
            if (kind == CopyKind.DAMAGED) {
                damaged.add(id);
            }
            if (folder != null) {
                folder.rename(partial, new CopyName(id, kind).toString());
            }
        }
        if (files != null) {
            files.groups().forEach(group -> files.subfolder(group).syncFolder());
        }
        return damaged;
    }

    /** A whole file is restored as unsent, since the fleet may have lost its other copies. */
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
                continue;
            }
            hashList = chunk == FileId.HASH_LIST ? bytes : hashList;
            if (copy != null) {
                copy.write(id.offsetOf(chunk), bytes);
            }
        }
        if (copy != null) {
            copy.sync();
        }
        return kind;
    }
}
