package tideline.sync.slice;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tideline.sync.stream.SendWindow;

class PackingChoiceTest {
    private static final int MEGABYTE = 1 << 20;

    private final PackingChoice choice = new PackingChoice(MEGABYTE);
    private final SendWindow<String> window = new SendWindow<>(MEGABYTE);

    @BeforeEach
    void sendTwoAtOnce() {
        window.sent(MEGABYTE / 2, 0, "");
        assertTrue(choice.packs(window.flow(), false, 0), "a new stream's link has not run dry");
        window.sent(MEGABYTE / 2, 0, "");
    }

    @Test
    void aLinkThatRanDryGetsOneStoredMessageHoweverSlowItSeems() {
        window.confirm(2, 2_000, _ -> {});
        choice.notePacked(2 * MEGABYTE, 0, 2_100);
        window.sent(MEGABYTE / 2, 2_100, "");
        assertFalse(choice.packs(window.flow(), true, 2_100));

        window.sent(MEGABYTE, 2_110, "");
        assertTrue(choice.packs(window.flow(), true, 2_110));
    }

    @Test
    void packingIsTriedAgainAWhileAfterItWasTheSlowerWay() {
        window.confirm(1, 250, _ -> {});
        choice.notePacked(MEGABYTE, 0, 1_000);

        assertFalse(choice.packs(window.flow(), true, 4_999));
        assertTrue(choice.packs(window.flow(), true, 5_000));
        assertFalse(choice.packs(window.flow(), false, 5_000), "the threads are for slower links");
    }
}
