package tideline.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What fails here would otherwise never end, and could not be interrupted. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RegexTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "(((a{1000}){1000}){1000}){1000}",
                "(((a{1,1000}){1000,}){0,1000}){1000}",
                "a{1000}\\Q\\E{1000}\\Q\\E{1000}\\Q\\E{1000}",
                "a{1000}(?i){1000}(?i){1000}(?i){1000}"
            })
    void nestedRepeatsAreRefusedBeforeTheyAreWrittenOut(String pattern) {
        String complaint =
                assertThrows(BadQueryException.class, () -> regex(pattern)).getMessage();
        assertTrue(complaint.contains("regex_size"), complaint);
    }

    @ParameterizedTest
    @ValueSource(strings = {"(?i)\u1c80", "(?si:\\x{1c88})", "(?i)[a-\u2000]", "(?i)[\\x00-\\\u2014]"})
    void lettersWhoseCaseTheLibraryCannotFoldAreRefused(String pattern) {
        assertThrows(BadQueryException.class, () -> regex(pattern));
    }

    @Test
    void everyOtherLetterIsFoundInEitherCase() {
        IntStream.range(0, 0x20000)
                .filter(letter -> Character.isLowerCase(letter) || Character.isUpperCase(letter))
                .filter(letter -> letter < 0x1c80 || letter > 0x1c88)
                .mapToObj(Character::toString)
                .forEach(letter -> assertTrue(regex("(?i)" + letter).isFoundIn("\u1c80\u1c88" + letter, () -> {})));
        assertTrue(regex("(?i)^ÉCLISSE-[а-я]$").isFoundIn("éclisse-Ж", () -> {}));
    }

    /** These are Osage. */
    @Test
    void aLetterThatAClassWouldNotFoldIsRefusedThereAndFoundElsewhere() {
        String upper = Character.toString(0x104b0);
        String lower = Character.toString(0x104d8);

        assertThrows(BadQueryException.class, () -> regex("(?i)[0" + upper + "]"));
        assertTrue(regex("(?i)[0-9]?(" + upper + "|x)").isFoundIn(lower, () -> {}));
        assertTrue(regex("[0" + upper + "]").isFoundIn(upper, () -> {}));
    }

    @Test
    void wideRangesThatIgnoreCaseAreFewSinceEachIsSlowToCompile() {
        assertTrue(regex("(?i)[\u4e00-\u9fa5]x").isFoundIn("\u4e2dX", () -> {}));
        assertThrows(BadQueryException.class, () -> regex("(?i)[" + "\u1c89-\uffff".repeat(11) + "]"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "D[0-9]+|[Dd]efect",
                "[Dd]efect|D[0-9]+",
                "D[0-9]+|(?i:d)efect",
                "(?:D|d)efect|D12",
                "(?i)^(?:defect|(?-i)D12)",
                "^(?:x?|aD12|a[Dd]efect)$",
                "D{2}1|[Dd]{2}e"
            })
    void alternativesThatBeginAlikeKeepTheirOwnCase(String pattern) {
        for (String text : List.of("defect", "Defect", "D12", "d12", "adefect", "ad12", "dde", "dd1")) {
            assertEquals(
                    Pattern.compile(pattern).matcher(text).find(),
                    regex(pattern).isFoundIn(text, () -> {}),
                    text);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"[|]", "[]|]", "[[:digit:]|]", "[\\]|]", "[\\d-[:digit:]|]", "\\|[a]?", "[a]?\\Q|\\E", "[a]?\\Q|"
            })
    void aBarThatIsOnlyACharacterStaysOne(String pattern) {
        assertTrue(regex(pattern).isFoundIn("|", () -> {}));
        assertFalse(regex(pattern).isFoundIn("(?:)", () -> {}));
    }

    @Test
    void aRepeatOfNothingIsStillRefused() {
        assertThrows(BadQueryException.class, () -> regex("[a]|*"));
    }

    @Test
    void everydayRepeatsAreAccepted() {
        Regex uuid = regex("^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$");
        assertTrue(uuid.isFoundIn("123e4567-e89b-12d3-a456-426614174000", () -> {}));
    }

    @Test
    void aPatternThatWouldBacktrackForAgesIsMatchedInOnePassThatCanBeGivenUp() {
        String text = "a".repeat(100_000) + "!";
        int[] reads = {0};
        assertFalse(regex("(a+)+$").isFoundIn(text, () -> reads[0]++));
        // Every 256th character is watched. One pass reads each three times: as itself, and on each side of a position.
        assertEquals(3 * Math.ceilDiv(text.length(), 256), reads[0], 3);

        int[] checks = {0};
        assertThrows(
                CancellationException.class,
                () -> regex("(a+)+$").isFoundIn(text, () -> {
                    if (++checks[0] == 100) {
                        throw new CancellationException();
                    }
                }));
    }

    private static Regex regex(String pattern) {
        byte[] json = ("{\"$regex\":\"" + pattern.replace("\\", "\\\\") + "\"}").getBytes(UTF_8);
        return Regex.parse(InputNode.parse(json, "the test").members().getFirst(), null);
    }
}
