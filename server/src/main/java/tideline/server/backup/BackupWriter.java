package tideline.server.backup;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.OutputStream;
import java.util.function.UnaryOperator;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteWriter;
import tideline.clock.ClockMap;
import tideline.log.outbox.Outbox;
import tideline.log.outbox.Parcel;
import tideline.store.api.SnapshotChunk;

/**
 * A backup is a full snapshot, the same that an empty replica would be sent, so it does not depend on how the store
 * lays out its files. After the magic come parts, each {@code length:4 checksum:4 bytes}: the header, the snapshot's
 * chunks, an empty one, any {@link BackedUpFiles}, the outbox's parcels, and another empty one. A parcel's needs are changes from the previous
 * parcel's, or the header's map. Each checksum covers all the parts so far, so none can be lost or moved unseen.
 */
public final class BackupWriter {
    static final byte[] MAGIC = "tideline backup\n".getBytes(US_ASCII);

    private static final int READ_BYTES = 1 << 20;

    private final OutputStream out;
    private final CRC32 checksum = new CRC32();

    private BackupWriter(OutputStream out) {
        this.out = out;
    }

    /**
     * @param files null unless the header says that they follow
     * @param sign is given each parcel as it will go
     */
    public static void write(
            BackupHeader header,
            BackupSource source,
            @Nullable FileSaver files,
            UnaryOperator<Parcel> sign,
            OutputStream out)
            throws IOException {
        var writer = new BackupWriter(out);
        out.write(MAGIC);
        writer.part(header.toBytes());
        while (source.snapshot().nextChunk() instanceof SnapshotChunk(var chunk, var _)) {
            writer.part(chunk);
        }
        writer.part(new byte[0]);
        if (files != null) {
            files.writeTo(writer);
        }
        writer.parcels(source.outbox(), source.outboxEnd(), header.map(), sign);
        writer.part(new byte[0]);
    }

    private void parcels(Outbox outbox, long end, ClockMap firstBase, UnaryOperator<Parcel> sign) throws IOException {
        ClockMap base = firstBase;
        for (long position = 0; position < end; ) {
            Outbox.Read read = outbox.readEvery(position, end, READ_BYTES);
            for (Outbox.Entry entry : read.entries()) {
                var bytes = new ByteWriter();
                sign.apply(entry.parcel()).writeTo(bytes, base);
                part(bytes.toBytes());
                base = entry.parcel().needs();
            }
            position = read.next();
        }
    }

    void part(byte[] bytes) throws IOException {
        checksum.update(bytes);
        out.write(new ByteWriter()
                .fixedInt(bytes.length)
                .fixedInt((int) checksum.getValue())
                .toBytes());
        out.write(bytes);
    }
}
