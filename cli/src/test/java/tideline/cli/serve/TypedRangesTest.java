package tideline.cli.serve;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TypedRangesTest {
    @Test
    void commasSeparateRangesWithOrWithoutSpaces() {
        assertEquals(
                List.of("defects/D020..D039", "alerts", "stock/Line 1..Line 4", "*"),
                TypedRanges.parse("--scope", List.of("defects/D020..D039,alerts , stock/Line 1..Line 4,", "*")));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "defects/D020..D039 alerts",
                "defects/D020 assets/A1",
                "defects/D020\talerts",
                "defects/D020 *",
                "defects/D020;alerts",
                "defects/D020 ; the north",
                "defects/D020…D039",
                "defects/D020 .. D039",
                "defects/D020.. D039",
                "defects/ D020",
                "defects/Line 1 ",
                "defects/D020\u00a0",
                "defects/D020\u200b"
            })
    void aDoubtfulRangeIsRefused(String typed) {
        String refusal = assertThrows(IllegalArgumentException.class, () -> TypedRanges.parse("--read", List.of(typed)))
                .getMessage();
        assertTrue(refusal.startsWith("--read " + typed + ": Separate ranges with commas"), refusal);
    }

    @Test
    void aBackslashVouchesForAnOddCharacterAndIsOtherwiseItself() {
        assertEquals(
                List.of("jobs/north line", "jobs/a;b", "jobs/L1 ", "jobs/a\\b"),
                TypedRanges.parse("--scope", List.of("jobs/north\\ line,jobs/a\\;b,jobs/L1\\ ,jobs/a\\b")));
    }
}
