package tideline.sync.snapshot;

import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.function.Consumer;
import tideline.store.api.PreparedSnapshot;
import tideline.store.api.SnapshotChunk;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;

/** The chunks of a snapshot that the store made ahead of time, sent as they are stored. */
final class PreparedChunks implements ChunkSource {
    /** A scope's edges are cut from pages as they are sent, and one core cuts far less than a yard's link carries. */
    private static final int MOST_JOBS_AHEAD = 6;

    private final Environment env;
    private final PreparedSnapshot prepared;
    private Phase phase = Phase.COMPLETE;
    private int jobs;

    /** Takes over the snapshot. */
    PreparedChunks(Environment env, PreparedSnapshot prepared) {
        this.env = env;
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
        env.loop().offload(Lane.BULK, () -> tryRead(number), chunk -> {
            jobs--;
            chunk.ifPresentOrElse(then, this::abandon);
        });
        int ahead = Math.clamp(env.host().processors().count() - 1, 1, MOST_JOBS_AHEAD);
        for (Runnable job : prepared.workAfter(number, ahead)) {
            jobs++;
            env.runRetryable(Lane.BULK, SnapshotPool.MAKING, job, _ -> jobs--);
        }
    }

    @Override
    public void abandon() {
        phase = Phase.ABANDONED;
        env.changed();
    }

    @Override
    public boolean isBusy() {
        return jobs > 0;
    }

    @Override
    public void delete(Runnable then) {
        env.runRetryable(Lane.UPKEEP, "deleting a snapshot", prepared::close, _ -> then.run());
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
