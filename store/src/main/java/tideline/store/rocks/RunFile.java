package tideline.store.rocks;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import tideline.base.bytes.Checksums;
import tideline.base.bytes.RawWords;
import tideline.store.api.StoreFailedException;
import tideline.store.row.PackedRun;

/**
 * Holds the pages of packed runs until they are flushed. It is never synced, since the log has the same writes, and each page
 * has a checksum on the heap. One thread appends, and any may read. Its maker holds the first share.
 *
 * <p>A crash leaves it behind until the store next opens, which keeps its room for the replay.
 */
public final class RunFile implements PackedRun.PageSink {
    /** The JDK keeps a native buffer for each thread, as large as its largest transfer. */
    private static final int PIECE_BYTES = 256 << 10;

    private final Path path;
    private final FileChannel channel;
    private final RefCounted shares;
    private final Consumer<StoreFailedException> onFailure;
    private final long madeNanos;
    private final LongAdder pagesRead = new LongAdder();
    private final AtomicInteger pages = new AtomicInteger();
    private long end;

    /** @param onFailure hears of a page that cannot be read, on the thread that wanted it */
    RunFile(Path path, long madeNanos, RefCounted database, Consumer<StoreFailedException> onFailure) {
        this.path = path;
        this.madeNanos = madeNanos;
        this.onFailure = onFailure;
        try {
            channel = FileChannel.open(path, CREATE_NEW, READ, WRITE);
        } catch (IOException e) {
            throw RocksFailures.of(e);
        }
        database.retain();
        shares = new RefCounted(() -> {
            try (channel) {
                StagedFiles.discard(path);
            } catch (IOException e) {
                throw RocksFailures.of(e);
            } finally {
                database.release();
            }
        });
    }

    public long madeNanos() {
        return madeNanos;
    }

    public long readsOfMeanPage() {
        return pagesRead.sum() / Math.max(1, pages.get());
    }

    /** False if it has been deleted. */
    public boolean tryRetain() {
        return shares.tryRetain();
    }

    public void retain() {
        shares.retain();
    }

    public void release() {
        shares.release();
    }

    @Override
    public PackedRun.Pages write(byte[] bytes, int[] starts) {
        int[] checksums = new int[starts.length - 1];
        Arrays.setAll(checksums, page -> Checksums.of(bytes, starts[page], starts[page + 1]));
        int length = starts[checksums.length];
        try {
            for (int done = 0; done < length; ) {
                done += channel.write(ByteBuffer.wrap(bytes, done, Math.min(length - done, PIECE_BYTES)), end + done);
            }
        } catch (IOException e) {
            throw RocksFailures.of(e);
        }
        end += length;
        pages.addAndGet(checksums.length);
        return new Region(end - length, checksums);
    }

    private final class Region implements PackedRun.Pages {
        private final long start;
        private final int[] checksums;

        Region(long start, int[] checksums) {
            this.start = start;
            this.checksums = checksums;
        }

        @Override
        public byte[] read(int page, int from, int until, byte[] spare) {
            pagesRead.increment();
            int size = until - from;
            byte[] bytes = spare.length >= size + RawWords.SLACK ? spare : new byte[size + size / 16 + RawWords.SLACK];
            ByteBuffer into = ByteBuffer.wrap(bytes, 0, size);
            try {
                while (into.hasRemaining() && channel.read(into, start + from + into.position()) > 0) {}
                if (into.hasRemaining() || Checksums.of(bytes, 0, size) != checksums[page]) {
                    throw new IOException("a page fails its checksum");
                }
                return bytes;
            } catch (IOException e) {
                var failure = StoreFailedException.ofScratchFile(
                        new UncheckedIOException("cannot read the scratch file " + path + ", so check the disk", e));
                onFailure.accept(failure);
                throw failure;
            }
        }

        @Override
        public int offsetOf(int from) {
            return 0;
        }

        @Override
        public long heapBytes() {
            return (long) Integer.BYTES * checksums.length;
        }
    }
}
