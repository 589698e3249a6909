package tideline.store.snapshot.prepared;

import static java.util.Objects.requireNonNull;

import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.function.Consumer;
import tideline.base.budget.Thresholds;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.disk.Disk;
import tideline.base.disk.FileDisk;
import tideline.base.disk.FramedFile;
import tideline.record.entry.StoredRecord;
import tideline.store.row.RowCursor;

/**
 * Sorted rows in a file that is written once and read once, so neither indexed nor compressed. It is a {@link
 * FramedFile} that ends with a row of no key. A large row is left out but for its key.
 *
 * <pre>size of the key | size of the entries | key | entries</pre>
 */
final class RowFile extends RowCursor implements AutoCloseable {
    private static final int FRAME_BYTES = Thresholds.of(32 << 10, 300);
    private static final int MAX_FRAME_BYTES = 2 * (FRAME_BYTES + StoredRecord.LARGE_BYTES);

    private final FramedFile file;
    private final Consumer<byte[]> onLargeRow;
    private byte[] frame = new byte[0];
    private ByteReader rows = new ByteReader(frame);
    private long nextOffset;
    private boolean ended;

    /** @param onLargeRow is given each such key, before any later row is shown */
    RowFile(Path path, Consumer<byte[]> onLargeRow) {
        Disk.File found = new FileDisk(requireNonNull(path.getParent()))
                .openToRead(path.getFileName().toString());
        if (found == null) {
            throw new UncheckedIOException(new NoSuchFileException(path.toString()));
        }
        this.file = new FramedFile(found);
        this.onLargeRow = onLargeRow;
    }

    /** Durable. Returns the size of the file. */
    static long write(Disk folder, String name, RowCursor rows) {
        folder.delete(name);
        try (FramedFile out = new FramedFile(folder.open(name))) {
            ByteWriter frame = new ByteWriter(2 * FRAME_BYTES);
            while (rows.next()) {
                int stateSize = rows.isInlineWithin(StoredRecord.LARGE_BYTES) ? rows.stateSize() : 0;
                frame.varLong(rows.keySize()).varLong(stateSize);
                frame.raw(rows.bytes(), rows.keyFrom(), rows.keySize() + stateSize);
                if (frame.size() >= FRAME_BYTES) {
                    out.append(frame.toBytes());
                    frame.clear();
                }
            }
            out.append(frame.varLong(0).varLong(0).toBytes());
            out.sync();
            return out.sizeBytes();
        }
    }

    @Override
    public boolean next() {
        while (!ended) {
            if (rows.remaining() == 0) {
                frame = file.read(nextOffset, MAX_FRAME_BYTES);
                nextOffset = FramedFile.offsetAfter(nextOffset, frame);
                rows = new ByteReader(frame);
            }
            int keySize = (int) rows.varLong();
            int stateSize = (int) rows.varLong();
            int from = rows.skip(keySize + stateSize);
            show(frame, from, from + keySize, from + keySize + stateSize);
            if (stateSize > 0) {
                return true;
            }
            ended = keySize == 0;
            if (!ended) {
                onLargeRow.accept(keyBytes());
            }
        }
        return false;
    }

    @Override
    public void close() {
        file.close();
    }
}
