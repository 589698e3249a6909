package tideline.store.work;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;
import tideline.store.work.MachineLoad.Sample;

class MachineLoadTest {
    private Sample sample = new Sample(0, 0);
    private final MachineLoad load = new MachineLoad(() -> sample, SECONDS.toNanos(30), 0);

    @Test
    void aMachineThatOthersFilledStaysBusyThroughALull() {
        assertTrue(isBusyAt(0, 0.9, 0.1));
        assertTrue(isBusyAt(10, 0.3, 0.1));
        assertTrue(isBusyAt(20, 0.9, 0.1));
        assertTrue(isBusyAt(48, 0.3, 0.1));
        assertFalse(isBusyAt(50, 0.3, 0.1));
    }

    @Test
    void aMachineThatOnlyThisProcessFilledIsFreeAtOnce() {
        assertTrue(isBusyAt(0, 1, 0.9));
        assertFalse(isBusyAt(2, 0.2, 0.1));
    }

    @Test
    void othersThatLeaveCoresToSpareDoNotMakeItBusy() {
        assertFalse(isBusyAt(0, 0.7, 0.05));
    }

    private boolean isBusyAt(int seconds, double all, double own) {
        sample = new Sample(all, own);
        return load.isBusy(SECONDS.toNanos(seconds));
    }
}
