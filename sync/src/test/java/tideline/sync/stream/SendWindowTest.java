package tideline.sync.stream;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayDeque;
import java.util.Deque;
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

    /** The link carries a message every 100 ms, and a confirmation takes 600 ms more. */
    @Test
    void aGrowingWindowPutsNoMoreThanASecondOfTheLinkOnTheWay() {
        Deque<Long> confirmations = new ArrayDeque<>();
        long nowMillis = 0;
        long linkFreeMillis = 0;
        int most = 0;
        for (int confirmed = 1; confirmed <= 200; confirmed++) {
            while (window.hasRoom()) {
                window.sent(1_000, nowMillis, "part of a backlog");
                linkFreeMillis = Math.max(linkFreeMillis, nowMillis) + 100;
                confirmations.add(linkFreeMillis + 600);
            }
            most = Math.max(most, confirmations.size());
            nowMillis = confirmations.remove();
            window.confirm(confirmed, nowMillis, _ -> {});
        }
        assertTrue(most >= 7 && most <= 10, most + " messages");
    }

    @Test
    void nothingFollowsAMessageThatFillsWhatTheReceiverWillHold() {
        window.sent(SendWindow.MAX_BYTES, 0, "first");
        assertFalse(window.hasRoom());
    }
}
