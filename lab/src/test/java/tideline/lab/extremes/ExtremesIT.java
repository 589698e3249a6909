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
}
