package tideline.store.api;

import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;

/** Turns the store, as it was at one instant, into a sequence of chunks. For one thread at a time. */
public interface SnapshotReader extends AutoCloseable {
    /** The applied map at that instant. */
    ClockMap map();

    /** What it leaves out: the base that was asked for, or nothing if that did not cover the reclaimed map. */
    ClockMap base();

    /** The next chunk, or null after the last. May block. */
    @Nullable
    SnapshotChunk nextChunk();

    @Override
    void close();
}
