package tideline.record.block;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each kind of value should cost little more than the randomness that went into it. */
class TextColumnTest {
    private static final int ROWS = 10_000;

    private final Random random = new Random();

    @Test
    void numbersCostTheirRange() {
        assertBitsEach(11, _ -> Integer.toString(1_430_000 + random.nextInt(1_024)));
        assertBitsEach(21, _ -> "51.%06d".formatted(random.nextInt(1_000_000)));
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

    private static void assertBitsEach(int most, IntFunction<String> valueOfRow) {
        List<String> values = IntStream.range(0, ROWS).mapToObj(valueOfRow).toList();
        byte[] text = (String.join("", values) + " ".repeat(Slices.SLACK)).getBytes(ISO_8859_1);
        long[] slices = new long[ROWS];
        Arrays.setAll(
                slices,
                row -> Slices.of(
                        row == 0 ? 0 : Slices.end(slices[row - 1]),
                        values.get(row).length()));
        int[] rows = Groups.all(ROWS);
        byte[] packed = ColumnWriter.pack(text, writer -> {
            writer.origins(1, new int[ROWS], new long[ROWS]);
            writer.texts(slices, rows);
        });
        try (ColumnReader reader = new ColumnReader(packed)) {
            reader.origins(1, new int[ROWS], new long[ROWS]);
            List<String> read = Arrays.stream(reader.texts(rows))
                    .mapToObj(
                            slice -> new String(reader.text(), Slices.offset(slice), Slices.length(slice), ISO_8859_1))
                    .toList();
            assertEquals(values, read);
        }
        assertTrue(8 * packed.length <= most * ROWS, () -> 8.0 * packed.length / ROWS + " bits each");
    }
}
