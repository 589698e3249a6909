package tideline.record.block;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tideline.base.bytes.MalformedException;
import tideline.clock.CausalContext;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Write;

class SealTest {
    private static final long CLOCK = 7;
    private static final Seal SEAL = new Seal(1, new byte[] {1, 2, 3}, Needs.NONE, null);

    @Test
    void aSealedBlockIsReadBackWithItsSealAndUnsealsToTheSameBytes() {
        Block plain = blockOf("x", 1, 5);
        Block read = Block.parse(plain.withSeal(SEAL).bytes());

        assertEquals(plain.writes(), read.writes());
        assertArrayEquals(SEAL.signature(), read.seals().getFirst().signature());
        assertArrayEquals(plain.digest(), read.digest());
        assertEquals(plain, read.unsealed());
    }

    @Test
    void everyDamagedByteOfASealedBlockIsNoticed() {
        byte[] sound = after(2, blockOf("x", 1, 5).withSeal(SEAL)).bytes();
        for (int at = 0; at < sound.length; at++) {
            byte[] damaged = sound.clone();
            damaged[at] ^= 0x11;
            assertThrows(MalformedException.class, () -> Block.parse(damaged), "byte " + at);
        }
    }

    @Test
    void aBlockThatIsCutTwiceStillCarriesWhatWasSigned() {
        Block plain = blockOf("x", 1, 5);
        Block cut = Block.parse(after(3, after(1, plain.withSeal(SEAL))).bytes());

        assertEquals(plain.writes().subList(3, 5), cut.writes());
        assertEquals(plain, cut.seals().getFirst().signedFor(cut));
        assertEquals(2, provenRows(cut));
    }

    @Test
    void joiningFewOrManySealedBlocksLeavesEveryWriteProven() {
        for (int count : new int[] {3, 1_000}) {
            List<Block> joined = Blocks.join(LongStream.rangeClosed(1, count)
                    .mapToObj(tick -> blockOf("x", tick, tick).withSeal(SEAL))
                    .toList());

            assertEquals(
                    count,
                    joined.stream()
                            .mapToInt(block -> provenRows(Block.parse(block.bytes())))
                            .sum());
        }
    }

    @Test
    void aSealDoesNotCoverAnAlteredValueOrAnAddedWrite() {
        Block altered = encode("x", List.of(put(1, "1"), put(2, "99"), put(3, "3")));

        assertEquals(
                "{0}",
                new Seal(1, new byte[0], Needs.NONE, blockOf("x", 1, 2))
                        .rowsOf(altered)
                        .toString());
    }

    @Test
    void aSealDoesNotCoverAClockThatIsGivenAnotherWriter() {
        assertTrue(new Seal(1, new byte[0], Needs.NONE, blockOf("x", 1, 2))
                .rowsOf(blockOf("y", 1, 2))
                .isEmpty());
    }

    @Test
    void sealsDoNotNest() {
        Block block = blockOf("x", 1, 2);
        byte[] nested = block.withSeal(new Seal(1, new byte[0], Needs.NONE, block.withSeal(SEAL)))
                .bytes();

        assertThrows(MalformedException.class, () -> Block.parse(nested));
    }

    private static int provenRows(Block block) {
        var rows = new BitSet();
        block.seals().forEach(seal -> rows.or(seal.rowsOf(block)));
        return rows.cardinality();
    }

    private static Block after(long tick, Block block) {
        return Blocks.without(List.of(block), CausalContext.ofTicks(ClockMap.of(List.of(new Tag(CLOCK, tick)))))
                .getFirst();
    }

    private static Block blockOf(String writer, long firstTick, long lastTick) {
        return encode(
                writer,
                LongStream.rangeClosed(firstTick, lastTick)
                        .mapToObj(tick -> put(tick, "" + tick))
                        .toList());
    }

    private static Block encode(String writer, List<Write> writes) {
        var lineage = new Lineage();
        lineage.add(new Clock(CLOCK, writer, List.of()));
        return Blocks.encode(writes, lineage).getFirst();
    }

    private static Write put(long tick, String value) {
        return new Write(
                new Tag(CLOCK, tick),
                tick,
                Op.PUT,
                Merge.LATEST,
                new Key("notes", "n" + tick),
                List.of(Field.of("n", value)),
                List.of());
    }
}
