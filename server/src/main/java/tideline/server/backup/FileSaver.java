package tideline.server.backup;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.FieldWriter;
import tideline.files.content.CopyName;
import tideline.files.content.FileId;
import tideline.files.link.FileReply;
import tideline.files.link.FileReply.Outcome;
import tideline.server.api.call.BlockingFiles;

/** Writes one backup's {@link BackedUpFiles}. A chunk that this disk cannot give comes from a peer. */
public final class FileSaver {
    /** Half as long as the clients wait for the next byte. */
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private final BlockingFiles files;
    private final Duration patience;
    private final boolean allowsHoles;
    private final BooleanSupplier givesUp;
    private boolean hasHole;

    /**
     * @param timeout how long to wait for such a chunk
     * @param allowsHoles if not, the backup breaks off at a chunk that nobody can supply
     */
    public FileSaver(BlockingFiles files, Duration timeout, boolean allowsHoles, BooleanSupplier givesUp) {
        this.files = files;
        this.patience = timeout.compareTo(PATIENCE) < 0 ? timeout : PATIENCE;
        this.allowsHoles = allowsHoles;
        this.givesUp = givesUp;
    }

    void writeTo(BackupWriter backup) throws IOException {
        List<Integer> groups = files.groups();
        if (groups == null && !allowsHoles) {
            throw new IOException("the folder of files cannot be listed");
        }
        for (int group : groups == null ? List.<Integer>of() : groups) {
            for (CopyName copy : storedIn(group)) {
                write(copy, backup);
            }
        }
        backup.part(new byte[0]);
    }

    /** A folder that cannot be listed is the largest kind of hole. */
    private List<CopyName> storedIn(int group) throws IOException {
        List<CopyName> copies = files.storedIn(group);
        if (copies == null && !allowsHoles) {
            throw new IOException("a folder of files cannot be listed");
        }
        return copies == null ? List.of() : copies;
    }

    private void write(CopyName copy, BackupWriter backup) throws IOException {
        FileId id = copy.id();
        var head = new ByteWriter();
        id.writeTo(head);
        new FieldWriter(head).flag(BackedUpFiles.IS_DELIVERED, files.isDelivered(copy));
        backup.part(head.toBytes());
        for (int chunk = 0; chunk <= id.lastChunk(); chunk++) {
            FileReply reply = read(id, chunk);
            if (reply.outcome() == Outcome.HELD) {
                backup.part(new ByteWriter()
                        .oneByte(BackedUpFiles.CHUNK)
                        .raw(reply.bytes())
                        .toBytes());
            } else if (!files.isStored(id)) {
                backup.part(new byte[] {BackedUpFiles.GIVEN_UP});
                return;
            } else if (allowsHoles) {
                hasHole = true;
                backup.part(new byte[] {BackedUpFiles.UNREADABLE});
            } else {
                throw new IOException("the file " + id + " is damaged, and no peer has supplied its bad chunk");
            }
        }
    }

    /** After one wait in vain it waits no more, since a failed disk can have thousands of bad chunks. */
    private FileReply read(FileId id, int chunk) throws IOException {
        FileReply stored = files.readStored(id, chunk);
        return stored.outcome() == Outcome.HELD || hasHole || !files.isStored(id)
                ? stored
                : files.read(id, chunk, chunk, null, System.nanoTime() + patience.toNanos(), givesUp);
    }
}
