package tideline.simulator.scripted.catchup;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.sync.model.CatchUpMode;
import tideline.sync.model.ReplicaEvent;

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
        fleet.runUntil(() ->
                wasReported(ReplicaEvent.LeaseBroken.class) || wasReported(ReplicaEvent.SwitchedToCompacted.class));

        finish();
        var received = train.status().received();
        assertEquals(1, received.snapshots() + received.compacted(), received::toString);
    }
}
