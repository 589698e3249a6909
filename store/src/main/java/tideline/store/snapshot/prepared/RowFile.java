package tideline.store.snapshot.prepared;

import java.io.DataInputStream;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import tideline.base.budget.Thresholds;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.Checksums;
import tideline.base.bytes.MalformedException;
import tideline.record.merge.LargeRecord;
import tideline.store.row.RowCursor;

/**
 * Sorted rows in a file that is written once and read once, so neither indexed nor compressed. It is made of frames, and
 * ends with an empty one. A large row is left out but for its key.
 *
 * <pre>
 * frame  size of the rows (4) | their CRC-32C (4) | rows
 * row    size of the key | size of the entries | key | entries
 * </pre>
 */
final class RowFile extends RowCursor implements AutoCloseable {
    private static final int FRAME_BYTES = Thresholds.of(32 << 10, 300);
    private static final int MAX_FRAME_BYTES = 2 * (FRAME_BYTES + LargeRecord.THRESHOLD_BYTES);

    private final DataInputStream file;
    private final Consumer<byte[]> onLargeRow;
    private byte[] frame = new byte[0];
    private ByteReader rows = new ByteReader(frame);
    private boolean ended;

    /** @param onLargeRow is given each such key, before any later row is shown */
    RowFile(Path path, Consumer<byte[]> onLargeRow) throws IOException {
        this.file = new DataInputStream(new FileInputStream(path.toFile()));
        this.onLargeRow = onLargeRow;
    }

    /** Durable. Returns the size of the file. */
    static long write(Path path, RowCursor rows) throws IOException {
        try (FileOutputStream out = new FileOutputStream(path.toFile())) {
            ByteWriter frame = new ByteWriter(2 * FRAME_BYTES);
            while (rows.next()) {
                boolean isLarge = rows.large() != null || rows.stateSize() > LargeRecord.THRESHOLD_BYTES;
                int stateSize = isLarge ? 0 : rows.stateSize();
                frame.varLong(rows.keySize()).varLong(stateSize);
                frame.raw(rows.bytes(), rows.keyFrom(), rows.keySize() + stateSize);
                if (frame.size() >= FRAME_BYTES) {
                    drain(frame, out);
                }
            }
            if (frame.size() > 0) {
                drain(frame, out);
            }
            drain(frame, out);
            out.getFD().sync();
            return out.getChannel().size();
        }
    }

    @Override
    public boolean next() {
        while (rows.remaining() > 0 || readFrame()) {
            int keySize = (int) rows.varLong();
            int stateSize = (int) rows.varLong();
            int from = rows.skip(keySize + stateSize);
            show(frame, from, from + keySize, from + keySize + stateSize);
            if (stateSize > 0) {
                return true;
            }
            onLargeRow.accept(keyBytes());
        }
        return false;
    }

    @Override
    public void close() {
        try {
            file.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void drain(ByteWriter frame, FileOutputStream out) throws IOException {
        // The complement, or a stretch of zeros would pass for the end.
        int checksum = ~Checksums.of(frame.buffer(), 0, frame.size());
        out.write(new ByteWriter().fixedInt(frame.size()).fixedInt(checksum).toBytes());
        out.write(frame.buffer(), 0, frame.size());
        frame.clear();
    }

    private boolean readFrame() {
        if (ended) {
            return false;
        }
        try {
            int size = file.readInt();
            int checksum = file.readInt();
            MalformedException.unless(size >= 0 && size <= MAX_FRAME_BYTES, "a frame is too large");
            frame = size > frame.length ? new byte[size + size / 8] : frame;
            file.readFully(frame, 0, size);
            MalformedException.unless(checksum == ~Checksums.of(frame, 0, size), "bad frame checksum");
            rows = new ByteReader(frame, 0, size);
            ended = size == 0;
            return !ended;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
