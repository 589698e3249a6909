package tideline.store.rocks;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import tideline.base.bytes.Checksums;
import tideline.base.bytes.MalformedException;
import tideline.record.entry.EntrySource;

/**
 * Scratch space for bytes that may be too many for the heap. It is gone once closed. For one thread at a time.
 *
 * <p>Bytes may lie here for hours, so each piece has a checksum, which stays on the heap. A piece that fails it spoils
 * only the transfer that it belongs to, and so is a {@link MalformedException}, and not damage to the store.
 */
public final class SpillFile implements AutoCloseable {
    /** The JDK keeps a native buffer for each thread, as large as its largest transfer. */
    private static final int PIECE_BYTES = 128 << 10;

    private final FileChannel channel;
    private long end;

    SpillFile(Path path) {
        try {
            channel = FileChannel.open(path, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
        } catch (IOException e) {
            throw RocksFailures.of(e);
        }
    }

    /** Returns the way to read them again, until the file is closed. */
    public EntrySource append(byte[] bytes, int offset, int length) {
        int[] checksums = new int[Math.ceilDiv(length, PIECE_BYTES)];
        Arrays.setAll(checksums, piece -> {
            int from = piece * PIECE_BYTES;
            return Checksums.of(bytes, offset + from, offset + from + Math.min(length - from, PIECE_BYTES));
        });
        Region region = new Region(end, length, checksums);
        try {
            for (int done = 0; done < length; ) {
                int size = Math.min(length - done, PIECE_BYTES);
                done += channel.write(ByteBuffer.wrap(bytes, offset + done, size), end + done);
            }
        } catch (IOException e) {
            throw RocksFailures.of(e);
        }
        end += length;
        return region;
    }

    @Override
    public void close() {
        try {
            channel.close();
        } catch (IOException e) {
            throw RocksFailures.of(e);
        }
    }

    private final class Region implements EntrySource {
        private final long start;
        private final int size;
        private final int[] checksums;

        Region(long start, int size, int[] checksums) {
            this.checksums = checksums;
            this.start = start;
            this.size = size;
        }

        @Override
        public long sizeBytes() {
            return size;
        }

        @Override
        public ByteBuffer from(long position) {
            int piece = (int) (position / PIECE_BYTES);
            int from = piece * PIECE_BYTES;
            ByteBuffer bytes = ByteBuffer.allocate(Math.min(size - from, PIECE_BYTES));
            try {
                while (bytes.hasRemaining() && channel.read(bytes, start + from + bytes.position()) > 0) {}
            } catch (IOException e) {
                throw RocksFailures.of(e);
            }
            MalformedException.unless(
                    Checksums.of(bytes.array(), 0, bytes.capacity()) == checksums[piece], "a scratch file is damaged");
            return bytes.position((int) position - from).slice();
        }
    }
}
