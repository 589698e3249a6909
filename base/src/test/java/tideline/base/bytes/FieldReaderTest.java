package tideline.base.bytes;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class FieldReaderTest {
    @Test
    void fieldsAreReadInAnyOrderAndUnknownOnesAreSkipped() {
        FieldReader in = reader(bytesOf(out -> out.number(1, -7)
                .string(90, "from a later release")
                .groups(
                        2,
                        List.of("a", "ü"),
                        (name, group) -> group.number(9, 3).string(1, name))
                .number(91, 5)
                .flag(3, true)));

        assertTrue(in.flag(3));
        assertEquals(List.of("a", "ü"), in.groups(2, 2, group -> group.string(1)));
        assertEquals(-7, in.number(1));
    }

    @Test
    void aMissingFieldReadsAsZeroOrEmptyUnlessItIsRequired() {
        FieldReader in = reader(new byte[0]);

        assertEquals(0, in.number(1));
        assertFalse(in.flag(1));
        assertEquals("", in.string(1));
        assertEquals(Optional.empty(), in.optional(1, ByteReader::varLong));
        assertThrows(MalformedException.class, () -> in.value(1, ByteReader::varLong));
    }

    @Test
    void numbersAndListsBeyondTheirBoundsAreRefused() {
        FieldReader in = reader(bytesOf(out -> out.number(1, 11).string(2, "a").string(2, "b")));

        assertThrows(MalformedException.class, () -> in.numberUpTo(1, 10));
        assertThrows(MalformedException.class, () -> in.string(2));
    }

    @Test
    void aValueMustBeReadToItsEndAndNoFurther() {
        FieldReader in =
                reader(bytesOf(out -> out.value(1, inner -> inner.fixedInt(4)).string(2, "following")));

        assertThrows(MalformedException.class, () -> in.value(1, ByteReader::oneByte));
        assertThrows(MalformedException.class, () -> in.value(1, ByteReader::fixedLong));
    }

    @Test
    void aCutFieldIsRefusedEvenIfNobodyAsksForIt() {
        byte[] whole = bytesOf(out -> out.number(1, 4).string(2, "text"));

        assertThrows(
                MalformedException.class,
                () -> reader(Arrays.copyOf(whole, whole.length - 1)).number(1));
    }

    private static byte[] bytesOf(Consumer<FieldWriter> write) {
        ByteWriter out = new ByteWriter();
        write.accept(new FieldWriter(out));
        return out.toBytes();
    }

    private static FieldReader reader(byte[] bytes) {
        return new FieldReader(new ByteReader(bytes));
    }
}
