package tideline.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TopKeysTest {
    private static final Sort SORT = new Sort(
            List.of(new Sort.By(new FieldPath(List.of("a")), true), new Sort.By(new FieldPath(List.of("b")), false)));

    private final long seed = new Random().nextLong();
    private final Random random = new Random(seed);
    private int reads;

    @Test
    void valuesThatDifferOnlyBeyondWhatIsKeptStillSortExactly() {
        assertSorts(500, 100, () -> "x".repeat(random.nextInt(250, 258)) + random.nextInt(3));
    }

    @Test
    void longValuesThatDifferEarlyTakeOnePassAndAreNotReadAgain() {
        assertSorts(300, 200, () -> random.nextLong() + "x".repeat(50_000));
        assertTrue(reads <= 3, reads + " records were read again");
    }

    @Test
    void valuesThatShareALongStartAreReadAgainAboutOnceEach() {
        assertSorts(500, 499, () -> "x".repeat(1_000 + random.nextInt(5)) + random.nextLong());
        assertTrue(reads < 600, reads + " records were read again");
    }

    /** Many then part from the anchor at one place and in one way, so their offset codes are equal. */
    @Test
    void valuesThatShareStartsOfManyLengthsStillSortExactly() {
        assertSorts(500, 499, () -> "x".repeat(1_000 + random.nextInt(200)) + random.nextLong());
    }

    private void assertSorts(int count, int limit, Supplier<String> texts) {
        Supplier<byte[]> values =
                () -> JsonValue.parse(('"' + texts.get() + '"').getBytes(UTF_8)).key();
        List<SortKey> keys = IntStream.range(0, count)
                .mapToObj(id -> new SortKey(List.of(values.get(), values.get()), ("" + id).getBytes(UTF_8)))
                .toList();
        var top = new TopKeys(SORT, null, limit, key -> {
            reads++;
            return keys.get(Integer.parseInt(key.idText()));
        });

        keys.forEach(top::offer);

        List<SortKey> expected = keys.stream().sorted(SORT).limit(limit).toList();
        assertEquals(expected.stream().map(SortKey::idText).toList(), top.ids(), "seed " + seed);
        assertEquals(Bookmark.at(expected.getLast()).text(), top.bookmark().text(), "seed " + seed);
    }
}
