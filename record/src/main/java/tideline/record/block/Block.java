package tideline.record.block;

import java.lang.ref.Reference;
import java.lang.ref.SoftReference;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.Checksums;
import tideline.base.bytes.MalformedException;
import tideline.clock.ClockMap;
import tideline.clock.Stamps;
import tideline.clock.TickRanges;
import tideline.record.Key;
import tideline.record.Write;
import tideline.record.column.BitPacker;
import tideline.record.column.BitUnpacker;

/**
 * A run of writes in log order, packed for disk and wire alike. Immutable, and readable with no other block at hand.
 *
 * <p>The header says which writes are inside, so a source can choose and send a block without opening it.
 *
 * <p>A <i>sparse</i> block accounts for every tick of its ranges, but has rows only for the writes within a scope. A depot
 * makes it for one train, and it never leaves that train, since nobody else could tell which writes it lacks.
 *
 * <p>A <i>trimmed</i> block has an ordinary header, and for its body a whole other block, of which it leaves out the writes that
 * its header does not name. It never leaves the replica that made it. See {@link Blocks#trim}.
 */
public final class Block {
    /** No block is longer, and none is larger when decoded. */
    public static final int MAX_BYTES = 32 << 20;

    public static final int MAX_WRITES = 1 << 16;

    /** Whoever bounds the bytes of the blocks that it holds thereby bounds their spare batches too. */
    private static final int MAX_SPARE_GROWTH = 24;

    /** In the place of a version, before the header of a trimmed block. */
    private static final int TRIMMED = 10;

    private static final int LEAST_BYTES_A_CLOCK = 5;
    private static final int MOST_PARENTS = 100_000;

    private final byte[] bytes;
    private final BlockHeader header;
    private final int writeCount;
    private final int bodyOffset;

    /**
     * What {@link #verify} decoded. Once someone has taken it, it lasts only until the next collection, which is
     * usually long enough for a depot's store and its feed to share it.
     */
    private volatile @Nullable Reference<DecodedBlock> spare;

    private volatile @Nullable ClockMap lastReplaced;

    private Block(byte[] bytes, BlockHeader header, int bodyOffset) {
        this.bytes = bytes;
        this.header = header;
        this.writeCount = (int) header.ranges().writeCount();
        this.bodyOffset = bodyOffset;
    }

    /**
     * Checks the checksum and reads the header only. Takes ownership of the array.
     *
     * @throws MalformedException if either is bad
     */
    public static Block parse(byte[] bytes) {
        int end = bytes.length - Integer.BYTES;
        MalformedException.unless(end > 0 && bytes.length <= MAX_BYTES, "block is too short or too long");
        int expected = new ByteReader(bytes, end, Integer.BYTES).fixedInt();
        MalformedException.unless(Checksums.of(bytes, 0, end) == expected, "block fails its checksum");
        try (BitUnpacker unpacker = new BitUnpacker(bytes, bytes[0] == TRIMMED ? 1 : 0, end)) {
            return new Block(bytes, BlockHeader.readFrom(unpacker), unpacker.in.position());
        }
    }

    /** As {@link #parse}, for one of many that a peer has sent at once. It must be neither sparse nor trimmed. */
    public static Block parseFromPeer(byte[] bytes) {
        Block block = parse(bytes);
        MalformedException.unless(!block.isSparse(), "a block lacks some of its writes");
        MalformedException.unless(!block.isTrimmed(), "a block has writes that it does not name");
        MalformedException.unless(!block.hasTooManyClocks(), "a block has more clocks than its bytes can name");
        return block;
    }

    /** As {@link #parseFromPeer}. A scoped replica takes sparse blocks too, and only from depots, whose clocks it trusts. */
    public static Block parseFromPeer(byte[] bytes, boolean isScoped) {
        return isScoped ? parse(bytes) : parseFromPeer(bytes);
    }

    static Block encode(DecodedBlock decoded) {
        return encode(decoded, decoded.highestStamp());
    }

    static Block encode(DecodedBlock decoded, long highestStamp) {
        long rawBytes = decoded.rawBytes();
        MalformedException.unless(rawBytes <= MAX_BYTES, "a write is too large for a block");
        BlockHeader header = new BlockHeader(
                (int) rawBytes,
                highestStamp,
                decoded.tags.ranges,
                decoded.lastUserChanges(),
                decoded.tags.isSparse,
                decoded.size());
        Block block = of(header, 20 * decoded.size(), packer -> BlockBody.write(decoded, packer));
        block.lastReplaced = decoded.replacements.lastTags();
        return block;
    }

    static Block of(BlockHeader header, int likelyBytes, Consumer<BitPacker> body) {
        ByteWriter out = new ByteWriter(256 + likelyBytes);
        try (BitPacker packer = new BitPacker(out)) {
            header.writeTo(packer);
            int bodyOffset = out.size();
            body.accept(packer);
            out.fixedInt(Checksums.of(out.buffer(), 0, out.size()));
            MalformedException.unless(out.size() <= MAX_BYTES, "a write is too large for a block");
            return new Block(out.toBytes(), header, bodyOffset);
        }
    }

    /** A trimmed block around this one, with some of its {@link #decoded} rows. */
    Block trimmedTo(DecodedBlock kept) {
        var trimmed = new BlockHeader(
                (int) kept.rawBytes(),
                kept.highestStamp(),
                kept.tags.ranges,
                kept.lastUserChanges(),
                false,
                kept.size());
        ByteWriter out = new ByteWriter(2 * bodyOffset + bytes.length).oneByte(TRIMMED);
        try (BitPacker packer = new BitPacker(out)) {
            trimmed.writeTo(packer);
        }
        int wholeOffset = out.size();
        out.raw(bytes, 0, bytes.length).fixedInt(Checksums.of(out.buffer(), 0, out.size()));
        var block = new Block(out.toBytes(), trimmed, wholeOffset);
        block.lastReplaced = kept.replacements.lastTags();
        block.keepSpare(kept);
        return block;
    }

    public boolean isTrimmed() {
        return bytes[0] == TRIMMED;
    }

    /** Not a copy. */
    public byte[] bytes() {
        return bytes;
    }

    /** How many writes it accounts for, and so how many positions it takes in a log. Its rows take the first of them. */
    public int writeCount() {
        return writeCount;
    }

    /** How many of those writes it has. */
    public int rowCount() {
        return header.rows();
    }

    public boolean isSparse() {
        return header.isSparse();
    }

    /** Whether it is sparse, and has whole ranges of keys, and so some rows from beside the scope. See {@link KeySplit#asBlock}. */
    public boolean isSplit() {
        return isSparse() && bytes[bodyOffset] == SplitBody.MARK;
    }

    /** About how much memory {@link #decoded} takes, with names counted once for every write that has them. */
    public int rawBytes() {
        return header.rawBytes();
    }

    public TickRanges ranges() {
        return header.ranges();
    }

    /** Of all the writes that it accounts for. In a sparse block it may be higher than any of theirs. */
    public long highestStamp() {
        return header.highestStamp();
    }

    /** The last of each clock's writes to {@link Key#USERS}. Decoding fails if the header has not told the truth. */
    public ClockMap lastUserChanges() {
        return header.lastUserChanges();
    }

    /** The highest tick that its writes replace of each clock. Unknown for a block that was parsed and never decoded. */
    public Optional<ClockMap> lastReplaced() {
        return Optional.ofNullable(lastReplaced);
    }

    /**
     * Proves that the block decodes, matches its header, and holds only legal writes. A peer's block must pass before
     * it is logged, since the store may reject nothing that the log holds.
     *
     * @throws MalformedException if not
     */
    public void verify() {
        keepSpare(decode());
    }

    private void keepSpare(DecodedBlock decoded) {
        if (rawBytes() <= (long) MAX_SPARE_GROWTH * bytes.length) {
            spare = new SoftReference<>(decoded);
        }
    }

    /**
     * Whether its header takes far more memory than bytes, which only made-up clocks allow, since real ids do not pack. Such
     * a block is neither made nor taken from a peer.
     */
    boolean hasTooManyClocks() {
        return ranges().size() > bytes.length / LEAST_BYTES_A_CLOCK;
    }

    /**
     * For a block from a peer. It is no part of {@link #verify}, since a log that has such a block must stay readable.
     *
     * @throws MalformedException if a clock has more parents than any map has heads, or its first write comes before one of them
     */
    public void requireParentsFirst() {
        MalformedException.unless(
                ranges().openings().stream().allMatch(clock -> clock.parents().size() <= MOST_PARENTS),
                "a clock has too many parents");
        if (!ranges().openings().isEmpty() && !isSparse()) {
            decoded().tags.requireParentsFirst();
        }
    }

    /**
     * For a block that is about to follow so many writes, which are counted only if it matters.
     *
     * @throws MalformedException if a stamp is one that they could not have led up to
     */
    public void requireReachableStamps(LongSupplier writesBefore) {
        if (Stamps.isReserved(highestStamp()) && isSparse()) {
            MalformedException.unless(
                    Stamps.isReachable(highestStamp(), writesBefore.getAsLong() + writeCount), "illegal stamp");
        } else if (Stamps.isReserved(highestStamp())) {
            // Row by row, so that it passes again however it is cut and joined on its way.
            long writes = writesBefore.getAsLong();
            DecodedBlock decoded = decoded();
            for (int row = 0; row < decoded.size(); row++) {
                MalformedException.unless(Stamps.isReachable(decoded.stamp(row), ++writes), "illegal stamp");
            }
        }
    }

    /**
     * Decodes the block, which proves all that {@link #verify} does. The first call after that one usually gets its work
     * for nothing.
     */
    public DecodedBlock decoded() {
        Reference<DecodedBlock> kept = spare;
        DecodedBlock decoded = kept == null ? null : kept.get();
        spare = decoded == null ? null : new WeakReference<>(decoded);
        return decoded == null ? decode() : decoded;
    }

    /** As {@link #decoded}, as objects. */
    public List<Write> writes() {
        return IntStream.range(0, rowCount()).mapToObj(decoded()::write).toList();
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Block block && Arrays.equals(bytes, block.bytes);
    }

    @Override
    public int hashCode() {
        return header.hashCode();
    }

    @Override
    public String toString() {
        return "block of " + writeCount + " writes in " + bytes.length + " bytes";
    }

    BlockHeader header() {
        return header;
    }

    int bodyOffset() {
        return bodyOffset;
    }

    private DecodedBlock decodeTrimmed() {
        Block whole = parse(Arrays.copyOfRange(bytes, bodyOffset, bytes.length - Integer.BYTES));
        MalformedException.unless(!isSparse() && !whole.isSparse() && !whole.isTrimmed(), "a block is cut twice");
        return TrimmedRows.of(whole.decode(), ranges());
    }

    private DecodedBlock decode() {
        try (BitUnpacker unpacker = new BitUnpacker(bytes, bodyOffset, bytes.length - Integer.BYTES)) {
            DecodedBlock decoded = isTrimmed()
                    ? decodeTrimmed()
                    : isSplit() ? SplitBody.read(header, unpacker.in) : BlockBody.read(header, unpacker);
            MalformedException.unless(decoded.rawBytes() == rawBytes(), "size does not match the header");
            MalformedException.unless(
                    isSparse()
                            ? decoded.highestStamp() <= highestStamp() && Stamps.isLegal(highestStamp())
                            : decoded.highestStamp() == highestStamp(),
                    "stamps do not match the header");
            MalformedException.unless(
                    decoded.lastUserChanges().equals(lastUserChanges()), "changes to users do not match the header");
            if (lastReplaced == null) {
                lastReplaced = decoded.replacements.lastTags();
            }
            return decoded;
        }
    }
}
