package tideline.record.block;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.clock.TickRanges;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.column.BitPacker;
import tideline.record.column.ValueSyntax;

/** A peer can put a good checksum on anything. Set JAZZER_FUZZ=1 to search; otherwise only the seeds are run. */
class HostileBlockTest {
    private static final TickRanges FULL_BLOCK =
            new TickRanges(new long[] {1}, new long[] {2}, new long[] {1 + Block.MAX_WRITES}, List.of());

    /** Without their checksums. The small ones are not compressed, which lets a fuzzer reach their literals. */
    static Stream<byte[]> seeds() {
        return IntStream.range(0, 60).mapToObj(seed -> contentsOf(seed, 1 + seed * seed / 12));
    }

    @MethodSource("seeds")
    @FuzzTest(maxDuration = "5m")
    void anyBytesAreRefusedOrAreASoundBlock(byte[] contents) {
        assertRefusedOrSound(contents == null ? new byte[0] : contents);
    }

    @Test
    void randomDamageIsRefusedOrLeavesASoundBlock() {
        long seed = new Random().nextLong();
        Random random = new Random(seed);
        for (int block = 0; block < 100; block++) {
            byte[] contents = contentsOf(random.nextLong(), random.nextInt(1, 200));
            for (int attempt = 0; attempt < 100; attempt++) {
                byte[] damaged = contents.clone();
                damaged[random.nextInt(damaged.length)] ^= (byte) (1 << random.nextInt(8));
                try {
                    assertRefusedOrSound(damaged);
                } catch (RuntimeException | AssertionError e) {
                    throw new AssertionError("seed " + seed, e);
                }
            }
        }
    }

    @Test
    void everyFlippedBitAndEveryCutFailsTheChecksum() {
        byte[] bytes = withChecksum(contentsOf(1, 10));
        for (int bit = 0; bit < 8 * bytes.length; bit++) {
            byte[] flipped = bytes.clone();
            flipped[bit / 8] ^= (byte) (1 << (bit % 8));
            byte[] cut = Arrays.copyOf(bytes, bit / 8);
            assertThrows(MalformedException.class, () -> Block.parse(flipped));
            assertThrows(MalformedException.class, () -> Block.parse(cut));
        }
    }

    @Test
    void aFrameCannotInflateBeyondWhatTheHeaderAllows() {
        byte[] zeros = new byte[64 << 20];
        for (int declared : new int[] {1_000, zeros.length}) {
            assertRefusedWithin(1 << 20, 1_000, body -> {
                body.out.varLong(declared).varLong(0);
                body.bytes(zeros, zeros.length);
            });
        }
    }

    @Test
    void aWideShapeCannotBeMultipliedByItsRows() {
        List<String> names = IntStream.range(0, 10_000).mapToObj(i -> "f" + i).toList();
        ByteWriter literals = new ByteWriter().varLong(1);
        new WriteShape("c", Op.PUT, Merge.KEEP, names).writeTo(new FieldNameLists.Writer(literals));
        assertRefusedWithin(8 << 20, Block.MAX_BYTES, body -> {
            body.out.varLong(literals.size()).varLong(0);
            body.bytes(literals.buffer(), literals.size());
            body.numbers(new int[Block.MAX_WRITES]);
        });
    }

    @Test
    void aHeaderCannotHideAChangeToUsers() {
        var lineage = new Lineage();
        lineage.add(new Clock(1, "depot-1", List.of()));
        List<Write> writes = IntStream.rangeClosed(1, 3)
                .mapToObj(tick -> new Write(
                        new Tag(1, tick),
                        tick,
                        Op.PATCH,
                        Merge.LATEST,
                        new Key(tick < 3 ? Key.USERS : "notes", "ann"),
                        List.of(),
                        List.of()))
                .toList();
        Block honest = Block.parse(Blocks.encode(writes, lineage).getFirst().bytes());
        honest.verify();
        assertEquals(List.of(new Tag(1, 2)), honest.lastUserChanges().heads());

        try (BitPacker packer = new BitPacker(new ByteWriter())) {
            new BlockHeader(
                            honest.rawBytes(),
                            honest.highestStamp(),
                            honest.ranges(),
                            ClockMap.EMPTY,
                            false,
                            honest.rowCount())
                    .writeTo(packer);
            BlockBody.write(honest.decoded(), packer);
            Block forged = Block.parse(withChecksum(packer.out.toBytes()));
            assertTrue(assertThrows(MalformedException.class, forged::verify)
                    .getMessage()
                    .contains("users"));
        }
    }

    private static void assertRefusedWithin(long allocatedBytes, int rawBytes, Consumer<BitPacker> writeBody) {
        try (BitPacker packer = new BitPacker(new ByteWriter())) {
            new BlockHeader(rawBytes, 0, FULL_BLOCK, ClockMap.EMPTY, false, Block.MAX_WRITES).writeTo(packer);
            writeBody.accept(packer);
            Block bomb = Block.parse(withChecksum(packer.out.toBytes()));
            assertThrows(MalformedException.class, bomb::verify);
            // The second time, no classes are loaded.
            ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
            long before = threads.getCurrentThreadAllocatedBytes();
            assertThrows(MalformedException.class, bomb::verify);
            assertTrue(threads.getCurrentThreadAllocatedBytes() - before < allocatedBytes);
        }
    }

    /** Once logged, a block will be joined and filtered too, and none of that may fail. */
    private static void assertRefusedOrSound(byte[] contents) {
        Block block;
        try {
            block = Block.parse(withChecksum(contents));
            block.verify();
        } catch (MalformedException _) {
            return;
        }
        assertLegal(block.decoded());
        RandomWrites other = new RandomWrites(-2);
        List<Write> more = other.next(1);
        if (block.ranges().indexOf(more.getFirst().tag().clock()) < 0) {
            List<Block> joined = Blocks.join(
                    List.of(block, Blocks.encode(more, other.lineage).getFirst()));
            joined.forEach(Block::verify);
            assertEquals(
                    Stream.concat(block.writes().stream(), more.stream()).toList(),
                    joined.stream().flatMap(part -> part.writes().stream()).toList());
        }
    }

    /** A reader proves most values legal without looking at them, so this looks. */
    private static void assertLegal(DecodedBlock decoded) {
        for (int row = 0; row < decoded.size(); row++) {
            assertTrue(ValueSyntax.isUtf8(decoded.text(), decoded.idOffset(row), decoded.idLength(row)));
            for (Field field : decoded.write(row).fields()) {
                assertTrue(
                        field.json() instanceof byte[] json
                                ? ValueSyntax.isJson(json, 0, json.length)
                                : decoded.shape(row).op() == Op.PATCH,
                        field::toString);
            }
        }
    }

    private static byte[] contentsOf(long seed, int count) {
        RandomWrites source = new RandomWrites(seed);
        byte[] bytes =
                Blocks.encode(source.next(count), source.lineage).getFirst().bytes();
        return Arrays.copyOf(bytes, bytes.length - Integer.BYTES);
    }

    private static byte[] withChecksum(byte[] contents) {
        CRC32C crc = new CRC32C();
        crc.update(contents);
        return new ByteWriter().raw(contents).fixedInt((int) crc.getValue()).toBytes();
    }
}
