package tideline.lab.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.fleet.ReplicaSpec;
import tideline.sync.model.Role;

@Timeout(180)
class BackupIT {
    private static final String WHEN_CURRENT = "/v1/status?wait_for=current&timeout=60s";

    @TempDir
    Path dir;

    @Test
    void aRestoredTrainHasItsBackupAtOnceAndItsLaterWritesFromTheDepot() throws Exception {
        var notes = new Notes();
        Path file = dir.resolve("backup");
        Path data = dir.resolve("train");
        ReplicaSpec alone = ReplicaSpec.loopback("train", Role.TRAIN, data);
        try (var depot = new ReplicaProcess(ReplicaSpec.loopback("depot", Role.DEPOT, dir.resolve("depot")));
                var train =
                        new ReplicaProcess(alone.withPeers(List.of(depot.spec().link())))) {
            depot.start();
            train.start();
            train.api().get(WHEN_CURRENT).json();
            notes.write(train.api(), 30, 50_000);
            var saved = train.api().fingerprint();
            assertTrue(tideline(0, "backup", file, "--url", train.api().url(), "--json")
                    .contains("\"replica\":\"train\""));
            Path export = dir.resolve("export");
            tideline(0, "export", export, "--url", train.api().url());
            for (Path copy : List.of(file, export)) {
                assertEquals("rw-------", PosixFilePermissions.toString(Files.getPosixFilePermissions(copy)));
            }
            assertTrue(tideline(1, "verify", data).contains("in use"));
            notes.write(train.api(), 5, 100);
            String last = train.api()
                    .send("PUT", "/v1/records/c/last", "{}".getBytes(UTF_8))
                    .json()
                    .get("tag")
                    .asText();
            depot.api().get("/v1/status?timeout=60s&wait_for=" + last).json();
            train.kill();
            depot.kill();

            assertTrue(tideline(1, "restore", file, "--data", data).contains("not empty"));
            train.wipe();
            refusesDamagedCopies(file, data);
            tideline(0, "restore", file, "--data", data);
            assertTrue(tideline(0, "verify", data, "--json").contains("\"flushed_records\":30"));
            train.start();
            assertEquals("restoring", train.api().status().get("state").asText());
            assertEquals(saved, train.api().fingerprint());

            depot.start();
            train.api().get(WHEN_CURRENT).json();
            notes.assertAllOn(train.api());
            assertEquals(depot.api().fingerprint(), train.api().fingerprint());
        }
    }

    private void refusesDamagedCopies(Path file, Path data) throws Exception {
        byte[] bytes = Files.readAllBytes(file);
        tideline(3, "verify", Files.write(dir.resolve("short"), Arrays.copyOf(bytes, bytes.length - 8)));
        bytes[bytes.length - 100] ^= 1;
        assertTrue(tideline(1, "restore", Files.write(dir.resolve("flipped"), bytes), "--data", data)
                .contains("damaged"));
    }

    /** Returns what it printed. */
    private static String tideline(int exitCode, Object... arguments) throws Exception {
        List<String> command = new ArrayList<>(List.of(ReplicaSpec.ownLauncher().toString()));
        Stream.of(arguments).map(Object::toString).forEach(command::add);
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertEquals(exitCode, process.waitFor(), output);
        return output;
    }
}
