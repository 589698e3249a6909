package tideline.server.backup;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.server.TestServer;
import tideline.server.offline.Restore;

class ImportNotesTest {
    private static final List<String> NOTES =
            List.of("owed/record-claims-00000000000000a1", "imported/00000000000000a1");

    @Test
    void aRestoredReplicaHasItsNotesAndASeededOneHasNone(@TempDir Path dir) throws Exception {
        try (var depot = TestServer.depot(dir, "depot-1")) {
            depot.get("/v1/status?wait_for=current").expect(200);
            for (String note : NOTES) {
                Path file = dir.resolve("depot-1").resolve(note);
                Files.createDirectories(file.getParent());
                Files.writeString(file, note);
            }
            for (String name : List.of("depot-1", "train-1")) {
                try (var backup = depot.uri("/v1/backup").toURL().openStream()) {
                    Restore.run(
                            new BackupReader(backup, _ -> {}),
                            dir.resolve("restored").resolve(name),
                            name);
                }
            }
        }
        for (String note : NOTES) {
            assertEquals(note, Files.readString(dir.resolve("restored/depot-1").resolve(note)));
            assertFalse(Files.exists(dir.resolve("restored/train-1").resolve(note)));
        }
    }
}
