package tideline.sync.snapshot;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.Checksums;
import tideline.base.disk.Disk;
import tideline.store.api.SnapshotChunk;
import tideline.store.api.SnapshotReader;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;

/**
 * The chunks of a snapshot that is made on demand, spooled to a file so that it is made once for any number of trains.
 * Chunks can be sent while later ones are being made. The file does not outlive the process.
 */
final class SpooledChunks implements ChunkSource {
    static final String FILE_PREFIX = "snapshot-";

    /** Left to itself, the kernel writes out gigabytes at once, and the log's next fsync waits behind them. */
    private static final long SYNC_EVERY_BYTES = 32 << 20;

    private record Place(long offset, int length, int checksum, byte @Nullable [] completeBefore) {}

    private record Step(Phase phase, @Nullable Place spooled) {}

    private final Environment env;
    private final String fileName;
    private final Disk.File file;
    private final long keepFreeBytes;
    private final List<Place> places = new ArrayList<>();
    private Phase phase = Phase.MAKING;
    private int jobs;

    /**
     * Takes over the reader and the file.
     *
     * @param keepFreeBytes it is cut short once the disk has less room than this
     */
    SpooledChunks(Environment env, SnapshotReader reader, String fileName, Disk.File file, long keepFreeBytes) {
        this.keepFreeBytes = keepFreeBytes;
        this.env = env;
        this.fileName = fileName;
        this.file = file;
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
    public boolean isBusy() {
        return jobs > 0;
    }

    @Override
    public void delete(Runnable then) {
        Runnable delete = () -> {
            file.close();
            env.storage().disk().delete(fileName);
        };
        env.runRetryable(Lane.UPKEEP, "deleting a snapshot", delete, _ -> then.run());
    }

    /** The receiver would refuse a bad chunk too, but would then be given the same one again. */
    private Optional<SnapshotChunk> tryRead(Place place) {
        try {
            return Optional.of(file.read(place.offset(), place.length()))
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
        if (mayBeCut && env.storage().disk().usableBytes() < keepFreeBytes) {
            reader.close();
            return new Step(Phase.CUT_SHORT, null);
        }
        try {
            if (wanted && reader.nextChunk() instanceof SnapshotChunk(var bytes, var completeBefore)) {
                file.write(offset, bytes);
                if (offset % SYNC_EVERY_BYTES + bytes.length >= SYNC_EVERY_BYTES) {
                    file.sync();
                }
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
