package tideline.sync.send;

import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.function.Consumer;
import tideline.store.PreparedSnapshot;
import tideline.store.SnapshotChunk;
import tideline.sync.host.Lane;
import tideline.sync.local.Context;

/** The chunks of a snapshot that the store made ahead of time, sent as they are stored. */
final class PreparedChunks implements ChunkSource {
    private final Context context;
    private final PreparedSnapshot prepared;
    private Phase phase = Phase.COMPLETE;
    private int jobs;

    /** Takes over the snapshot. */
    PreparedChunks(Context context, PreparedSnapshot prepared) {
        this.context = context;
        this.prepared = prepared;
    }

    @Override
    public Phase phase() {
        return phase;
    }

    @Override
    public int count() {
        return prepared.chunks();
    }

    @Override
    public long sizeBytes() {
        return prepared.sizeBytes();
    }

    @Override
    public void read(int number, Consumer<SnapshotChunk> then) {
        jobs++;
        context.loop().offload(Lane.BULK, () -> tryRead(number), chunk -> {
            jobs--;
            chunk.ifPresentOrElse(then, this::abandon);
        });
    }

    @Override
    public void abandon() {
        phase = Phase.ABANDONED;
        context.changed();
    }

    @Override
    public boolean isBusy() {
        return jobs > 0;
    }

    @Override
    public void delete() {
        context.loop().offload(Lane.UPKEEP, prepared::close);
    }

    private Optional<SnapshotChunk> tryRead(int number) {
        try {
            return Optional.of(prepared.read(number));
        } catch (UncheckedIOException _) {
            // It is only a cache. The receiver asks again, and goes on from the key that it has reached.
            return Optional.empty();
        }
    }
}
