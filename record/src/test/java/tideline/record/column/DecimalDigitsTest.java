package tideline.record.column;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DecimalDigitsTest {
    /** Lanes hold four digits at most, so this tries every value in each. */
    @Test
    void everyGroupOfFourDigitsIsPrintedAndParsedInEveryPlace() {
        for (long group = 0; group < 10_000; group++) {
            for (long scale = 1; scale <= 100_000_000_000_000L; scale *= 10) {
                assertAgreesWithTheJdk(group * scale);
                assertAgreesWithTheJdk(group * scale + scale - 1);
            }
        }
    }

    @Test
    void digitsEndAtTheFirstOtherByte() {
        Random random = new Random();
        byte[] text = new byte[40];
        for (int other = 0; other < 256; other++) {
            for (int width = 0; width <= DecimalDigits.MAX_WIDTH && !ValueSyntax.isDigit((byte) other); width++) {
                random.nextBytes(text);
                Arrays.fill(text, 0, width, (byte) '9');
                text[width] = (byte) other;
                assertEquals(width, DecimalDigits.end(text, 0, 20), () -> Arrays.toString(text));
            }
        }
    }

    private static void assertAgreesWithTheJdk(long number) {
        String expected = Long.toString(number);
        assertEquals(expected.length(), DecimalDigits.widthOf(number));
        byte[] text = new byte[DecimalDigits.MAX_WIDTH + TextSlices.SLACK];
        for (int width : new int[] {expected.length(), DecimalDigits.MAX_WIDTH}) {
            DecimalDigits.print(number, width, text, 0);
            assertEquals("0".repeat(width - expected.length()) + expected, new String(text, 0, width, US_ASCII));
            assertEquals(number, DecimalDigits.parse(text, 0, width));
        }
    }
}
