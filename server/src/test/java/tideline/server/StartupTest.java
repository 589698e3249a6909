package tideline.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.server.Config.Security.LOOPBACK_ONLY;
import static tideline.server.TestServer.ANY_PORT;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.server.Config.Security;
import tideline.server.certs.CertificateAuthority;
import tideline.server.net.Address;
import tideline.server.text.Units;
import tideline.sync.model.ReplicaSettings;
import tideline.sync.model.Role;

class StartupTest {
    private static final Address EVERYWHERE = new Address("0.0.0.0", 0);

    @TempDir
    Path dir;

    @Test
    void aFolderServesOneProcessOneNameAndOneFormat() throws Exception {
        try (var running = TestServer.depot(dir, "data")) {
            assertRefused(config("data", ANY_PORT, LOOPBACK_ONLY), "in use by another process");
            running.put("/v1/records/c/1", "{}").expect(200);
        }
        assertRefused(config("other", ANY_PORT, LOOPBACK_ONLY), "belongs to the replica named data");
        Files.writeString(dir.resolve("data/replica.properties"), "format=99\nname=data\n");
        assertRefused(config("data", ANY_PORT, LOOPBACK_ONLY), "unknown format version 99");
    }

    @Test
    void aRottenIdentityIsWrittenAgainFromItsCopy() throws Exception {
        TestServer.depot(dir, "data").close();
        Path file = dir.resolve("data/replica.properties");
        String sound = Files.readString(file);
        for (String rotten :
                List.of("", "\0".repeat(30), sound.replace("data", "dbta"), sound.replace("format", "fnrmat"))) {
            Files.writeString(file, rotten);
            assertRefused(config("other", ANY_PORT, LOOPBACK_ONLY), "belongs to the replica named");
            TestServer.depot(dir, "data").close();
            assertEquals(sound, Files.readString(file));
        }
    }

    @Test
    void aSecondProcessIsKeptOutThoughTheLockFileWasDeleted() throws Exception {
        try (var _ = TestServer.depot(dir, "data")) {
            Files.delete(dir.resolve("data/lock"));
            Process second = new ProcessBuilder(
                            ProcessHandle.current().info().command().orElseThrow(),
                            "-cp",
                            System.getProperty("java.class.path"),
                            SecondProcess.class.getName(),
                            dir.resolve("data").toString())
                    .redirectErrorStream(true)
                    .start();
            String output = new String(second.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            assertTrue(output.contains("in use by another process"), output);
        }
    }

    static final class SecondProcess {
        private SecondProcess() {}

        static void main(String[] args) throws Exception {
            DataFolder.open(Path.of(args[0]), "data").close();
        }
    }

    @Test
    void aTakenPortIsNamedAndLeavesTheFolderFree() throws Exception {
        try (var running = TestServer.depot(dir, "first")) {
            assertRefused(
                    config("second", running.httpAddress(), LOOPBACK_ONLY),
                    "cannot listen on " + running.httpAddress());
            Server.start(config("second", ANY_PORT, LOOPBACK_ONLY)).close();
        }
    }

    @Test
    void nothingUnprotectedGoesBeyondLoopback() throws Exception {
        Path tls =
                CertificateAuthority.create(dir.resolve("ca"), "fleet").issue("depot-1", List.of(), Duration.ofDays(1));
        assertRefused(config("depot-1", EVERYWHERE, LOOPBACK_ONLY), "--http 0.0.0.0:0 is not a loopback address");
        assertRefused(config("depot-1", ANY_PORT, LOOPBACK_ONLY, "192.0.2.1:7500"), "--peer 192.0.2.1:7500 is not");
        assertRefused(config("depot-1", EVERYWHERE, new Security(tls, false, null, false)), "need a token");
        assertRefused(config("depot-2", ANY_PORT, new Security(tls, false, null, false)), "names depot-1, not depot-2");
        assertRefused(config("depot-1", ANY_PORT, new Security(dir, false, null, false)), "ca.pem");
    }

    @Test
    void unitsAreReadAsPeopleWriteThem() {
        assertEquals(Duration.ofMinutes(358), Units.duration("5h58m"));
        assertEquals(Duration.ofMillis(1_501), Units.duration("1.5s1ms"));
        assertEquals(64L << 30, Units.bytes("64G"));
        assertEquals(512L << 10, Units.bytes("0.5MiB"));
        assertThrows(IllegalArgumentException.class, () -> Units.duration("10"));
        assertThrows(IllegalArgumentException.class, () -> Units.bytes("-1G"));
    }

    private Config config(String name, Address http, Security security, String... peers) {
        var settings = new ReplicaSettings(name, Role.DEPOT, null, List.of(peers), null).withNewFleet(true);
        return new Config(settings, dir.resolve("data"), http, ANY_PORT, Duration.ofHours(6), 1 << 30, security);
    }

    private static void assertRefused(Config config, String expected) {
        String message =
                assertThrows(StartupException.class, () -> Server.start(config)).getMessage();
        assertTrue(message.contains(expected), message);
    }
}
