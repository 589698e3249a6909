package tideline.server;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tideline.base.disk.FileTrees;
import tideline.server.offline.Verification;

class VerificationTest {
    private Path data;

    @BeforeEach
    void runADepot(@TempDir Path dir) throws Exception {
        data = dir.resolve("depot");
        try (var depot = TestServer.depot(dir, "depot")) {
            depot.put("/v1/records/c/1", "{}").expect(200);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"log/", "store/", "outbox/"})
    void aMissingFolderIsReportedAndNotCreated(String part) throws Exception {
        FileTrees.delete(data.resolve(part));

        assertEquals(List.of(part + " is missing"), verifyAndCreateNothing());
    }

    @Test
    void aMissingLockIsNoDamage() throws Exception {
        Files.delete(data.resolve("lock"));

        assertEquals(List.of(), verifyAndCreateNothing());
    }

    @Test
    void missingMetadataIsReported() throws Exception {
        Files.delete(data.resolve("log/memo"));

        assertEquals(List.of("log/memo is missing"), verifyAndCreateNothing());
    }

    @Test
    void soIsDamageToTheStoresCopyOfTheLineage() throws Exception {
        Files.write(data.resolve("store/lineage"), new byte[64]);

        assertEquals(List.of("store/lineage is damaged"), verifyAndCreateNothing());
    }

    private List<String> verifyAndCreateNothing() throws Exception {
        List<Path> before = files();
        try (DataFolder folder = DataFolder.openAsItIs(data)) {
            List<String> problems = Verification.of(folder, _ -> {}, _ -> {}).problems();
            assertEquals(before, files());
            return problems;
        }
    }

    private List<Path> files() throws Exception {
        try (Stream<Path> all = Files.walk(data)) {
            return all.sorted().toList();
        }
    }
}
