package tideline.lab.flood;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tideline.lab.LabCommand;

class FloodIT {
    /** The long form, {@code tideline rig flood}, has twenty times the clients and a limit on the PUT's time. */
    @Test
    @Timeout(300)
    void aPutSucceedsBesideAFloodOfEveryInput() {
        String small = "--rounds 1 --heap 256 --clients 200 --volume 2 --field-bytes 20000 --hold 100 --patience 120";
        assertEquals(0, LabCommand.run(("rig flood " + small).split(" ")));
    }
}
