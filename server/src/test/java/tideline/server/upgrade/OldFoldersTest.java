package tideline.server.upgrade;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tideline.log.outbox.Parcel;
import tideline.server.backup.BackupReader;
import tideline.server.offline.Restore;

/** This build opens what each release left on a disk. */
@ParameterizedClass
@ValueSource(strings = {"9e0b540", "0.2.0", "0.3.0", "0.4.0", "0.5.0"})
class OldFoldersTest {
    private static final String NOBODY = "127.0.0.1:1";

    @Parameter
    String name;

    private Release release;

    @BeforeEach
    void unpack(@TempDir Path dir) throws IOException {
        release = Release.unpack(name, dir);
    }

    @ParameterizedTest
    @ValueSource(strings = {"delta/depot-1", "delta/train-1", "snapshot/depot-1", "installed/train-1"})
    void aFolderShowsWhatItDidAndNothingIsTakenForDamage(String folder) throws Exception {
        try (var replica = release.serve(folder, NOBODY)) {
            assertEquals(
                    release.text(folder + ".export"),
                    replica.get("/v1/export?allow_partial=true").text());
            assertEquals(
                    release.text(folder + ".digest"), replica.get("/v1/digest").text());
            assertFalse(Files.exists(release.root().resolve(folder + "/salvage")));
        }
    }

    @Test
    void aTrainStillKnowsThatItHasCaughtUpAndWhichWritesNoPeerHas() throws Exception {
        try (var train = release.serve("snapshot/train-1", NOBODY)) {
            var status = train.get("/v1/status").json();
            assertEquals("offline", status.get("state").asText());
            assertEquals(100, status.get("unsent_writes").asInt());
        }
    }

    @Test
    void aTrainsUnsentWritesBecomeParcelsAndItsFolderThenShutsOutTheOldRelease() throws Exception {
        try (var train = release.serve("snapshot/train-1", NOBODY)) {
            List<Parcel> parcels = new ArrayList<>();
            train.storage().outbox().forEach(entry -> parcels.add(entry.parcel()));

            // Since 0.4.0 there is an outbox, which still has the writes of the first meeting.
            assertEquals(
                    List.of("0.4.0", "0.5.0").contains(name) ? 200 : 100,
                    parcels.stream().mapToLong(Parcel::writeCount).sum());
            assertEquals(
                    train.storage().log().extent().newest(),
                    train.storage().outbox().shown());
            assertTrue(
                    release.text("snapshot/train-1/replica.properties").lines().anyMatch("format=4"::equals));
        }
    }

    @Test
    void aBackupIsRestored() throws Exception {
        restoreInto(release.root().resolve("restored/depot-1"));
        try (var depot = release.serve("restored/depot-1")) {
            assertEquals(
                    release.text("snapshot/after.export"),
                    depot.get("/v1/export?allow_partial=true").text());
        }
    }

    @Test
    void whatRootRestoresBelongsToTheOwnerOfTheFolder() throws Exception {
        assumeTrue(System.getProperty("user.name").equals("root") || System.getenv("CI") != null);
        Path data = Files.createDirectory(release.root().resolve("restored"));
        var service = data.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("nobody");
        Files.setOwner(data, service);

        restoreInto(data);

        try (var all = Files.walk(data)) {
            for (Path path : all.toList()) {
                assertEquals(service, Files.getOwner(path), path.toString());
            }
        }
    }

    private void restoreInto(Path data) throws Exception {
        try (var in = Files.newInputStream(release.root().resolve("backup"))) {
            Restore.run(new BackupReader(in, _ -> {}), data, "depot-1");
        }
    }
}
