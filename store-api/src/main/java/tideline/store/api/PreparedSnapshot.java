package tideline.store.api;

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

    @Override
    void close();
}
