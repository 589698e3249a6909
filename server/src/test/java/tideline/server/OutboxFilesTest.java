package tideline.server;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.log.outbox.Outbox;
import tideline.log.outbox.OutboxUnreadableException;
import tideline.log.outbox.Parcel;
import tideline.record.range.Scope;
import tideline.server.backup.BackupHeader;
import tideline.server.backup.BackupReader;
import tideline.server.backup.BackupSource;
import tideline.server.backup.BackupWriter;
import tideline.server.offline.Restore;
import tideline.server.offline.Verification;
import tideline.store.api.Store;
import tideline.sync.host.FeatureLevel;
import tideline.sync.host.Storage;
import tideline.sync.model.Role;

class OutboxFilesTest {
    @TempDir
    Path dir;

    @Test
    void aBackupBringsBackTheParcels() throws Exception {
        List<Parcel> parcels;
        byte[] backup;
        try (var depot = TestServer.depot(dir.resolve("first"), "depot-1")) {
            write(depot);
            parcels = parcelsIn(depot.storage().outbox());
            try (var in = depot.uri("/v1/backup").toURL().openStream()) {
                backup = in.readAllBytes();
            }
        }
        assertEquals(3, parcels.size());

        Restore.run(new BackupReader(new ByteArrayInputStream(backup), _ -> {}), dir.resolve("depot-1"), "depot-1");

        try (var depot = TestServer.depot(dir, "depot-1")) {
            assertEquals(parcels, parcelsIn(depot.storage().outbox()));
            assertEquals(
                    depot.storage().log().extent().newest(),
                    depot.storage().outbox().shown());
        }
    }

    @Test
    void aBackupBringsBackTheSignedMaps() throws Exception {
        byte[] maps = {1, 2, 3};
        try (var train = TestServer.train(dir.resolve("first"), "train-1", "127.0.0.1:1")) {
            train.storage().outbox().folder().replace("signed-maps", maps);
            try (var in = train.uri("/v1/backup?allow_partial=true").toURL().openStream()) {
                Restore.run(new BackupReader(in, _ -> {}), dir.resolve("train-1"), "train-1");
            }
        }

        assertArrayEquals(maps, Files.readAllBytes(dir.resolve("train-1/outbox/signed-maps")));
    }

    @Test
    void aBackupHasTheParcelOfAWriteThatIsSavedWhileItsSnapshotOpens() throws Exception {
        var backup = new ByteArrayOutputStream();
        List<Parcel> parcels;
        try (var train = TestServer.train(dir.resolve("first"), "train-1", "127.0.0.1:1")) {
            Storage storage = train.storage();
            InvocationHandler writingFirst = (_, method, arguments) -> {
                write(train);
                return method.invoke(storage.store(), arguments);
            };
            var busy = (Store)
                    Proxy.newProxyInstance(Store.class.getClassLoader(), new Class<?>[] {Store.class}, writingFirst);
            try (var source = BackupSource.open(busy, storage.outbox())) {
                BackupWriter.write(
                        new BackupHeader(
                                "train-1",
                                0,
                                new byte[0],
                                source.snapshot().map(),
                                true,
                                List.of(),
                                List.of(),
                                new byte[0],
                                0,
                                Scope.ALL,
                                false,
                                List.of()),
                        source,
                        null,
                        parcel -> parcel,
                        backup);
            }
            parcels = parcelsIn(storage.outbox());
        }
        assertEquals(3, parcels.size());

        Restore.run(
                new BackupReader(new ByteArrayInputStream(backup.toByteArray()), _ -> {}),
                dir.resolve("train-1"),
                "train-1");

        try (var train = TestServer.train(dir, "train-1", "127.0.0.1:1")) {
            assertEquals(parcels, parcelsIn(train.storage().outbox()));
        }
    }

    /** The depot's peer never answers, so only the backup can tell it. */
    @Test
    void aRestoreBringsBackTheFeatureLevel() throws Exception {
        try (var depot = TestServer.depot(dir.resolve("first"), "depot-1")) {
            TestServer.eventually("the level rises", () -> featureLevelOf(depot) == FeatureLevel.HIGHEST);
            try (var backup = depot.uri("/v1/backup").toURL().openStream()) {
                Restore.run(new BackupReader(backup, _ -> {}), dir.resolve("depot-1"), "depot-1");
            }
        }
        for (int start = 1; start <= 2; start++) {
            try (var depot = new TestServer(
                    TestServer.config(dir, "depot-1", Role.DEPOT, Config.Security.LOOPBACK_ONLY, "127.0.0.1:1"))) {
                assertEquals(FeatureLevel.HIGHEST, featureLevelOf(depot));
            }
        }
    }

    private static int featureLevelOf(TestServer replica) throws Exception {
        return replica.get("/v1/status").json().get("feature_level").asInt();
    }

    @Test
    void aBackupFailsRatherThanLeaveOutAParcelThatItCannotRead() throws Exception {
        try (var train = TestServer.train(dir, "train-1", "127.0.0.1:1")) {
            write(train);
            spoil("000000000001.a");
            spoil("000000000001.b");
            try (var source =
                    BackupSource.open(train.storage().store(), train.storage().outbox())) {
                var header = new BackupHeader(
                        "train-1",
                        0,
                        new byte[0],
                        source.snapshot().map(),
                        true,
                        List.of(),
                        List.of(),
                        new byte[0],
                        0,
                        Scope.ALL,
                        false,
                        List.of());
                assertThrows(
                        OutboxUnreadableException.class,
                        () -> BackupWriter.write(header, source, null, parcel -> parcel, new ByteArrayOutputStream()));
            }
        }
    }

    @Test
    void verifyReportsDamageToOneCopyAndAStartRepairsIt() throws Exception {
        try (var train = TestServer.train(dir, "train-1", "127.0.0.1:1")) {
            write(train);
        }
        assertEquals(List.of(), problems());

        spoil("000000000001.b");
        assertEquals(List.of("outbox/000000000001.b is damaged, and will be mended from its other copy"), problems());

        try (var train = TestServer.train(dir, "train-1", "127.0.0.1:1")) {
            TestServer.eventually(
                    "mended", () -> train.storage().outbox().unrepaired().isEmpty());
            assertEquals(3, parcelsIn(train.storage().outbox()).size());
        }
        assertEquals(List.of(), problems());
    }

    @Test
    void verifyReportsDamageToBothCopies() throws Exception {
        try (var train = TestServer.train(dir, "train-1", "127.0.0.1:1")) {
            write(train);
        }

        spoil("000000000001.a");
        spoil("000000000001.b");

        assertEquals(List.of("outbox/000000000001 is damaged in both copies"), problems());
    }

    private static void write(TestServer train) throws Exception {
        for (int i = 0; i < 3; i++) {
            assertEquals(
                    200, train.put("/v1/records/defects/d" + i, "{\"mm\":3}").status());
        }
    }

    private void spoil(String file) throws IOException {
        try (var channel = FileChannel.open(dir.resolve("train-1/outbox/" + file), StandardOpenOption.WRITE)) {
            channel.write(ByteBuffer.wrap(new byte[16]), 80);
        }
    }

    private List<String> problems() throws Exception {
        try (DataFolder folder = DataFolder.open(dir.resolve("train-1"), "train-1")) {
            return Verification.of(folder, _ -> {}, _ -> {}).problems();
        }
    }

    private static List<Parcel> parcelsIn(Outbox outbox) {
        List<Parcel> parcels = new ArrayList<>();
        outbox.forEach(entry -> parcels.add(entry.parcel()));
        return parcels;
    }
}
