package tideline.store.snapshot.prepared;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;

/**
 * All that is prepared at one moment. Immutable.
 *
 * @param through every shard is complete up to this checkpoint, and has nothing beyond it
 * @param highestStamp of that checkpoint's writes
 * @param shards cover every key, in order
 */
record PreparedCatalog(BandCheckpoint through, long highestStamp, List<Shard> shards) {
    static PreparedCatalog of(BandCheckpoint through, long highestStamp, Collection<Shard> inAnyOrder) {
        Comparator<Shard> byKey = Comparator.comparing(shard -> shard.range().from(), Arrays::compareUnsigned);
        return new PreparedCatalog(
                through, highestStamp, inAnyOrder.stream().sorted(byKey).toList());
    }

    static PreparedCatalog readFrom(ByteReader in, LongFunction<BandCheckpoint> checkpoints) {
        return new PreparedCatalog(
                checkpoints.apply(in.varLong()), in.fixedLong(), in.list(shard -> Shard.readFrom(shard, checkpoints)));
    }

    void writeTo(ByteWriter out) {
        out.varLong(through.number()).fixedLong(highestStamp).list(shards, Shard::writeTo);
    }

    /** With other shards in place of those that cover the same keys. */
    PreparedCatalog replacing(List<Shard> old, List<Shard> scanned) {
        List<Shard> all = new ArrayList<>(shards);
        all.removeIf(old::contains);
        all.addAll(scanned);
        return of(through, highestStamp, all);
    }

    /** How many checkpoints were taken since the stalest shard was read from the store. */
    long staleSteps() {
        return through.number()
                - shards.stream().mapToLong(Shard::scannedAt).min().orElseThrow();
    }

    Stream<PageExtent> extents() {
        return shards.stream().flatMap(Shard::extents);
    }

    Stream<BandCheckpoint> checkpoints() {
        return Stream.concat(Stream.of(through), shards.stream().flatMap(Shard::checkpoints));
    }
}
