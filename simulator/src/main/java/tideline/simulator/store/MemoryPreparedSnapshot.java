package tideline.simulator.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import tideline.clock.ClockMap;
import tideline.store.api.PreparedSnapshot;
import tideline.store.api.SnapshotChunk;

/** A {@link MemorySnapshot} with the drawbacks of a prepared one: it completes keys seldom, and can lose a chunk. */
final class MemoryPreparedSnapshot implements PreparedSnapshot {
    private static final int CHUNKS_IN_A_SHARD = 4;

    private final MemorySnapshot snapshot;
    private final List<SnapshotChunk> chunks;
    private final BooleanSupplier losesChunk;

    MemoryPreparedSnapshot(MemorySnapshot snapshot, BooleanSupplier losesChunk) {
        this.snapshot = snapshot;
        this.chunks =
                Stream.generate(snapshot::nextChunk).takeWhile(Objects::nonNull).toList();
        this.losesChunk = losesChunk;
    }

    @Override
    public ClockMap map() {
        return snapshot.map();
    }

    @Override
    public long sizeBytes() {
        return chunks.stream().mapToLong(chunk -> chunk.bytes().length).sum();
    }

    @Override
    public int chunks() {
        return chunks.size();
    }

    @Override
    public SnapshotChunk read(int number) {
        snapshot.requireOpen();
        if (losesChunk.getAsBoolean()) {
            throw new UncheckedIOException(new IOException("a prepared chunk is lost"));
        }
        SnapshotChunk chunk = chunks.get(number);
        return number % CHUNKS_IN_A_SHARD == 0 ? chunk : new SnapshotChunk(chunk.bytes(), null);
    }

    @Override
    public void close() {
        snapshot.close();
    }
}
