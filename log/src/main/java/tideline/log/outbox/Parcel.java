package tideline.log.outbox;

import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.Checksums;
import tideline.base.bytes.MalformedException;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.clock.TickSet;
import tideline.log.MissingWrites;
import tideline.record.block.Block;
import tideline.record.block.Blocks;

/**
 * Writes, with the map that a replica must hold before it applies them. So any replica can keep a parcel at once, and
 * apply it when it can. Immutable, and the same on disk and on the wire:
 *
 * <pre>flags:1  blocks  needs, as changes  [hash before:8  hash after:8]  signature</pre>
 *
 * <p>Flag 1 marks a blind parcel, flag 2 one with hashes, and flag 4 one that lacks needs. The others are for contents other than blocks.
 *
 * @param needs besides the earlier ticks of the blocks' own clocks, which it may or may not name
 * @param blocks in log order
 * @param hashBefore if the writes are one clock's, its {@linkplain #hash running hash} before them; else {@link #NO_HASH}
 * @param hashAfter likewise, after them
 * @param isBlind whether the writer lacked some of the needs, and so could not list the values that it replaced
 * @param lacksNeeds whether an operator has given up some of the needs, which are then left out
 * @param signature over {@link #signedBytes}, or empty. It is not copied.
 */
public record Parcel(
        ClockMap needs,
        List<Block> blocks,
        long hashBefore,
        long hashAfter,
        boolean isBlind,
        boolean lacksNeeds,
        byte[] signature) {
    /** The running hash of a clock that has no writes yet. */
    public static final long FIRST_HASH = 1;

    /** Stands for a hash that nobody knows, and so matches none. */
    public static final long NO_HASH = 0;

    private static final int BLIND = 1;
    private static final int HASHED = 2;
    private static final int LACKS_NEEDS = 4;
    private static final byte[] UNSIGNED = {};

    public Parcel {
        blocks = List.copyOf(blocks);
        MalformedException.unless(!blocks.isEmpty(), "a parcel has no writes");
        MalformedException.unless(blocks.stream().noneMatch(Block::isSparse), "a parcel has a sparse block");
        MalformedException.unless(!isBlind || lastTagsOf(blocks).size() == 1, "a blind parcel has several clocks");
    }

    public Parcel(
            ClockMap needs, List<Block> blocks, long hashBefore, long hashAfter, boolean isBlind, byte[] signature) {
        this(needs, blocks, hashBefore, hashAfter, isBlind, false, signature);
    }

    /** With no hashes and no signature. */
    public static Parcel of(ClockMap needs, List<Block> blocks) {
        return new Parcel(needs, Blocks.untrimmed(blocks), NO_HASH, NO_HASH, false, UNSIGNED);
    }

    /** One commit of the writer's own, unsigned. */
    public static Parcel ofCommit(ClockMap needs, List<Block> blocks, long hashBefore, boolean isBlind) {
        return new Parcel(needs, blocks, hashBefore, hash(hashBefore, blocks), isBlind, UNSIGNED);
    }

    /** The running hash after one more commit. Only the writer can compute it, since others may get repacked blocks. */
    public static long hash(long before, List<Block> commit) {
        if (before == NO_HASH) {
            return NO_HASH;
        }
        MessageDigest digest = Checksums.sha256();
        digest.update(new ByteWriter(Long.BYTES).fixedLong(before).buffer());
        commit.forEach(block -> digest.update(block.bytes()));
        return new ByteReader(digest.digest()).fixedLong();
    }

    /** The last write of each clock that has any here. */
    public ClockMap lastTags() {
        return lastTagsOf(blocks);
    }

    public TickSet writes() {
        var writes = new TickSet();
        blocks.forEach(block -> writes.add(block.ranges()));
        return writes;
    }

    /** One of the writes that a replica must have before it logs these, and does not hold. */
    public Optional<Tag> firstLacking(CausalContext held) {
        var missing = new MissingWrites(held.copy());
        blocks.forEach(block -> missing.pass(block.ranges()));
        ClockMap lacking = missing.upTo(ClockMap.EMPTY).union(needs.where(need -> !held.covers(need)));
        return lacking.heads().stream().findFirst();
    }

    public long writeCount() {
        return Blocks.writeCount(blocks);
    }

    public long highestStamp() {
        return blocks.stream().mapToLong(Block::highestStamp).max().orElseThrow();
    }

    /** Everything but the signature, in a form that depends on no base. */
    public byte[] signedBytes() {
        var out = new ByteWriter();
        withSignature(UNSIGNED).writeTo(out, ClockMap.EMPTY);
        return out.toBytes();
    }

    Parcel withNeeds(ClockMap equal) {
        return new Parcel(equal, blocks, hashBefore, hashAfter, isBlind, lacksNeeds, signature);
    }

    public Parcel withBlocks(List<Block> equal) {
        return new Parcel(needs, equal, hashBefore, hashAfter, isBlind, lacksNeeds, signature);
    }

    /** Unsigned. */
    public Parcel withLoweredNeeds(ClockMap lowered) {
        return new Parcel(lowered, blocks, hashBefore, hashAfter, isBlind, true, UNSIGNED);
    }

    public Parcel withSignature(byte[] signed) {
        return new Parcel(needs, blocks, hashBefore, hashAfter, isBlind, lacksNeeds, signed);
    }

    /** @param base any map that the reader will have. The nearer it is to the needs, the fewer bytes they take. */
    public void writeTo(ByteWriter out, ClockMap base) {
        boolean isHashed = hashBefore != NO_HASH || hashAfter != NO_HASH;
        out.oneByte((isBlind ? BLIND : 0) | (isHashed ? HASHED : 0) | (lacksNeeds ? LACKS_NEEDS : 0));
        out.list(blocks, (block, to) -> to.sized(block.bytes()));
        MapChanges.write(needs, base, out);
        if (isHashed) {
            out.fixedLong(hashBefore).fixedLong(hashAfter);
        }
        out.sized(signature);
    }

    /**
     * Checks the blocks' checksums and headers. A peer's blocks must still be {@linkplain Block#verify verified}.
     *
     * @throws MalformedException if the bytes are no parcel
     */
    public static Parcel readFrom(ByteReader in, ClockMap base) {
        int flags = readFlags(in);
        List<Block> blocks = readBlocks(in);
        ClockMap needs = MapChanges.read(base, in);
        long hashBefore = (flags & HASHED) == 0 ? NO_HASH : in.fixedLong();
        long hashAfter = (flags & HASHED) == 0 ? NO_HASH : in.fixedLong();
        return new Parcel(
                needs, blocks, hashBefore, hashAfter, (flags & BLIND) != 0, (flags & LACKS_NEEDS) != 0, in.sized());
    }

    /** For a reader who lacks the base. */
    static List<Block> blocksIn(byte[] parcel) {
        var in = new ByteReader(parcel);
        readFlags(in);
        return readBlocks(in);
    }

    static ClockMap lastTagsOf(List<Block> blocks) {
        return ClockMap.of(blocks.stream()
                .flatMap(block -> block.ranges().lastTags().stream())
                .toList());
    }

    private static int readFlags(ByteReader in) {
        int flags = in.oneByte();
        MalformedException.unless(
                (flags & ~(BLIND | HASHED | LACKS_NEEDS)) == 0, "a parcel has contents of an unknown kind");
        return flags;
    }

    private static List<Block> readBlocks(ByteReader in) {
        return in.list(from -> Block.parseFromPeer(from.sized()));
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Parcel parcel
                && needs.equals(parcel.needs)
                && blocks.equals(parcel.blocks)
                && hashBefore == parcel.hashBefore
                && hashAfter == parcel.hashAfter
                && isBlind == parcel.isBlind
                && lacksNeeds == parcel.lacksNeeds
                && Arrays.equals(signature, parcel.signature);
    }

    @Override
    public int hashCode() {
        return Objects.hash(blocks, hashAfter);
    }

    @Override
    public String toString() {
        return "%s after %s".formatted(blocks.stream().map(Block::ranges).toList(), needs);
    }
}
