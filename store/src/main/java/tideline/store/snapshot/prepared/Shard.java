package tideline.store.snapshot.prepared;

import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.store.row.KeyRange;

/**
 * The surviving entries of a range of keys, as far back as a checkpoint. A receiver merges a shard's pages into one file.
 *
 * @param floor the bands leave out what its map holds
 * @param scannedAt the number of the checkpoint at which it was read from the store. The bands that were added since
 *     replace some of what the earlier ones hold
 * @param scanNanos what that cost, by {@link tideline.store.snapshot.write.SnapshotCostEstimator}'s reckoning
 * @param bands none is empty
 */
record Shard(KeyRange range, BandCheckpoint floor, long scannedAt, long scanNanos, List<Band> bands) {
    static Shard readFrom(ByteReader in, LongFunction<BandCheckpoint> checkpoints) {
        return new Shard(
                new KeyRange(in.sized(), in.bool() ? in.sized() : null),
                checkpoints.apply(in.varLong()),
                in.varLong(),
                in.varLong(),
                in.list(band -> Band.readFrom(band, checkpoints)));
    }

    void writeTo(ByteWriter out) {
        out.sized(range.from()).bool(range.until() != null);
        if (range.until() instanceof byte[] until) {
            out.sized(until);
        }
        out.varLong(floor.number()).varLong(scannedAt).varLong(scanNanos).list(bands, Band::writeTo);
    }

    Shard with(List<Band> more) {
        return new Shard(
                range,
                floor,
                scannedAt,
                scanNanos,
                Stream.concat(bands.stream(), more.stream()).toList());
    }

    long rowBytes() {
        return bands.stream().mapToLong(Band::rowBytes).sum();
    }

    /** Those of its {@link #rowBytes} that were added since it was read from the store. */
    long addedBytes() {
        return bands.stream()
                .filter(band -> band.packedAt().number() > scannedAt)
                .mapToLong(Band::rowBytes)
                .sum();
    }

    Stream<PageExtent> extents() {
        return bands.stream().flatMap(band -> band.extents().stream());
    }

    Stream<BandCheckpoint> checkpoints() {
        return Stream.concat(
                Stream.of(floor),
                bands.stream().flatMap(band -> Stream.of(band.after(), band.through(), band.packedAt())));
    }
}
