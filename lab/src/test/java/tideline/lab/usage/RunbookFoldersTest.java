package tideline.lab.usage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class RunbookFoldersTest {
    /** A replica leaves the mode of a folder that the operator made as it is. */
    @Test
    void everyDataFolderThatTheRunbookMakesIsClosedToOthers() throws IOException {
        List<String> commands = Files.readAllLines(Path.of("../docs/runbook.md")).stream()
                .filter(line -> line.contains("install -d") && line.contains("-o tideline"))
                .toList();

        assertFalse(commands.isEmpty());
        assertEquals(
                List.of(),
                commands.stream().filter(line -> !line.contains("-m 700")).toList());
    }

    /** {@link BusyFleet#stopAndWipe} follows it. A replica that has crashed logs nothing when it is stopped. */
    @Test
    void aFolderIsWipedOnlyOnWhatIsLoggedOnceItsStopHasBegun() throws IOException {
        String rule = paragraph("**Before you wipe a disk**");

        assertTrue(rule.matches(".*`journalctl -u tideline -f -n 0`.*then stop the replica.*"), rule);
    }

    /** An empty data folder has forgotten every revocation, and a new tls folder gets the list as it stands. */
    @Test
    void aReplacedDepotGetsItsTlsFolderOnlyAfterTheOldKeyIsRevoked() throws IOException {
        String rule = paragraph("2. Run `tideline certs revoke depot-1`");

        assertTrue(rule.matches(".*copy `revoked.pem` to another depot.*Only then run `tideline certs issue .*"), rule);
    }

    private static String paragraph(String start) throws IOException {
        return Files.readAllLines(Path.of("../docs/runbook.md")).stream()
                .filter(line -> line.startsWith(start))
                .findFirst()
                .orElseThrow();
    }
}
