package tideline.record.block;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.clock.TickRanges;

/**
 * A member's signature on a block and its {@link Needs}, so that a train can carry that block and cannot alter or move it. No signature outlasts
 * repacking, so a block that is made from a sealed one carries that original in its seal.
 *
 * <pre>key:8  signature  needs  the original, or no bytes</pre>
 *
 * @param key stands for the signer's certificate
 * @param original the block that was signed, unless that is the one which has this seal
 */
public record Seal(
        long key, byte[] signature, Needs needs, @Nullable Block original) {
    static final int MOST_ON_A_BLOCK = 256;

    /** So that the largest block still fits a frame with its seals. */
    private static final int MOST_BYTES = 7 << 20;

    /** The same seal, with or without its base map at hand. */
    public Seal withBase(@Nullable ClockMap base) {
        return new Seal(key, signature, needs.withBase(base), original);
    }

    /** The block that was signed, given the one that has this seal. */
    public Block signedFor(Block bearer) {
        return Objects.requireNonNullElse(original, bearer);
    }

    /** Those rows of the block with this seal that are just as they were signed. */
    public BitSet rowsOf(Block bearer) {
        var rows = new BitSet();
        if (original == null) {
            rows.set(0, bearer.writeCount());
        } else if (hasSameWriters(bearer, original)) {
            DecodedBlock signed = original.decoded();
            Map<Tag, Integer> signedRows = new HashMap<>();
            for (int row = 0; row < signed.size(); row++) {
                signedRows.put(new Tag(signed.clock(row), signed.tick(row)), row);
            }
            DecodedBlock copy = bearer.peek();
            for (int row = 0; row < copy.size(); row++) {
                Integer same = signedRows.get(new Tag(copy.clock(row), copy.tick(row)));
                rows.set(row, same != null && signed.write(same).equals(copy.write(row)));
            }
        }
        return rows;
    }

    /** These blocks' seals, as a block that is made from them would have them. */
    static List<Seal> inheritedFrom(List<Block> sources) {
        return sources.stream()
                .flatMap(source -> source.seals().stream()
                        .map(seal -> new Seal(
                                seal.key,
                                seal.signature,
                                seal.needs,
                                seal.signedFor(source).unsealed())))
                .toList();
    }

    /** Whether its original has any of that block's tags. */
    boolean concerns(Block part) {
        TickRanges signed = signedFor(part).ranges();
        TickRanges ranges = part.ranges();
        for (int i = 0; i < ranges.size(); i++) {
            int span = signed.indexOf(ranges.clock(i));
            if (span >= 0
                    && signed.firstTick(span) <= ranges.lastTick(i)
                    && ranges.firstTick(i) <= signed.lastTick(span)) {
                return true;
            }
        }
        return false;
    }

    /**
     * The bounds count a block that could be cut as if it had been. So whatever a train takes from one peer, its other peers
     * take from it, however it has cut that.
     */
    static void requireBounded(List<Seal> seals, Block bearer) {
        long bytes = 0;
        long rawBytes = 0;
        for (Seal seal : seals) {
            Block signed = seal.signedFor(bearer);
            bytes += seal.signature.length
                    + (seal.original != null || bearer.writeCount() > 1 ? signed.unsealedBytes() : 0);
            rawBytes += signed.rawBytes();
        }
        MalformedException.unless(bytes <= MOST_BYTES && rawBytes <= 2L * Block.MAX_BYTES, "seals are too large");
    }

    void writeTo(ByteWriter out) {
        out.fixedLong(key).sized(signature);
        needs.writeTo(out);
        out.sized(original == null ? new byte[0] : original.bytes());
    }

    static Seal readFrom(ByteReader in) {
        long key = in.fixedLong();
        byte[] signature = in.sized();
        Needs needs = Needs.readFrom(in);
        byte[] original = in.sized();
        return new Seal(key, signature, needs, original.length == 0 ? null : Block.parseOriginal(original));
    }

    /** Parents are not compared, since a replica logs a clock that was defined twice with the parents that it knows. */
    private static boolean hasSameWriters(Block copy, Block original) {
        Map<Long, String> writers = new HashMap<>();
        original.ranges().openings().forEach(clock -> writers.put(clock.id(), clock.writer()));
        return copy.ranges().openings().stream()
                .allMatch((Clock clock) ->
                        writers.getOrDefault(clock.id(), clock.writer()).equals(clock.writer()));
    }
}
