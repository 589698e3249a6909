package tideline.record.block;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import tideline.clock.ByteReader;
import tideline.clock.ByteWriter;
import tideline.clock.Clock;
import tideline.clock.MalformedException;
import tideline.clock.Spans;
import tideline.record.Write;

/**
 * A run of writes in log order, packed for disk and wire alike. Immutable, and readable with no other block at hand.
 *
 * <p>The header says which writes are inside, so a source can choose and send a block without opening it.
 */
public final class Block {
    /** No block is longer, and none is larger when decoded. */
    public static final int MAX_BYTES = 32 << 20;

    public static final int MAX_WRITES = 1 << 16;

    private static final int VERSION = 1;

    private final byte[] bytes;
    private final Spans spans;
    private final int writeCount;
    private final int rawBytes;
    private final long highestStamp;
    private final int bodyOffset;

    private Block(byte[] bytes, Spans spans, int rawBytes, long highestStamp, int bodyOffset) {
        this.bytes = bytes;
        this.spans = spans;
        this.writeCount = (int) spans.writeCount();
        this.rawBytes = rawBytes;
        this.highestStamp = highestStamp;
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
        MalformedException.unless(checksum(bytes, end) == expected, "block fails its checksum");
        ByteReader in = new ByteReader(bytes, 0, end);
        MalformedException.unless(in.oneByte() == VERSION, "unknown block version");
        int rawBytes = (int) in.upTo(MAX_BYTES);
        long highestStamp = in.fixedLong();
        Spans spans = readSpans(in);
        MalformedException.unless(spans.writeCount() > 0 && spans.writeCount() <= MAX_WRITES, "bad count of writes");
        return new Block(bytes, spans, rawBytes, highestStamp, in.position());
    }

    static Block encode(Batch batch, Spans spans) {
        long rawBytes = batch.rawBytes();
        MalformedException.unless(rawBytes <= MAX_BYTES, "a write is too large for a block");
        ByteWriter out = new ByteWriter(128 + 24 * batch.size());
        out.oneByte(VERSION).varLong(rawBytes).fixedLong(batch.highestStamp());
        writeSpans(spans, out);
        int bodyOffset = out.size();
        RowCodec.write(batch, spans, out);
        out.fixedInt(checksum(out.buffer(), out.size()));
        return new Block(out.toBytes(), spans, (int) rawBytes, batch.highestStamp(), bodyOffset);
    }

    /** Not a copy. */
    public byte[] bytes() {
        return bytes;
    }

    public int writeCount() {
        return writeCount;
    }

    /** About how much memory {@link #batch} takes, with names counted once for every write that has them. */
    public int rawBytes() {
        return rawBytes;
    }

    public Spans spans() {
        return spans;
    }

    public long highestStamp() {
        return highestStamp;
    }

    /**
     * Proves that the block decodes, matches its header, and holds only legal writes. A peer's block must pass before
     * it is logged, since the store may reject nothing that the log holds.
     *
     * @throws MalformedException if not
     */
    public void verify() {
        Batch batch = batch();
        MalformedException.unless(batch.highestStamp() == highestStamp, "highest stamp does not match the header");
        MalformedException.unless(batch.rawBytes() == rawBytes, "size does not match the header");
        batch.check();
    }

    /** Decodes the block anew. */
    public Batch batch() {
        ByteReader body = new ByteReader(bytes, bodyOffset, bytes.length - Integer.BYTES - bodyOffset);
        Batch batch = RowCodec.read(body, spans, rawBytes);
        body.expectEnd();
        return batch;
    }

    /** Decodes the block anew, into objects. */
    public List<Write> writes() {
        return IntStream.range(0, writeCount).mapToObj(batch()::write).toList();
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Block block && Arrays.equals(bytes, block.bytes);
    }

    @Override
    public int hashCode() {
        return spans.hashCode();
    }

    @Override
    public String toString() {
        return "block of " + writeCount + " writes in " + bytes.length + " bytes";
    }

    private static void writeSpans(Spans spans, ByteWriter out) {
        out.varLong(spans.size());
        for (int i = 0; i < spans.size(); i++) {
            out.fixedLong(spans.clock(i)).varLong(spans.firstTick(i)).varLong(spans.lastTick(i) - spans.firstTick(i));
        }
        out.list(spans.openings(), Clock::writeTo);
    }

    private static Spans readSpans(ByteReader in) {
        long[] clocks = new long[in.count(10)];
        long[] firstTicks = new long[clocks.length];
        long[] lastTicks = new long[clocks.length];
        for (int i = 0; i < clocks.length; i++) {
            clocks[i] = in.fixedLong();
            firstTicks[i] = in.tick();
            lastTicks[i] = firstTicks[i] + in.upTo(MAX_WRITES);
        }
        return new Spans(clocks, firstTicks, lastTicks, in.list(Clock::readFrom));
    }

    private static int checksum(byte[] bytes, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, 0, length);
        return (int) crc.getValue();
    }
}
