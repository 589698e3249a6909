package tideline.record.block;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DigitsTest {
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
            for (int width = 0; width <= Digits.MAX_WIDTH && !Syntax.isDigit((byte) other); width++) {
                random.nextBytes(text);
                Arrays.fill(text, 0, width, (byte) '9');
                text[width] = (byte) other;
                assertEquals(width, Digits.end(text, 0, 20), () -> Arrays.toString(text));
            }
        }
    }

    private static void assertAgreesWithTheJdk(long number) {
        String expected = Long.toString(number);
        assertEquals(expected.length(), Digits.widthOf(number));
        byte[] text = new byte[Digits.MAX_WIDTH + Slices.SLACK];
        for (int width : new int[] {expected.length(), Digits.MAX_WIDTH}) {
            Digits.print(number, width, text, 0);
            assertEquals("0".repeat(width - expected.length()) + expected, new String(text, 0, width, US_ASCII));
            assertEquals(number, Digits.parse(text, 0, width));
        }
    }
}
