package tideline.sync.snapshot;

import java.util.function.Consumer;
import tideline.store.api.SnapshotChunk;

/** Where the chunks of a {@link ServedSnapshot} are kept, to be read by number. On the loop. */
interface ChunkSource {
    enum Phase {
        MAKING,
        COMPLETE,
        /** There is no room for more. Its takers go on with another, from the key that its last chunk reaches. */
        CUT_SHORT,
        /** There will be no more chunks, and those that there are lead nowhere. */
        ABANDONED
    }

    Phase phase();

    /** How many can be read so far. */
    int count();

    /** Of those, roughly. */
    long sizeBytes();

    /** If the chunk turns out to be lost, the source is abandoned and {@code then} does not run. */
    void read(int number, Consumer<SnapshotChunk> then);

    void abandon();

    /** If so, it takes no room on the disk. */
    default boolean isOnHeap() {
        return false;
    }

    /** Whether a lane is at work on it, so that it may not yet be deleted. */
    boolean isBusy();

    void delete(Runnable then);
}
