package tideline.cli.serve;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tideline.base.disk.FileTrees;
import tideline.client.ChangeFeed;
import tideline.client.Endpoint;
import tideline.client.Json;
import tideline.client.Query;
import tideline.client.Tideline;
import tideline.client.TidelineException.NoAnswer;
import tideline.server.certs.CertificateAuthority;

/** What docs/runbook.md asks of an operator, on a replica with TLS on its links, HTTPS and tokens. */
@Timeout(180)
@Execution(ExecutionMode.CONCURRENT)
class OperatorIT {
    private static final String LAUNCHER = System.getProperty("tideline.home") + "/bin/tideline";

    /** The train has never met a depot, so it is restoring, as a copy that is served with --isolated is. */
    private static final String PARTIAL = "--allow-partial";

    private final List<Process> processes = new ArrayList<>();
    private String javaOptions = "";

    @TempDir
    Path dir;

    @BeforeEach
    void install() throws Exception {
        CertificateAuthority.create(dir.resolve("certs"), "railway").issue("train-1", List.of(), Duration.ofDays(1));
        Files.writeString(dir.resolve("tokens"), "read read-0123456789abcdef\nadmin admin-0123456789abcdef\n");
        configure("127.0.0.1:0");
    }

    @AfterEach
    void stop() throws InterruptedException {
        for (Process process : processes) {
            process.destroyForcibly().waitFor();
        }
    }

    @Test
    void aMistakeIsUndoneFromABackup() throws Exception {
        configure(serve());
        run(0, "put", "defects", "D1", "{\"severity\":5}");
        run(0, "backup", "saved", PARTIAL);
        run(0, "delete", "defects", "D1");

        run(0, "restore", "saved", "--data=old");
        assertEquals("rwx------", PosixFilePermissions.toString(Files.getPosixFilePermissions(dir.resolve("old"))));
        String copy = serve("--data=old", "--http=127.0.0.1:0", "--isolated");
        run(0, "export", "old.ndjson", "--url=" + copy, PARTIAL);
        run(0, "import", "old.ndjson");

        assertTrue(run(0, "get", "defects", "D1", "--json", PARTIAL).contains("{\"severity\":5}"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"backup", "export"})
    void aFileIsOverwrittenOnlyOnRequest(String command) throws Exception {
        configure(serve());
        Path file = Files.writeString(dir.resolve("saved"), "yesterday's");

        assertTrue(run(2, command, "saved").contains("--overwrite"));
        assertEquals("yesterday's", Files.readString(file));

        assertTrue(run(4, command, "saved", "--overwrite").contains("restoring"));
        assertEquals("yesterday's", Files.readString(file));

        run(0, command, "saved", "--overwrite", PARTIAL);
        assertFalse(new String(Files.readAllBytes(file), UTF_8).contains("yesterday's"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"backup", "export"})
    void anOutputIsWrittenThroughALinkOrAPipeAndNeverReplacesIt(String command) throws Exception {
        configure(serve());
        run(0, "put", "defects", "D1", "{}");
        Path target = Files.writeString(dir.resolve("on-another-disk"), "old");
        Path link = Files.createSymbolicLink(dir.resolve("latest"), target);
        run(2, command, "latest", PARTIAL);
        run(0, command, "latest", "--overwrite", PARTIAL);
        assertTrue(Files.isSymbolicLink(link));
        assertWhole(command, target);

        Path pipe = dir.resolve("pipe");
        assertEquals(0, new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor());
        processes.add(new ProcessBuilder("cat", pipe.toString()).start());
        run(0, command, "pipe", "--overwrite", PARTIAL);
        assertFalse(Files.isRegularFile(pipe));
        Path piped = Files.write(
                dir.resolve("piped"), processes.getLast().getInputStream().readAllBytes());
        assertWhole(command, piped);

        Files.delete(target);
        assertTrue(run(2, command, "latest", "--overwrite", PARTIAL).contains("which is not there"));
        assertTrue(run(2, command, "certs", "--overwrite", PARTIAL).contains("is a folder"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"-", "/dev/stdout"})
    void aBackupIsPipedIntoARestore(String output) throws Exception {
        configure(serve());
        run(0, "put", "defects", "D1", "{\"severity\":5}");
        for (Process step : ProcessBuilder.startPipeline(
                List.of(tideline("backup", output, PARTIAL), tideline("restore", "-", "--data=copy")))) {
            assertEquals(0, step.waitFor());
        }

        assertFalse(Files.exists(dir.resolve("-")));
        String copy = serve("--data=copy", "--http=127.0.0.1:0", "--isolated");
        assertTrue(run(0, "export", "-", "--url=" + copy, PARTIAL).contains("{\"severity\":5}"));
    }

    @Test
    void aHostNameWithAnUnderscoreIsCalledAndItsCertificateIsStillChecked() throws Exception {
        CertificateAuthority.open(dir.resolve("certs")).issue("train-1", List.of("rail_train_1"), Duration.ofDays(1));
        Files.writeString(dir.resolve("hosts"), "127.0.0.1 localhost rail_train_1 rail_train_2 other\n");
        String address = serve();
        javaOptions = "-Djdk.net.hosts.file=hosts";
        String token = "--token=read-0123456789abcdef";

        run(0, "status", "--ca=certs/ca.pem", token, "--url=https://" + address.replace("127.0.0.1", "rail_train_1"));
        for (String host : List.of("rail_train_2", "other")) {
            String url = "--url=https://" + address.replace("127.0.0.1", host);
            assertTrue(run(5, "status", "--ca=certs/ca.pem", token, url).contains("doesn't match"));
        }
    }

    @Test
    void aTrainFindsItsDepotAtTheLastOfItsNamesAddresses() throws Exception {
        CertificateAuthority.open(dir.resolve("certs")).issue("depot-1", List.of(), Duration.ofDays(1));
        try (var mute = new ServerSocket(0, 50, InetAddress.getByName("127.0.0.3"))) {
            int port = mute.getLocalPort();
            serve(
                    "--name=depot-1",
                    "--role=depot",
                    "--new-fleet",
                    "--data=depot",
                    "--tls=certs/depot-1",
                    "--listen=127.0.0.4:" + port);
            Files.writeString(
                    dir.resolve("hosts"), "127.0.0.2 depot.test\n127.0.0.3 depot.test\n127.0.0.4 depot.test\n");
            javaOptions = "-Djdk.net.hosts.file=hosts";
            configure(serve("--peer=depot.test:" + port));

            run(0, "export", "--wait-for=current", "--timeout=60s");
        }
    }

    @Test
    void clientsAreShownAnOutsideCertificateWhichIsRenewedWithoutARestart() throws Exception {
        CertificateAuthority.create(dir.resolve("public"), "browsers").issue("www", List.of(), Duration.ofDays(1));
        String address = serve("--http-cert=public/www/cert.pem", "--http-key=public/www/key.pem");
        configure(address);
        run(5, "status");
        run(0, "status", "--ca=public/ca.pem", "--token=read-0123456789abcdef");

        Files.writeString(dir.resolve("tideline.conf"), "http-cert = public/www/cert.pem\n", StandardOpenOption.APPEND);
        run(0, "status");
        CertificateAuthority.open(dir.resolve("public")).issue("www", List.of(), Duration.ofDays(2));
        assertTrue(processes.getFirst().errorReader().lines().anyMatch(line -> line.contains("reloaded HTTPS")));
        run(0, "status");

        // The config file's token is not for whoever else holds the port, even with a certificate for that address.
        configure("127.0.0.1:0");
        configure(serve("--data=other"));
        Files.writeString(dir.resolve("tideline.conf"), "http-cert = public/www/cert.pem\n", StandardOpenOption.APPEND);
        assertTrue(run(5, "status").contains("not the one that was expected"));
    }

    @Test
    void aWriteThatMustWaitIsNotReportedAsSaved() throws Exception {
        configure(serve());

        assertTrue(run(1, "put", "defects", "D1", "{}", "--if-none-match").contains("restoring"));
    }

    @Test
    void theTokenIsGivenNeitherToAnotherReplicaNorToARevokedKey() throws Exception {
        CertificateAuthority authority = CertificateAuthority.open(dir.resolve("certs"));
        authority.issue("stolen", List.of(), Duration.ofDays(1));
        configure(serve("--name=stolen", "--tls=certs/stolen"));

        assertTrue(run(5, "status").contains("not of train-1"));

        String token = "--token=read-0123456789abcdef";
        run(0, "status", token);
        authority.revoke(List.of("stolen"));
        Files.copy(
                dir.resolve("certs/revoked.pem"), dir.resolve("data/revoked.pem"), StandardCopyOption.REPLACE_EXISTING);
        assertTrue(run(5, "status", token).contains("is revoked"));
    }

    @Test
    void aRunningClientRefusesARevokedReplicaUntilThatHasANewCertificate() throws Exception {
        CertificateAuthority authority = CertificateAuthority.open(dir.resolve("certs"));
        Path tls = Files.move(dir.resolve("certs/train-1"), dir.resolve("tls"));
        var endpoint = Endpoint.at("https://" + serve("--tls=tls"))
                .withToken("admin-0123456789abcdef")
                .trusting(dir.resolve("certs/ca.pem"));
        try (var client = Tideline.connect(endpoint)) {
            client.status();

            authority.revoke(List.of("train-1"));

            for (String connection : List.of("pooled", "new")) {
                String reason =
                        assertThrows(NoAnswer.class, client::status, connection).getMessage();
                assertTrue(reason.contains("is revoked"), reason);
            }
            replaceKey(authority, tls);
            assertNotNull(client.status());
        }
    }

    @Test
    void aRunningClientFailsNoCallAndMissesNoChangeOnceAKeyHasBeenReplaced() throws Exception {
        CertificateAuthority authority = CertificateAuthority.open(dir.resolve("certs"));
        Path tls = Files.move(dir.resolve("certs/train-1"), dir.resolve("tls"));
        try (var client = clientOf(serve("--tls=tls"), dir.resolve("certs/ca.pem"));
                var feed = client.changes(null)) {
            client.status();
            authority.revoke(List.of("train-1"));
            replaceKey(authority, tls);

            var saved = client.records("defects", Json.class).put("D1", Json.parse("{}"));

            assertEquals(saved, ((ChangeFeed.Change) feed.next().orElseThrow()).tag());
        }
    }

    @Test
    void anOpenStreamTakesNothingMoreFromARevokedReplica() throws Exception {
        CertificateAuthority authority = CertificateAuthority.open(dir.resolve("certs"));
        Path tls = Files.move(dir.resolve("certs/train-1"), dir.resolve("tls"));
        String address = serve("--tls=tls");
        try (var client = clientOf(address, dir.resolve("certs/ca.pem"));
                var unaware = clientOf(address, tls.resolve("ca.pem"));
                var live = client.records("defects", Json.class).watchCount(Query.ALL)) {
            var counts = live.iterator();
            assertEquals(0, counts.next());

            authority.revoke(List.of("train-1"));
            // A stream looks at the list at most ten times a second.
            Thread.sleep(200);
            unaware.records("defects", Json.class).put("D1", Json.parse("{}"));

            String reason = assertThrows(NoAnswer.class, counts::next).getMessage();
            assertTrue(reason.contains("is revoked"), reason);
        }
    }

    private static Tideline clientOf(String address, Path authority) {
        return Tideline.connect(Endpoint.at("https://" + address)
                        .withToken("admin-0123456789abcdef")
                        .trusting(authority))
                .allowingPartial();
    }

    private void replaceKey(CertificateAuthority authority, Path tls) throws Exception {
        for (Path file : FileTrees.children(authority.issue("train-1", List.of(), Duration.ofDays(1)))) {
            Files.move(file, tls.resolve(file.getFileName()), StandardCopyOption.ATOMIC_MOVE);
        }
        assertTrue(processes.getLast().errorReader().lines().anyMatch(line -> line.contains("reloaded certificates")));
    }

    @Test
    void aTunnelIsNoCauseForAWarningButAPeerWithoutTlsIs() throws Exception {
        try (var depot = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            serve("--peer=127.0.0.1:1,127.0.0.1:" + depot.getLocalPort());
            depot.accept().close();
            try (Socket reset = depot.accept()) {
                reset.setSoLinger(true, 0);
            }
            try (Socket silent = depot.accept()) {
                silent.getInputStream().readAllBytes();
            }
            // Those that were dialled meanwhile may have been given up, so answer until one hears it.
            Thread.startVirtualThread(() -> answerInTheClear(depot));

            String warning = processes
                    .getFirst()
                    .errorReader()
                    .lines()
                    .filter(line -> line.contains("no link with"))
                    .findFirst()
                    .orElseThrow();
            assertTrue(warning.contains("it does not speak TLS"), warning);
        }
    }

    private void assertWhole(String command, Path output) throws Exception {
        if (command.equals("backup")) {
            run(0, "verify", output.toString());
        } else {
            assertTrue(Files.readString(output).matches("\\{.*\"D1\".*}\n"));
        }
    }

    private static void answerInTheClear(ServerSocket depot) {
        while (!depot.isClosed()) {
            try (Socket link = depot.accept()) {
                link.getOutputStream().write("a greeting in the clear".getBytes(UTF_8));
                link.getInputStream().readAllBytes();
            } catch (IOException _) {
                // The train has hung up, or the test is over.
            }
        }
    }

    private void configure(String http) throws IOException {
        Files.writeString(dir.resolve("tideline.conf"), """
                name = train-1
                role = train
                data = data
                tls = certs/train-1
                http = %s
                http-tls = true
                tokens = tokens
                """.formatted(http));
    }

    /** Returns its address for clients. */
    private String serve(String... flags) throws IOException {
        ProcessBuilder command = tideline(flags);
        command.command().add(1, "serve");
        processes.add(command.start());
        String ready = processes.getLast().inputReader().readLine();
        assertNotNull(ready, "it never became ready");
        return ready.replaceAll(".* http=(\\S+).*", "$1");
    }

    private String run(int exitCode, String... arguments) throws Exception {
        Process process = tideline(arguments).redirectErrorStream(true).start();
        String said = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertEquals(exitCode, process.waitFor(), said);
        return said;
    }

    private ProcessBuilder tideline(String... arguments) {
        var command = new ProcessBuilder(LAUNCHER).directory(dir.toFile());
        command.command().addAll(List.of(arguments));
        command.environment().put("TIDELINE_CONFIG", "tideline.conf");
        command.environment().put("TIDELINE_JAVA_OPTS", javaOptions);
        return command;
    }
}
