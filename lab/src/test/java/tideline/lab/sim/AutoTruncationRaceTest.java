package tideline.lab.sim;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.sync.CatchUpMode;
import tideline.sync.Event;

/** The same races in the default mode, in which a train may give up its delta for a compacted transfer. */
class AutoTruncationRaceTest extends TruncationRaceTest {
    @BeforeEach
    @Override
    void chooseCatchUpMode() {
        fleet.catchUp(CatchUpMode.AUTO);
    }

    /** A train that switches before the disk fills has no lease left to break. Either way it needs one transfer. */
    @RepeatedTest(SEEDS)
    @Override
    void aFullDiskBreaksTheLeaseAndTheReaderTakesASnapshot() {
        returnJustInTime();

        depot.leaveRoomFor(0);
        fleet.clients().use(60, 1000);
        keepWriting(depot);
        fleet.runUntil(() -> wasReported(Event.LeaseBroken.class) || wasReported(Event.SwitchedToCompacted.class));

        finish();
        var received = train.status().received();
        assertEquals(1, received.snapshots() + received.compacted(), received::toString);
    }
}
