package tideline.lab.extremes;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tideline.lab.LabCommand;

class ExtremesIT {
    @Test
    @Timeout(300)
    void replicasOnASmallHeapOutliveExtremeRecordsAndSlowClients() {
        assertEquals(0, LabCommand.run("rig", "extremes", "--heap", "128", "--load", "4", "--clients", "12"));
    }

    /** This draw leaves four indexes to replay one block of several megabytes after the crash. */
    @Test
    @Timeout(300)
    void indexesThatAllReplayALargeBlockFitASmallHeap() {
        assertEquals(0, LabCommand.run("rig extremes --seed 579119221678 --heap 128 --load 4 --clients 12".split(" ")));
    }
}
