package tideline.store.api;

import java.util.List;
import tideline.clock.ClockMap;

/** A snapshot whose chunks are already on disk, where they stay until it is closed. For any number of threads. */
public interface PreparedSnapshot extends AutoCloseable {
    /** What the store had applied when it was last brought up to date, which may be some minutes ago. */
    ClockMap map();

    /** Of all the chunks. */
    long sizeBytes();

    int chunks();

    /**
     * May block.
     *
     * @throws java.io.UncheckedIOException if the chunk is lost or damaged. The store itself is sound, and makes it again
     */
    SnapshotChunk read(int number);

    /**
     * Jobs that make the next costly chunks after this one quick to read, for other threads to run meanwhile. Each is given once,
     * and may fail as {@link #read} does. Never blocks.
     *
     * @param most how many may be ahead of the reader
     */
    default List<Runnable> workAfter(int number, int most) {
        return List.of();
    }

    @Override
    void close();
}
