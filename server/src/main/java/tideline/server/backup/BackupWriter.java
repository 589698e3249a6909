package tideline.server.backup;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.OutputStream;
import java.util.zip.CRC32;
import tideline.base.bytes.ByteWriter;
import tideline.store.api.SnapshotChunk;
import tideline.store.api.SnapshotReader;

/**
 * A backup is a full snapshot, the same that an empty replica would be sent, so it does not depend on how the store
 * lays out its files. After the magic come parts, each {@code length:4 checksum:4 bytes}: the header, the snapshot's
 * chunks, and an empty one. Each checksum covers all the parts so far, so none can be lost or moved unseen.
 */
public final class BackupWriter {
    static final byte[] MAGIC = "tideline backup\n".getBytes(US_ASCII);

    private final OutputStream out;
    private final CRC32 checksum = new CRC32();

    private BackupWriter(OutputStream out) {
        this.out = out;
    }

    public static void write(BackupHeader header, SnapshotReader snapshot, OutputStream out) throws IOException {
        var writer = new BackupWriter(out);
        out.write(MAGIC);
        writer.part(header.toBytes());
        while (snapshot.nextChunk() instanceof SnapshotChunk(var chunk, var _)) {
            writer.part(chunk);
        }
        writer.part(new byte[0]);
    }

    private void part(byte[] bytes) throws IOException {
        checksum.update(bytes);
        out.write(new ByteWriter()
                .fixedInt(bytes.length)
                .fixedInt((int) checksum.getValue())
                .toBytes());
        out.write(bytes);
    }
}
