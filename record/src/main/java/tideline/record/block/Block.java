package tideline.record.block;

import java.lang.ref.Reference;
import java.lang.ref.SoftReference;
import java.lang.ref.WeakReference;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.Checksums;
import tideline.base.bytes.MalformedException;
import tideline.clock.Stamps;
import tideline.clock.TickRanges;
import tideline.record.Key;
import tideline.record.Write;
import tideline.record.column.BitPacker;
import tideline.record.column.BitUnpacker;

/**
 * A run of writes in log order, packed for disk and wire alike. Immutable, and readable with no other block at hand.
 *
 * <p>The header says which writes are inside, so a source can choose and send a block without opening it. Any {@link Seal}s come before the header:
 *
 * <pre>[0x80  seals  CRC-32C:4]  header  body  CRC-32C:4</pre>
 */
public final class Block {
    /** No block is longer, apart from its seals, and none is larger when decoded. */
    public static final int MAX_BYTES = 32 << 20;

    public static final int MAX_WRITES = 1 << 16;

    /** Whoever bounds the bytes of the blocks that it holds thereby bounds their spare batches too. */
    private static final int MAX_SPARE_GROWTH = 24;

    static final int LEAST_BYTES_A_CLOCK = 5;

    private static final int MOST_PARENTS = 100_000;

    /** No header begins with this byte. */
    private static final int SEALED = 0x80;

    private final byte[] bytes;
    private final List<Seal> seals;
    private final int headerOffset;
    private final BlockHeader header;
    private final int writeCount;
    private final int bodyOffset;

    /**
     * What {@link #verify} decoded. Once someone has taken it, it lasts only until the next collection, which is
     * usually long enough for a depot's store and its feed to share it.
     */
    private volatile @Nullable Reference<DecodedBlock> spare;

    /** Null until the block has been decoded. */
    private volatile @Nullable Boolean hasAnyForDepotsOnly;

    private Block(byte[] bytes, List<Seal> seals, int headerOffset, BlockHeader header, int bodyOffset) {
        this.bytes = bytes;
        this.seals = seals;
        this.headerOffset = headerOffset;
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
        return parse(bytes, true);
    }

    private static Block parse(byte[] bytes, boolean mayBeSparse) {
        var in = new ByteReader(bytes);
        if (bytes.length == 0 || in.oneByte() != SEALED) {
            return parse(bytes, List.of(), 0, mayBeSparse);
        }
        List<Seal> seals = LongStream.range(0, in.upTo(Seal.MOST_ON_A_BLOCK))
                .mapToObj(_ -> Seal.readFrom(in))
                .toList();
        MalformedException.unless(
                Checksums.of(bytes, 0, in.position()) == in.fixedInt() && !seals.isEmpty(),
                "seals fail their checksum");
        Block block = parse(bytes, seals, in.position(), false);
        Seal.requireBounded(seals, block);
        return block;
    }

    /** For the block inside a seal, which has no seals of its own. */
    static Block parseOriginal(byte[] bytes) {
        return parse(bytes, List.of(), 0, false).requireFewClocks();
    }

    private static Block parse(byte[] bytes, List<Seal> seals, int from, boolean mayBeSparse) {
        int end = bytes.length - Integer.BYTES;
        MalformedException.unless(end > from && bytes.length - from <= MAX_BYTES, "block is too short or too long");
        int expected = new ByteReader(bytes, end, Integer.BYTES).fixedInt();
        MalformedException.unless(Checksums.of(bytes, from, end) == expected, "block fails its checksum");
        try (BitUnpacker unpacker = new BitUnpacker(bytes, from, end)) {
            return new Block(bytes, seals, from, BlockHeader.readFrom(unpacker, mayBeSparse), unpacker.in.position());
        }
    }

    /** As {@link #parse}, for one of many that a peer has sent at once. A sparse block is refused. */
    public static Block parseFromPeer(byte[] bytes) {
        return parse(bytes, false).requireFewClocks();
    }

    private Block requireFewClocks() {
        MalformedException.unless(!hasTooManyClocks(), "a block has more clocks than its bytes can name");
        return this;
    }

    static Block encode(DecodedBlock decoded) {
        return encode(
                decoded,
                decoded.highestStamp(),
                null,
                packer -> BlockBody.write(decoded, new LogOrder(decoded.ranges()), packer));
    }

    /** @param offsets see {@link #offsetsOfRows} */
    static Block encodeSparse(DecodedBlock decoded, long highestStamp, int[] offsets, boolean isContinued) {
        Block block = encode(decoded, highestStamp, new BlockHeader.Sparse(decoded.size(), isContinued), packer -> {
            packer.numbers(IntStream.range(0, offsets.length)
                    .map(row -> offsets[row] - (row == 0 ? 0 : offsets[row - 1] + 1))
                    .toArray());
            if (decoded.size() > 0) {
                BlockBody.write(decoded, new SparseOrder(decoded.ranges()), packer);
            }
        });
        block.spare = new WeakReference<>(decoded);
        return block;
    }

    private static Block encode(
            DecodedBlock decoded, long highestStamp, BlockHeader.@Nullable Sparse sparse, Consumer<BitPacker> body) {
        long rawBytes = decoded.rawBytes();
        MalformedException.unless(rawBytes <= MAX_BYTES, "a write is too large for a block");
        BlockHeader header = new BlockHeader((int) rawBytes, highestStamp, decoded.ranges(), sparse);
        ByteWriter out = new ByteWriter(256 + 20 * decoded.size());
        try (BitPacker packer = new BitPacker(out)) {
            header.writeTo(packer);
            int bodyOffset = out.size();
            body.accept(packer);
            out.fixedInt(Checksums.of(out.buffer(), 0, out.size()));
            MalformedException.unless(out.size() <= MAX_BYTES, "a write is too large for a block");
            return new Block(out.toBytes(), List.of(), 0, header, bodyOffset);
        }
    }

    /** Not a copy. */
    public byte[] bytes() {
        return bytes;
    }

    public List<Seal> seals() {
        return seals;
    }

    public boolean isSealed() {
        return !seals.isEmpty();
    }

    public Block withSeal(Seal more) {
        return withSeals(Stream.concat(seals.stream(), Stream.of(more)).toList());
    }

    public Block unsealed() {
        return isSealed() ? withSeals(List.of()) : this;
    }

    public Block withSeals(List<Seal> others) {
        var front = new ByteWriter();
        if (!others.isEmpty()) {
            front.oneByte(SEALED).list(others, Seal::writeTo);
            front.fixedInt(Checksums.of(front.buffer(), 0, front.size()));
        }
        byte[] all = Arrays.copyOf(front.buffer(), front.size() + unsealedBytes());
        System.arraycopy(bytes, headerOffset, all, front.size(), unsealedBytes());
        var block = new Block(all, others, front.size(), header, bodyOffset - headerOffset + front.size());
        block.spare = spare;
        return block;
    }

    /** This and the next two leave the seals out. */
    public int unsealedBytes() {
        return bytes.length - headerOffset;
    }

    public int checksum() {
        return new ByteReader(bytes, bytes.length - Integer.BYTES, Integer.BYTES).fixedInt();
    }

    /** SHA-256. */
    public byte[] digest() {
        MessageDigest sha = Checksums.sha256();
        sha.update(bytes, headerOffset, unsealedBytes());
        return sha.digest();
    }

    /** Whether it has a write in a collection that no train may change. Costs nothing once the block has been verified. */
    public boolean hasAnyForDepotsOnly() {
        return hasAnyForDepotsOnly instanceof Boolean known ? known : hasAnyForDepotsOnly(decode());
    }

    private static boolean hasAnyForDepotsOnly(DecodedBlock decoded) {
        return decoded.shapes().stream().anyMatch(shape -> Key.isForDepotsOnly(shape.collection()));
    }

    /** The ticks of its ranges, each of which takes one position in a log. */
    public int writeCount() {
        return writeCount;
    }

    /** Fewer than {@link #writeCount} only if it is sparse. */
    public int rowCount() {
        return header.sparse() instanceof BlockHeader.Sparse sparse ? sparse.rows() : writeCount;
    }

    /** See {@link SparseBlocks}. */
    public boolean isSparse() {
        return header.sparse() != null;
    }

    /** Whether the next block in its log may have causes of its writes, so that the two must be shown together. */
    public boolean isContinued() {
        return header.sparse() instanceof BlockHeader.Sparse sparse && sparse.isContinued();
    }

    /** Each row's position in the log, counted from the block's. Repacking leaves every row at its position. */
    public int[] offsetsOfRows() {
        int[] offsets = new int[rowCount()];
        if (isSparse()) {
            try (BitUnpacker unpacker = openBody()) {
                offsets = unpacker.numbers(rowCount()).allBelow(writeCount);
            }
        }
        for (int row = 1; row < offsets.length; row++) {
            offsets[row] += offsets[row - 1] + 1;
        }
        return offsets;
    }

    /** About how much memory {@link #decoded} takes, with names counted once for every write that has them. */
    public int rawBytes() {
        return header.rawBytes();
    }

    public TickRanges ranges() {
        return header.ranges();
    }

    public long highestStamp() {
        return header.highestStamp();
    }

    /**
     * Proves that the block decodes, matches its header, and holds only legal writes. A peer's block must pass before
     * it is logged, since the store may reject nothing that the log holds.
     *
     * @throws MalformedException if not
     */
    public void verify() {
        DecodedBlock decoded = peek();
        if (rawBytes() <= (long) MAX_SPARE_GROWTH * bytes.length) {
            spare = new SoftReference<>(decoded);
        }
    }

    /**
     * Whether its header takes far more memory than bytes, which only made-up clocks allow, since real ids do not pack. Such
     * a block is neither made nor taken from a peer.
     */
    boolean hasTooManyClocks() {
        return ranges().size() > unsealedBytes() / LEAST_BYTES_A_CLOCK;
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
        if (!ranges().openings().isEmpty()) {
            decoded().tags.requireParentsFirst();
        }
    }

    /**
     * For a block that is about to follow so many writes, which are counted only if it matters.
     *
     * @throws MalformedException if a stamp is one that they could not have led up to
     */
    public void requireReachableStamps(LongSupplier writesBefore) {
        if (Stamps.isReserved(highestStamp())) {
            // Row by row, so that it passes again however it is cut and joined on its way.
            long writes = writesBefore.getAsLong() + writeCount - rowCount();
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

    /** As {@link #decoded}, but it leaves the work of {@link #verify} for the next caller. */
    public DecodedBlock peek() {
        return spare instanceof Reference<DecodedBlock> kept && kept.get() instanceof DecodedBlock decoded
                ? decoded
                : decode();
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

    private BitUnpacker openBody() {
        return new BitUnpacker(bytes, bodyOffset, bytes.length - Integer.BYTES);
    }

    private DecodedBlock readSparse(BitUnpacker unpacker) {
        unpacker.numbers(rowCount());
        return rowCount() == 0
                ? SparseBlocks.gather(ranges(), List.of())
                : BlockBody.read(rowCount(), rawBytes(), new SparseOrder(ranges()), unpacker);
    }

    private DecodedBlock decode() {
        try (BitUnpacker unpacker = openBody()) {
            DecodedBlock decoded = isSparse()
                    ? readSparse(unpacker)
                    : BlockBody.read(writeCount, rawBytes(), new LogOrder(ranges()), unpacker);
            MalformedException.unless(
                    isSparse() || decoded.highestStamp() == highestStamp(), "stamps do not match the header");
            hasAnyForDepotsOnly = hasAnyForDepotsOnly(decoded);
            return decoded;
        }
    }
}
