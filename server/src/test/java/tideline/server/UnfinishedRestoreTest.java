package tideline.server;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.server.backup.BackupReader;
import tideline.server.offline.Restore;

class UnfinishedRestoreTest {
    /** Like a signal, it passes every handler that would tidy up. */
    private static final class Killed extends Error {}

    @Test
    void aFolderWhoseRestoreWasKilledNearItsEndDoesNotOpen(@TempDir Path dir) throws Exception {
        byte[] backup;
        try (var depot = TestServer.depot(dir, "depot-1")) {
            depot.put("/v1/records/c/1", "{}").expect(200);
            try (var in = depot.uri("/v1/backup").toURL().openStream()) {
                backup = in.readAllBytes();
            }
        }
        var killedAtTheEnd =
                new SequenceInputStream(new ByteArrayInputStream(backup, 0, backup.length - 1), new InputStream() {
                    @Override
                    public int read() {
                        throw new Killed();
                    }
                });
        Path data = dir.resolve("restored");
        assertThrows(Killed.class, () -> Restore.run(new BackupReader(killedAtTheEnd, _ -> {}), data, "depot-1"));

        var refusal = assertThrows(
                StartupException.class, () -> DataFolder.open(data, "depot-1").close());

        assertTrue(refusal.getMessage().contains("restore again"), refusal.getMessage());
    }
}
