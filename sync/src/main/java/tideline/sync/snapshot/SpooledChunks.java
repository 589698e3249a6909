package tideline.sync.snapshot;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.Checksums;
import tideline.store.api.SnapshotChunk;
import tideline.store.api.SnapshotReader;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;

/**
 * The chunks of a snapshot that is made on demand, spooled so that it is made once for any number of trains.
 * Chunks can be sent while later ones are being made. The spool does not outlive the process.
 */
final class SpooledChunks implements ChunkSource {
    static final String FILE_PREFIX = "snapshot-";

    private record Place(long offset, int length, int checksum, byte @Nullable [] completeBefore) {}

    private record Step(Phase phase, @Nullable Place spooled) {}

    private final Environment env;
    private final Spool spool;
    private final List<Place> places = new ArrayList<>();
    private Phase phase = Phase.MAKING;
    private int jobs;

    /** Takes over the reader and the spool. It is cut short once the spool is full. */
    SpooledChunks(Environment env, SnapshotReader reader, Spool spool) {
        this.env = env;
        this.spool = spool;
        makeNext(reader, 0);
    }

    @Override
    public Phase phase() {
        return phase;
    }

    @Override
    public int count() {
        return places.size();
    }

    @Override
    public long sizeBytes() {
        return places.isEmpty()
                ? 0
                : places.getLast().offset() + places.getLast().length();
    }

    @Override
    public void read(int number, Consumer<SnapshotChunk> then) {
        Place place = places.get(number);
        jobs++;
        env.loop().offload(Lane.BULK, () -> tryRead(place), chunk -> {
            jobs--;
            chunk.ifPresentOrElse(then, this::abandon);
        });
    }

    @Override
    public void abandon() {
        phase = Phase.ABANDONED;
        env.changed();
    }

    @Override
    public boolean isOnHeap() {
        return spool instanceof Spool.OnHeap;
    }

    @Override
    public boolean isBusy() {
        return jobs > 0;
    }

    @Override
    public void delete(Runnable then) {
        env.runRetryable(Lane.UPKEEP, "deleting a snapshot", spool::delete, _ -> then.run());
    }

    /** The receiver would refuse a bad chunk too, but would then be given the same one again. */
    private Optional<SnapshotChunk> tryRead(Place place) {
        try {
            return Optional.of(spool.read(place.offset(), place.length()))
                    .filter(bytes -> Checksums.of(bytes, 0, bytes.length) == place.checksum())
                    .map(bytes -> new SnapshotChunk(bytes, place.completeBefore()));
        } catch (UncheckedIOException _) {
            return Optional.empty();
        }
    }

    private void makeNext(SnapshotReader reader, long offset) {
        boolean wanted = phase == Phase.MAKING;
        boolean mayBeCut = !places.isEmpty() && places.getLast().completeBefore() != null;
        jobs++;
        env.offloadRetryable(Lane.BULK, SnapshotPool.MAKING, () -> spool(reader, offset, wanted, mayBeCut), attempt -> {
            Step step = attempt.orElse(new Step(Phase.ABANDONED, null));
            jobs--;
            if (step.spooled() instanceof Place place) {
                places.add(place);
                makeNext(reader, offset + place.length());
            } else if (phase == Phase.MAKING) {
                phase = step.phase();
            }
            env.changed();
        });
    }

    private Step spool(SnapshotReader reader, long offset, boolean wanted, boolean mayBeCut) {
        if (mayBeCut && spool.isFull(offset)) {
            reader.close();
            return new Step(Phase.CUT_SHORT, null);
        }
        try {
            if (wanted && reader.nextChunk() instanceof SnapshotChunk(var bytes, var completeBefore)) {
                spool.write(offset, bytes);
                return new Step(
                        Phase.MAKING,
                        new Place(offset, bytes.length, Checksums.of(bytes, 0, bytes.length), completeBefore));
            }
        } catch (RuntimeException failure) {
            reader.close();
            throw failure;
        }
        reader.close();
        return new Step(wanted ? Phase.COMPLETE : Phase.ABANDONED, null);
    }
}
