package tideline.sync.snapshot;

import java.util.Optional;
import java.util.function.Supplier;
import tideline.store.api.PreparedSnapshot;
import tideline.store.api.SnapshotChunk;
import tideline.sync.host.Environment;

/** The chunks of a snapshot that the store made ahead of time, sent as they are stored. */
final class PreparedChunks extends ChunkSource {
    private final PreparedSnapshot prepared;

    /** Takes over the snapshot. */
    PreparedChunks(Environment env, PreparedSnapshot prepared) {
        super(env, Phase.COMPLETE);
        this.prepared = prepared;
    }

    @Override
    int count() {
        return prepared.chunks();
    }

    @Override
    long sizeBytes() {
        return prepared.sizeBytes();
    }

    @Override
    Supplier<Optional<SnapshotChunk>> readerOf(int number) {
        return () -> Optional.of(prepared.read(number));
    }

    @Override
    void free() {
        prepared.close();
    }
}
