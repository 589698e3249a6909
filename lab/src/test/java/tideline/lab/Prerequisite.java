package tideline.lab;

import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

/** What a test needs of the machine. Without it the test is skipped, but with {@code CI} set it fails. */
public final class Prerequisite {
    private Prerequisite() {}

    public static void require(boolean isMet, String whatIsMissing) {
        assumeTrue(isMet || System.getenv("CI") != null, whatIsMissing);
        assertTrue(isMet, whatIsMissing);
    }
}
