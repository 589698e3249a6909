package tideline.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class CollationTest {
    private final long seed = new Random().nextLong();
    private final Random random = new Random(seed);

    @Test
    void numbersCompareByValueAtAnyPrecision() {
        for (int i = 0; i < 20_000; i++) {
            String one = number();
            String other = number();
            assertEquals(
                    new BigDecimal(one).compareTo(new BigDecimal(other)),
                    Integer.signum(Collation.compare(key(one), key(other))),
                    one + " and " + other);
        }
    }

    @Test
    void stringsCompareByTheirUtf8HoweverTheyAreEscaped() {
        for (int i = 0; i < 5_000; i++) {
            String one = text(List.of("\0", "\1", "a", "é", "\uffff", "😀"), 0);
            String other = text(List.of("\0", "\1", "a", "é", "\uffff", "😀"), 0);
            assertEquals(
                    Integer.signum(Arrays.compareUnsigned(one.getBytes(UTF_8), other.getBytes(UTF_8))),
                    Integer.signum(Collation.compare(key(escaped(one)), key(escaped(other)))),
                    "seed " + seed);
        }
        assertArrayEquals(key("\"aé€😀\""), key(escaped("aé€😀")));
    }

    @Test
    void typesComeInMongoDbsOrder() {
        byte[] before = JsonValue.MISSING.key();
        for (String json : "null -1e999 9e999 \"\" \"z\" {} {\"a\":1} [] [1] [1,0] [2] false true".split(" ", -1)) {
            assertTrue(Collation.compare(before, key(json)) < 0, json);
            before = key(json);
        }
    }

    private String number() {
        List<String> digits = List.of("0", "0", "1", "9", "12345678901234567890");
        String whole = text(digits, 1).replaceFirst("^0+(?=.)", "");
        String fraction = random.nextBoolean() ? "" : "." + text(digits, 1);
        String exponent = List.of(
                        "", "", "e0", "E+1", "e-1", "e59", "e-61", "e100", "e101", "e-101", "e-0300", "e99999")
                .get(random.nextInt(12));
        return (random.nextBoolean() ? "-" : "") + whole + fraction + exponent;
    }

    private String text(List<String> pieces, int least) {
        return random.ints(random.nextInt(least, 4), 0, pieces.size())
                .mapToObj(pieces::get)
                .collect(Collectors.joining());
    }

    private static String escaped(String text) {
        return text.chars().mapToObj("\\u%04x"::formatted).collect(Collectors.joining("", "\"", "\""));
    }

    private static byte[] key(String json) {
        return JsonValue.parse(json.getBytes(UTF_8)).key();
    }
}
