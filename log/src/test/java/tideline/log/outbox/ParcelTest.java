package tideline.log.outbox;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.record.block.Block;
import tideline.record.block.Blocks;

class ParcelTest {
    private final Random random = new Random(1);
    private final Parcel parcel = new MadeUpParcels(1, 5).next(20).withSignature(new byte[] {1, 2});

    @Test
    void needsSurviveCodingAgainstAnyBase() {
        for (int i = 0; i < 2000; i++) {
            ClockMap base = anyMap();
            Parcel needy = Parcel.of(anyMap(), parcel.blocks());
            assertEquals(needy, Parcel.readFrom(new ByteReader(bytesOf(needy, base)), base));
        }
    }

    @Test
    void aTruncatedParcelIsMalformed() {
        byte[] bytes = bytesOf(parcel, ClockMap.EMPTY);
        assertEquals(parcel, Parcel.readFrom(new ByteReader(bytes), ClockMap.EMPTY));
        for (int length = 0; length < bytes.length; length++) {
            var in = new ByteReader(bytes, 0, length);
            assertThrows(MalformedException.class, () -> Parcel.readFrom(in, ClockMap.EMPTY));
        }
    }

    @Test
    void theSignedBytesCoverTheNeedsButNotTheSignature() {
        assertArrayEquals(
                parcel.signedBytes(), parcel.withSignature(new byte[] {9}).signedBytes());
        assertFalse(Arrays.equals(
                Parcel.of(ClockMap.EMPTY, parcel.blocks()).signedBytes(),
                Parcel.of(parcel.lastTags(), parcel.blocks()).signedBytes()));
    }

    @Test
    void aParcelOfATrimmedBlockCanBeReadBack() {
        Block whole = new MadeUpParcels(1, 5).next(20).blocks().getFirst();
        var held = CausalContext.ofTicks(
                ClockMap.of(List.of(whole.writes().getFirst().tag())));
        Block trimmed = Blocks.trim(whole, held).getFirst();
        assertTrue(trimmed.isTrimmed());

        byte[] bytes = bytesOf(Parcel.of(ClockMap.EMPTY, List.of(trimmed)), ClockMap.EMPTY);

        assertEquals(
                trimmed.writes(),
                Parcel.readFrom(new ByteReader(bytes), ClockMap.EMPTY)
                        .blocks()
                        .getFirst()
                        .writes());
    }

    private ClockMap anyMap() {
        return ClockMap.of(LongStream.range(-6, 6)
                .filter(_ -> random.nextInt(4) > 0)
                .mapToObj(clock -> new Tag(clock, 1 + random.nextInt(3)))
                .toList());
    }

    private static byte[] bytesOf(Parcel parcel, ClockMap base) {
        var out = new ByteWriter();
        parcel.writeTo(out, base);
        return out.toBytes();
    }
}
