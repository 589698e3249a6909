package tideline.store.rocks;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import tideline.record.entry.EntrySource;

/** Scratch space for bytes that may be too many for the heap. It is gone once closed. For one thread at a time. */
public final class SpillFile implements AutoCloseable {
    /** The JDK keeps a native buffer for each thread, as large as its largest transfer. */
    private static final int MOST_TRANSFER_BYTES = 128 << 10;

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
        Region region = new Region(end, length);
        try {
            for (int done = 0; done < length; ) {
                int size = Math.min(length - done, MOST_TRANSFER_BYTES);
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

        Region(long start, int size) {
            this.start = start;
            this.size = size;
        }

        @Override
        public long sizeBytes() {
            return size;
        }

        @Override
        public ByteBuffer from(long position) {
            ByteBuffer stretch = ByteBuffer.allocate((int) Math.min(size - position, MOST_TRANSFER_BYTES));
            try {
                if (channel.read(stretch, start + position) <= 0) {
                    throw new EOFException("a scratch file is too short");
                }
            } catch (IOException e) {
                throw RocksFailures.of(e);
            }
            return stretch.flip();
        }
    }
}
