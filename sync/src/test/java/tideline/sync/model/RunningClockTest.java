package tideline.sync.model;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tideline.clock.ClockMap;
import tideline.clock.Tag;

/** A writer has used 20 ticks, and handed out 10 of them. */
class RunningClockTest {
    private final RunningClock clock = new RunningClock(7);

    @BeforeEach
    void write() {
        clock.useThrough(20);
        clock.noteHandedOut(through(10));
        clock.notePeerHolds(through(4), false);
    }

    @Test
    void aConfirmationThatWasLostIsNoForgery() {
        clock.noteRevocations(true);
        clock.notePeerHolds(through(10), false);
        assertFalse(clock.isOvertaken());
    }

    @Test
    void ticksThatWereNeverHandedOutAreForgedOnceSomebodyHasBeenRevoked() {
        clock.notePeerHolds(through(15), false);
        assertFalse(clock.isOvertaken());

        clock.noteRevocations(true);

        assertTrue(clock.isOvertaken());
        assertEquals(4, clock.sentTick());
    }

    @Test
    void whatACopyOfTheDiskDeliveredIsNotHeldAgainstALaterRevocation() {
        clock.notePeerHolds(through(15), false);
        clock.noteHandedOut(through(20));
        clock.notePeerHolds(through(20), false);

        clock.noteRevocations(true);

        assertFalse(clock.isOvertaken());
    }

    private static ClockMap through(long tick) {
        return ClockMap.of(List.of(new Tag(7, tick)));
    }

    @Test
    void noConfirmationCountsUntilTheCopiesAreMade() {
        clock.notePeerHolds(through(40), false);
        clock.replace(8);
        assertTrue(clock.doubtsConfirmations());

        clock.noteCopied();

        assertFalse(clock.doubtsConfirmations());
    }
}
