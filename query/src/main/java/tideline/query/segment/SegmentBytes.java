package tideline.query.segment;

import static java.nio.file.StandardOpenOption.READ;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.EOFException;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Where a segment's bytes are. Thread-safe. */
sealed interface SegmentBytes {
    /** The JDK copies what it reads or writes through a native buffer of that size, which the thread then keeps. */
    int MOST_BYTES_A_CALL = 256 << 10;

    long size();

    void copy(long from, byte[] into, int size) throws IOException;

    default void close() {}

    @SuppressWarnings("ArrayRecordComponent") // never compared
    record OnHeap(byte[] bytes) implements SegmentBytes {
        @Override
        public long size() {
            return bytes.length;
        }

        @Override
        public void copy(long from, byte[] into, int size) {
            System.arraycopy(bytes, (int) from, into, 0, size);
        }
    }

    /** It is not mapped: the JVM reports a page that cannot be read by an error at some later point, in any code. */
    final class InFile implements SegmentBytes {
        /** Clients, tables and links need the other descriptors. A file beyond these is opened for each read. */
        private static final Semaphore KEPT_OPEN = new Semaphore(
                ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                        ? Math.clamp(system.getMaxFileDescriptorCount() / 32, 0, Integer.MAX_VALUE)
                        : 100);

        private final Path path;
        private final long size;
        private final @Nullable FileChannel kept;

        InFile(Path path) throws IOException {
            this.path = path;
            this.size = Files.size(path);
            FileChannel file = FileChannel.open(path, READ);
            this.kept = KEPT_OPEN.tryAcquire() ? file : null;
            if (kept == null) {
                file.close();
            }
        }

        @Override
        public long size() {
            return size;
        }

        @Override
        public void copy(long from, byte[] into, int size) throws IOException {
            if (kept != null) {
                read(kept, from, into, size);
            } else {
                try (FileChannel file = FileChannel.open(path, READ)) {
                    read(file, from, into, size);
                }
            }
        }

        /** Once only. */
        @Override
        public void close() {
            if (kept != null) {
                try {
                    kept.close();
                } catch (IOException _) {
                    // Nothing was written through it, and the descriptor is free all the same.
                }
                KEPT_OPEN.release();
            }
        }

        private static void read(FileChannel file, long from, byte[] into, int size) throws IOException {
            for (int at = 0; at < size; ) {
                int count = file.read(ByteBuffer.wrap(into, at, Math.min(MOST_BYTES_A_CALL, size - at)), from + at);
                if (count < 0) {
                    throw new EOFException();
                }
                at += count;
            }
        }
    }
}
