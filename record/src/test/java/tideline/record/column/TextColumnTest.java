package tideline.record.column;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import tideline.base.bytes.MalformedException;
import tideline.record.block.Block;
import tideline.record.block.RandomWrites;

/** Each kind of value should cost little more than the randomness that went into it. */
class TextColumnTest {
    private static final int ROWS = 10_000;
    private static final List<String> HARMS = List.of(
            "0", "-", ".", "e", "\"", "\\", "\\u", " ", ",", ":", "]", "{", "\n", "\u00c3", "\u00fe", "a".repeat(24));

    private final Random random = new Random();

    @Test
    void numbersCostTheirRange() {
        assertBitsEach(11, _ -> Integer.toString(1_430_000 + random.nextInt(1_024)));
        assertBitsEach(21, _ -> "51.%06d".formatted(random.nextInt(1_000_000)));
    }

    @Test
    void aRareChoiceCostsWellUnderABit() {
        List<String> flags = IntStream.range(0, ROWS)
                .mapToObj(_ -> "" + (random.nextInt(20) == 0))
                .toList();
        assertTrue(8 * pack(flags).length < ROWS / 2);
    }

    @Test
    void sequencesCostTheirJitter() {
        assertBitsEach(4, row -> Long.toString(1_800_000_000_000L + 1_000L * row + random.nextInt(4)));
    }

    @Test
    void objectsCostTheirNumbers() {
        assertBitsEach(
                18,
                _ -> "{\"x\":[%d,%d],\"ok\":%b}"
                        .formatted(random.nextInt(256), random.nextInt(256), random.nextBoolean()));
    }

    @Test
    void uuidsCostTheirRandomBits() {
        assertBitsEach(124, _ -> "\"" + UUID.randomUUID() + "\"");
    }

    @Test
    void bytesThatAreNotTextSurvive() {
        assertBitsEach(64, row -> "\u00ff" + row + "\u00fe");
    }

    @Test
    void referencesCostTheirChoiceHoweverLongTheyAre() {
        List<UUID> sites = Stream.generate(UUID::randomUUID).limit(64).toList();
        assertBitsEach(8, _ -> "{\"site\":\"" + sites.get(random.nextInt(64)) + "\"}");
    }

    @Test
    void hashesAndTimesAreNumbers() {
        assertBitsEach(129, _ -> "\"%016X%016X\"".formatted(random.nextLong(), random.nextLong()));
        assertBitsEach(4, row -> "\"%tFT%<tT.%<tL\"".formatted(1_800_000_000_000L + 7 * row + random.nextInt(4)));
    }

    @Test
    void arraysOfAnyLengthCostTheirMembers() {
        assertBitsEach(
                255,
                _ -> Arrays.toString(random.ints(random.nextInt(50), -256, 256).toArray()));
    }

    @Test
    void wordsCostTheirChoiceEvenInAnObjectOrAmongNulls() {
        List<String> words = Stream.generate(() -> Long.toString(random.nextLong(1L << 30), 36))
                .limit(64)
                .toList();
        IntFunction<String> note =
                _ -> random.ints(10, 0, 64).mapToObj(words::get).collect(joining(" ", "\"", "\""));
        assertBitsEach(64, row -> row % 100 == 0 ? "null" : "{\"n\":" + row + ",\"note\":" + note.apply(row) + "}");
    }

    /** A writer checks nothing, so it will build illegal values into templates, vocabularies and labels alike. */
    @Property(tries = 3_000)
    void valuesAreRefusedJustIfOneIsNotJson(@ForAll long seed) {
        Random choices = new Random(seed);
        List<String> values = new ArrayList<>();
        String harm = HARMS.get(choices.nextInt(HARMS.size()));
        int place = choices.nextInt(1 << choices.nextInt(6));
        int oneIn = 1 << choices.nextInt(8);
        for (String legal : new RandomWrites(seed).column(choices.nextInt(6, 150))) {
            String value = new String(legal.getBytes(UTF_8), ISO_8859_1);
            int at = Math.min(place, value.length());
            values.add(choices.nextInt(oneIn) == 0 ? value.substring(0, at) + harm + value.substring(at) : value);
        }
        byte[] packed = pack(values);
        assertEquals(values, unpack(packed, values.size(), ColumnReader::texts));
        if (values.stream().allMatch(value -> ValueSyntax.isJson(value.getBytes(ISO_8859_1), 0, value.length()))) {
            assertEquals(values, unpack(packed, values.size(), ColumnReader::values));
        } else {
            assertThrows(MalformedException.class, () -> unpack(packed, values.size(), ColumnReader::values));
        }
    }

    @Test
    void aHoleCannotCutAnEscapeShort() {
        List<String> values = new ArrayList<>(Collections.nCopies(10, "\"\\uab05\""));
        values.add("\"\\uab5\"");
        assertThrows(MalformedException.class, () -> unpack(pack(values), values.size(), ColumnReader::values));
    }

    private static void assertBitsEach(int most, IntFunction<String> valueOfRow) {
        List<String> values = IntStream.range(0, ROWS).mapToObj(valueOfRow).toList();
        byte[] packed = pack(values);
        assertEquals(values, unpack(packed, ROWS, ColumnReader::texts));
        assertTrue(8 * packed.length <= most * ROWS, () -> 8.0 * packed.length / ROWS + " bits each");
    }

    private static byte[] pack(List<String> values) {
        byte[] text = (String.join("", values) + " ".repeat(TextSlices.SLACK)).getBytes(ISO_8859_1);
        long[] slices = new long[values.size()];
        Arrays.setAll(
                slices,
                row -> TextSlices.of(
                        row == 0 ? 0 : TextSlices.end(slices[row - 1]),
                        values.get(row).length()));
        return ColumnWriter.pack(text, writer -> {
            writer.origins(1, new int[slices.length], new long[slices.length]);
            writer.texts(slices);
        });
    }

    private static List<String> unpack(byte[] packed, int count, BiFunction<ColumnReader, Integer, TextColumn> read) {
        try (ColumnReader reader = new ColumnReader(packed, Block.MAX_BYTES, new TextBuffer())) {
            reader.origins(1);
            return IntStream.range(0, count)
                    .mapToLong(read.apply(reader, count)::next)
                    .mapToObj(slice ->
                            new String(reader.text(), TextSlices.offset(slice), TextSlices.length(slice), ISO_8859_1))
                    .toList();
        }
    }
}
