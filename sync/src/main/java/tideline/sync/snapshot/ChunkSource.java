package tideline.sync.snapshot;

import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import tideline.store.api.SnapshotChunk;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;

/** Where the chunks of a {@link ServedSnapshot} are kept, to be read by number. On the loop. */
abstract class ChunkSource {
    enum Phase {
        MAKING,
        COMPLETE,
        /** There is no room for more. Its takers go on with another, from the key that its last chunk reaches. */
        CUT_SHORT,
        /** There will be no more chunks, and those that there are lead nowhere. */
        ABANDONED
    }

    final Environment env;
    Phase phase;
    int jobs;

    ChunkSource(Environment env, Phase phase) {
        this.env = env;
        this.phase = phase;
    }

    /** How many can be read so far. */
    abstract int count();

    /** Of those, roughly. */
    abstract long sizeBytes();

    /** The work that reads a chunk, for a lane to run. It gives nothing if the chunk is damaged. */
    abstract Supplier<Optional<SnapshotChunk>> readerOf(int number);

    /** Frees its room on the disk. Blocks. */
    abstract void free();

    /** If the chunk turns out to be lost, the source is abandoned and {@code then} does not run. */
    final void read(int number, Consumer<SnapshotChunk> then) {
        var reader = readerOf(number);
        jobs++;
        env.loop().offload(Lane.BULK, () -> tryRead(reader), chunk -> {
            jobs--;
            chunk.ifPresentOrElse(then, this::abandon);
        });
    }

    final void abandon() {
        phase = Phase.ABANDONED;
        env.changed();
    }

    /** Whether a lane is at work on it, so that it may not yet be deleted. */
    final boolean isBusy() {
        return jobs > 0;
    }

    final void delete(Runnable then) {
        env.runRetryable(Lane.UPKEEP, "deleting a snapshot", this::free, _ -> then.run());
    }

    private static Optional<SnapshotChunk> tryRead(Supplier<Optional<SnapshotChunk>> reader) {
        try {
            return reader.get();
        } catch (UncheckedIOException _) {
            // It is only a cache. The receiver asks again, and goes on from the key that it has reached.
            return Optional.empty();
        }
    }
}
