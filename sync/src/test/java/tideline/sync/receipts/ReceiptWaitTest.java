package tideline.sync.receipts;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class ReceiptWaitTest {
    private long nowMillis;

    @Test
    void aSlowStartDoesNotUseUpTheWaitForLinks() {
        var wait = new ReceiptWait(() -> nowMillis);
        nowMillis += 5_000;
        wait.noteRunning();
        nowMillis += 1_999;
        wait.noteRunning();
        assertTrue(wait.goesOn(true));
        assertFalse(wait.goesOn(false));

        nowMillis++;
        assertFalse(wait.goesOn(true));
    }
}
