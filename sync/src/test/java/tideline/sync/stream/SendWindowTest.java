package tideline.sync.stream;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SendWindowTest {
    private final SendWindow<String> window = new SendWindow<>(1_000);

    @BeforeEach
    void open() {
        window.confirm(0, 0, _ -> {});
    }

    @Test
    void theLinkIsKeptBusyWhileAMessageLargerThanTheWindowIsConfirmed() {
        window.sent(100_000, 0, "first");
        assertTrue(window.hasRoom());
        window.sent(100_000, 0, "second");
        assertFalse(window.hasRoom());
    }

    @Test
    void aReceiverThatStopsConfirmingIsSentOnlySoManySmallMessages() {
        SendWindow<String> wide = new SendWindow<>(SendWindow.MAX_BYTES);
        wide.confirm(0, 0, _ -> {});
        int sent = 0;
        for (; wide.hasRoom(); sent++) {
            wide.sent(90, 0, "one write");
        }
        assertEquals(SendWindow.MAX_MESSAGES, sent);
    }

    @Test
    void nothingFollowsAMessageThatFillsWhatTheReceiverWillHold() {
        window.sent(SendWindow.MAX_BYTES, 0, "first");
        assertFalse(window.hasRoom());
    }
}
