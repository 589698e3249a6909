package tideline.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.server.TestServer.eventually;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tideline.server.Config.Security;
import tideline.server.certs.CertificateAuthority;
import tideline.server.certs.Credentials;
import tideline.server.net.Address;
import tideline.server.net.LinkMemory;
import tideline.server.net.SocketNetwork;
import tideline.server.net.ThreadedLoop;
import tideline.sync.host.Connection;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.ReplicaSettings;
import tideline.sync.model.Role;
import tideline.sync.wire.Codec;
import tideline.sync.wire.Membership;
import tideline.sync.wire.Message;

class SecurityTest {
    private static final String RECORD = "/v1/records/c/1";
    private static final String CONFIRMED = RECORD + "?wait_for=peer&timeout=60s";

    @TempDir
    Path dir;

    private CertificateAuthority fleet;

    @BeforeEach
    void makeAuthority() throws Exception {
        fleet = CertificateAuthority.create(dir.resolve("fleet"), "fleet");
    }

    @Test
    void onlyTheFleetsOwnCertificatesOpenALink() throws Exception {
        Path forged = issue(CertificateAuthority.create(dir.resolve("forgers"), "fleet"), "train-2");
        // The forger is happy to trust the real fleet, so it is the depot that has to refuse.
        for (String file : List.of("ca.pem", "revoked.pem")) {
            Files.writeString(
                    forged.resolve(file),
                    Files.readString(dir.resolve("fleet").resolve(file)),
                    StandardOpenOption.APPEND);
        }
        try (var depot = start("depot-1", Role.DEPOT, issue(fleet, "depot-1"));
                var train = start("train-1", Role.TRAIN, issue(fleet, "train-1"), depot.listenAddress())) {
            train.put(CONFIRMED, "{}").expect(200);
            try (var forger = start("train-2", Role.TRAIN, forged, depot.listenAddress())) {
                assertKeptOut(forger, depot);
            }
            try (var plain = TestServer.train(dir, "train-3", depot.listenAddress())) {
                assertKeptOut(plain, depot);
            }
        }
    }

    @Test
    void aMemberCannotGiveADepotANameThatPartsItFromItsPeerDepots() throws Exception {
        try (var depot = start("depot-1", Role.DEPOT, issue(fleet, "depot-1"));
                var thief = startIn("another", "train-1", Role.TRAIN, depot.listenAddress())) {
            thief.put(CONFIRMED, "{}").expect(200);
            depot.put(CONFIRMED, "{}").expect(200);
            thief.put(CONFIRMED, "{}").expect(200);

            try (var peerDepot = startIn("railway", "depot-2", Role.DEPOT, depot.listenAddress())) {
                peerDepot.put(CONFIRMED, "{}").expect(200);
            }
        }
    }

    @Test
    void namesThatOperatorsGaveKeepOneAuthoritysFleetsApart() throws Exception {
        try (var depot = startIn("east", "depot-1", Role.DEPOT);
                var train = startIn("west", "train-1", Role.TRAIN, depot.listenAddress())) {
            eventually("it is refused", () -> train.get("/v1/status").text().contains("different fleets"));
        }
    }

    @Test
    void aCertificateThatItsOwnFolderDoesNotTrustIsNotUsed() throws Exception {
        Path tls = issue(fleet, "train-1");
        Path foreign = CertificateAuthority.create(dir.resolve("other"), "fleet")
                .issue("train-1", List.of(), Duration.ofDays(1));
        for (String file : List.of("cert.pem", "key.pem")) {
            Files.copy(foreign.resolve(file), tls.resolve(file), StandardCopyOption.REPLACE_EXISTING);
        }

        var refusal = assertThrows(CertificateException.class, () -> new Credentials(tls, "train-1"));

        assertEquals("cert.pem is not signed by an authority in ca.pem", refusal.getMessage());
    }

    @Test
    void aReplicaDoesNotStartWithTheCertificateOfAnotherRole() {
        String problem = assertThrows(StartupException.class, () -> start("york", Role.DEPOT, issue(fleet, "york")))
                .getMessage();

        assertTrue(problem.contains("run `tideline certs issue --role depot york`"), problem);
    }

    @ParameterizedTest
    @CsvSource({
        "train-2, TRAIN, the name train-2 comes with a certificate for train-1",
        "train-1, DEPOT, 'train-1 calls itself a depot, and has a train''s certificate'"
    })
    void aCertificateIsGoodOnlyForItsOwnNameAndRole(String name, Role role, String why) throws Exception {
        var credentials = new Credentials(issue(fleet, "train-1"), "train-1");
        var hello = new Message.Hello(
                ProtocolVersions.NEWEST, name, role, 1, new Membership(Membership.Stage.NEW, null, List.of()));
        var codec = new Codec();
        var refusal = new CompletableFuture<String>();
        var loop = new ThreadedLoop(refusal::completeExceptionally);
        var listener = new Connection.Listener() {
            @Override
            public void onBytes(int count) {}

            @Override
            public void onFrame(byte[] frame) {
                if (codec.decode(frame) instanceof Message.Refusal(var reason)) {
                    refusal.complete(reason);
                }
            }

            @Override
            public void onWritable() {}

            @Override
            public void onClosed(String reason) {
                refusal.complete(reason);
            }
        };
        try (var depot = start("depot-1", Role.DEPOT, issue(fleet, "depot-1"));
                var network = new SocketNetwork(loop, () -> credentials, true, LinkMemory.withoutDisk())) {
            loop.execute(() -> network.dial(depot.listenAddress(), listener).send(codec.encode(hello)));
            assertEquals(why, refusal.get());
        }
    }

    @Test
    void aRevokedTrainIsCutOffAndComesBackWithANewKeyAndNobodyRestarts() throws Exception {
        try (var depot = start("depot-1", Role.DEPOT, issue(fleet, "depot-1"));
                var train = start("train-1", Role.TRAIN, issue(fleet, "train-1"), depot.listenAddress())) {
            train.put(CONFIRMED, "{}").expect(200);

            fleet.revoke(List.of("train-1"));
            eventually(
                    "the link drops",
                    () -> !train.get("/v1/status").json().at("/links/0/up").asBoolean());
            assertKeptOut(train, depot);

            issue(fleet, "train-1");
            train.put(CONFIRMED, "{}").expect(200);
        }
    }

    @Test
    void eachTokenOpensItsOwnDoorsUntilItIsTakenOutOfTheFile() throws Exception {
        Path tokens = Files.writeString(dir.resolve("tokens"), """
                # who may do what
                read  the-readers-secret
                write the-writers-secret
                admin the-admins-secret
                """);
        try (var depot = new TestServer(
                TestServer.config(dir, "depot-1", Role.DEPOT, new Security(null, false, tokens, false)))) {
            for (String path : List.of(RECORD, "/v1/export", "/v1/changes", "/v1/status", "/v1/digest", "/metrics")) {
                assertEquals("current", depot.get(path).expect(401).header("Tideline-State"));
            }
            depot.get("/health").expect(200);
            assertEquals(401, statusOf(depot, "GET", "somebodys-wild-guess"));
            assertEquals(403, statusOf(depot, "PUT", "the-readers-secret"));
            assertEquals(404, statusOf(depot, "GET", "the-readers-secret"));
            assertEquals(200, statusOf(depot, "PUT", "the-writers-secret"));
            assertEquals(200, statusOf(depot, "DELETE", "the-admins-secret"));
            for (String method : List.of("PUT", "DELETE")) {
                String fields = method.equals("PUT") ? "{\"fields\":[\"a\"]}" : "";
                depot.call(method, "/v1/indexes/c/i", fields, "Authorization", "Bearer the-writers-secret")
                        .expect(403);
                depot.call(method, "/v1/indexes/c/i", fields, "Authorization", "Bearer the-admins-secret")
                        .expect(200);
            }

            Files.writeString(tokens, "admin the-admins-secret\n");
            eventually("the token is dropped", () -> statusOf(depot, "PUT", "the-writers-secret") == 401);
        }
    }

    @Test
    void anOpenFeedEndsWithItsTokenAndOthersGoOn() throws Exception {
        Path tokens = Files.writeString(dir.resolve("tokens"), "read the-thieves-secret\nadmin the-admins-secret\n");
        try (var depot = new TestServer(
                        TestServer.config(dir, "depot-1", Role.DEPOT, new Security(null, false, tokens, false)));
                Stream<String> stolen = feed(depot, "the-thieves-secret");
                Stream<String> honest = feed(depot, "the-admins-secret")) {
            Files.writeString(tokens, "admin the-admins-secret\n");
            eventually("the token is dropped", () -> statusOf(depot, "GET", "the-thieves-secret") == 401);
            statusOf(depot, "PUT", "the-admins-secret");

            assertTrue(honest.anyMatch(line -> line.contains("\"put\"")));
            assertThrows(
                    UncheckedIOException.class, () -> assertFalse(stolen.anyMatch(line -> line.contains("\"put\""))));
        }
    }

    @Test
    void requestsThatWereParkedWhenTheirTokenWasWithdrawnGetNothingAndSaveNothing() throws Exception {
        Path tokens = Files.writeString(dir.resolve("tokens"), "admin the-thieves-secret\nadmin the-admins-secret\n");
        try (var depot = new TestServer(
                TestServer.config(dir, "depot-1", Role.DEPOT, new Security(null, false, tokens, false)))) {
            String[] admin = {"Authorization", "Bearer the-admins-secret"};
            String nextTag = depot.call("PUT", RECORD, "{}", admin).tag().replaceFirst("1$", "2");
            String waiting = "?timeout=60s&wait_for=" + nextTag + " HTTP/1.1\r\n";
            String line = "{\"op\":\"put\",\"collection\":\"c\",\"id\":\"planted\",\"body\":{}}";
            try (var backup = park(depot, "GET /v1/backup" + waiting);
                    var probe = park(depot, "HEAD " + RECORD + waiting);
                    var batch = park(depot, "POST /v1/batch HTTP/1.1\r\nContent-Length: " + line.length() + "\r\n")) {
                assertEquals(200, statusOf(depot, "GET", "the-thieves-secret"));
                Files.writeString(tokens, "admin the-admins-secret\n");
                eventually("the token is dropped", () -> statusOf(depot, "GET", "the-thieves-secret") == 401);

                batch.getOutputStream().write(line.getBytes(US_ASCII));
                depot.call("PUT", RECORD, "{}", admin).expect(200);

                for (Socket parked : List.of(backup, probe, batch)) {
                    assertEquals(
                            "HTTP/1.1 401", new String(parked.getInputStream().readNBytes(12), US_ASCII));
                }
            }
            depot.call("GET", "/v1/records/c/planted", "", admin).expect(404);
        }
    }

    @Test
    void aWaitingReadIsRefusedAsSoonAsItsTokenIsWithdrawn() throws Exception {
        Path tokens = Files.writeString(dir.resolve("tokens"), "admin the-thieves-secret\nadmin the-admins-secret\n");
        try (var depot = new TestServer(
                        TestServer.config(dir, "depot-1", Role.DEPOT, new Security(null, false, tokens, false)));
                var read =
                        park(depot, "GET " + RECORD + "?timeout=1h&wait_for=nobody:0123456789abcdef:1 HTTP/1.1\r\n")) {
            assertNotEquals(401, statusOf(depot, "GET", "the-thieves-secret"));

            Files.writeString(tokens, "admin the-admins-secret\n");

            read.setSoTimeout(60_000);
            assertEquals("HTTP/1.1 401", new String(read.getInputStream().readNBytes(12), US_ASCII));
        }
    }

    @Test
    void clientsCanBeServedByTlsAlone() throws Exception {
        var security = new Security(issue(fleet, "depot-1"), true, null, false);
        try (var depot = new TestServer(TestServer.config(dir, "depot-1", Role.DEPOT, security));
                var https =
                        HttpClient.newBuilder().sslContext(trustingTheFleet()).build()) {
            var request = HttpRequest.newBuilder(URI.create("https://" + depot.httpAddress() + "/v1/status"));
            assertEquals(
                    200, https.send(request.build(), BodyHandlers.ofString()).statusCode());
            assertThrows(IOException.class, () -> depot.get("/v1/status"));
        }
    }

    @Test
    void aClientThatEndsItsHalfOfTheTlsSessionStillGetsItsAnswer() throws Exception {
        var security = new Security(issue(fleet, "depot-1"), true, null, false);
        try (var depot = new TestServer(TestServer.config(dir, "depot-1", Role.DEPOT, security));
                var client = trustingTheFleet()
                        .getSocketFactory()
                        .createSocket("127.0.0.1", depot.httpAddress().port())) {
            // The wait lets the close_notify arrive first, and the body's record has the size of one.
            String head = "PUT " + RECORD
                    + "?wait_for=peer&timeout=300ms HTTP/1.1\r\nHost: localhost\r\nContent-Length: 2\r\n\r\n";
            client.getOutputStream().write(head.getBytes(ISO_8859_1));
            client.getOutputStream().write("{}".getBytes(ISO_8859_1));
            client.shutdownOutput();

            assertEquals("HTTP/1.1 202", new String(client.getInputStream().readNBytes(12), ISO_8859_1));
        }
    }

    /** That is how nginx asks, and under TLS it takes even a reset for the proper end of an answer. */
    @Test
    void anExportThatCannotComeInChunksSaysItsLengthUnderTls() throws Exception {
        try (var depot = TestServer.depot(dir, "depot-1")) {
            depot.put(RECORD, "{\"text\":\"" + "é".repeat(200_000) + "\"}").expect(200);
        }
        var security = new Security(issue(fleet, "depot-1"), true, null, false);
        try (var depot = new TestServer(TestServer.config(dir, "depot-1", Role.DEPOT, security));
                var proxy = trustingTheFleet()
                        .getSocketFactory()
                        .createSocket("127.0.0.1", depot.httpAddress().port())) {
            proxy.getOutputStream()
                    .write("GET /v1/export?wait_for=current&timeout=60s HTTP/1.0\r\nHost: localhost\r\n\r\n"
                            .getBytes(ISO_8859_1));

            String[] answer = new String(proxy.getInputStream().readAllBytes(), ISO_8859_1).split("\r\n\r\n", 2);

            assertTrue(answer[1].length() > 400_000, answer[0]);
            assertTrue(answer[0].lines().anyMatch(("Content-Length: " + answer[1].length())::equals), answer[0]);
        }
    }

    @Test
    void aGreetingThatComesInTinyRecordsIsCutShortOnBothPorts() throws Exception {
        var security = new Security(issue(fleet, "depot-1"), true, null, false);
        var records = new ByteArrayOutputStream();
        for (byte each : Arrays.copyOf(new byte[] {1, 0, 0x3f, 0}, 100)) {
            records.writeBytes(new byte[] {0x16, 3, 1, 0, 1, each});
        }
        try (var depot = new TestServer(TestServer.config(dir, "depot-1", Role.DEPOT, security))) {
            for (Address port : List.of(Address.parse(depot.listenAddress()), depot.httpAddress())) {
                try (var stranger = new Socket(port.host(), port.port())) {
                    // Less than a handshake is given.
                    stranger.setSoTimeout(8_000);
                    stranger.getOutputStream().write(records.toByteArray());
                    assertEquals(-1, stranger.getInputStream().read());
                }
            }
        }
    }

    @Test
    void withoutTokensOnlyNamesThatNoStrangerControlsAreServed() throws Exception {
        var named = new Security(null, false, null, false, List.of("Depot.Rail.example"), List.of(), false, null);
        try (var depot = new TestServer(TestServer.config(dir, "depot-1", Role.DEPOT, named))) {
            for (String host :
                    List.of("evil.example:7400", "localhost.evil.example", "127.0.0.1.evil.example", "printer.local")) {
                assertEquals(403, backupStatus(depot, host, ""), host);
                assertEquals(403, backupStatus(depot, host, "Origin: http://" + host + "\r\n"), host);
            }
            for (String host : List.of("localhost:7400", "10.0.0.7", "[::1]:7400", "depot.rail.example.:80")) {
                assertEquals(200, backupStatus(depot, host, "Origin: http://" + host + "\r\n"), host);
            }
        }
    }

    @Test
    void anInsecureReplicaGoesByPrivateNamesTooAndOneWithTokensByAny() throws Exception {
        Path tokens = Files.writeString(dir.resolve("tokens"), "admin the-admins-secret\n");
        try (var open = new TestServer(
                        TestServer.config(dir, "depot-1", Role.DEPOT, new Security(null, false, null, true)));
                var guarded = new TestServer(
                        TestServer.config(dir, "depot-2", Role.DEPOT, new Security(null, false, tokens, false)))) {
            assertEquals(200, backupStatus(open, "depot-1:7400", ""));
            assertEquals(200, backupStatus(open, "depot-1.rail.svc.cluster.local", ""));
            assertEquals(403, backupStatus(open, "evil.example:7400", ""));
            assertEquals(200, backupStatus(guarded, "any.example", "Authorization: Bearer the-admins-secret\r\n"));
        }
    }

    private static Socket park(TestServer replica, String start) throws IOException {
        var socket =
                new Socket(replica.httpAddress().host(), replica.httpAddress().port());
        socket.getOutputStream().write((start + "Authorization: Bearer the-thieves-secret\r\n\r\n").getBytes(US_ASCII));
        return socket;
    }

    /** Over a bare socket, since the JDK's client sets the host itself. */
    private static int backupStatus(TestServer replica, String host, String headers) throws IOException {
        try (var socket =
                new Socket(replica.httpAddress().host(), replica.httpAddress().port())) {
            String head = "GET /v1/backup HTTP/1.1\r\nConnection: close\r\nHost: " + host + "\r\n" + headers + "\r\n";
            socket.getOutputStream().write(head.getBytes(US_ASCII));
            return Integer.parseInt(new String(socket.getInputStream().readAllBytes(), US_ASCII).split(" ", 3)[1]);
        }
    }

    /** Watches it try twice, with a new write on each side. */
    private static void assertKeptOut(TestServer outsider, TestServer depot) throws Exception {
        String theirs = outsider.put("/v1/records/c/theirs", "{}").tag();
        String ours = depot.put("/v1/records/c/ours", "{}").tag();
        long before = refusals(depot);
        eventually("it is refused", () -> refusals(depot) >= before + 2);
        assertFalse(depot.get("/v1/export").text().contains(theirs));
        assertFalse(
                outsider.get("/v1/export?allow_partial=true").expect(200).text().contains(ours));
    }

    private static Stream<String> feed(TestServer depot, String token) throws Exception {
        var request = HttpRequest.newBuilder(depot.uri("/v1/changes")).header("Authorization", "Bearer " + token);
        return TestServer.HTTP.send(request.build(), BodyHandlers.ofLines()).body();
    }

    private static long refusals(TestServer depot) throws Exception {
        return Long.parseLong(
                depot.get("/metrics").text().replaceAll("(?s).*\ntideline_refused_links_total ([0-9]+).*", "$1"));
    }

    private static int statusOf(TestServer depot, String method, String token) throws Exception {
        return depot.call(method, RECORD, "{}", "Authorization", "Bearer " + token)
                .status();
    }

    private static Path issue(CertificateAuthority authority, String name) throws Exception {
        return authority.issue(name, List.of(), Duration.ofDays(1));
    }

    private TestServer start(String name, Role role, Path tls, String... peers) throws Exception {
        return new TestServer(TestServer.config(dir, name, role, new Security(tls, false, null, false), peers));
    }

    private TestServer startIn(String fleetName, String name, Role role, String... peers) throws Exception {
        var settings =
                new ReplicaSettings(name, role, null, List.of(peers), fleetName).withNewFleet(role == Role.DEPOT);
        return new TestServer(new Config(
                settings,
                dir.resolve(name),
                TestServer.ANY_PORT,
                role == Role.DEPOT ? TestServer.ANY_PORT : null,
                Duration.ofHours(6),
                1L << 30,
                new Security(issue(fleet, name), false, null, false)));
    }

    private SSLContext trustingTheFleet() throws Exception {
        var trusted = KeyStore.getInstance(KeyStore.getDefaultType());
        trusted.load(null, null);
        try (var pem = Files.newInputStream(dir.resolve("fleet/ca.pem"))) {
            trusted.setCertificateEntry(
                    "fleet", CertificateFactory.getInstance("X.509").generateCertificate(pem));
        }
        var managers = TrustManagerFactory.getInstance("PKIX");
        managers.init(trusted);
        var context = SSLContext.getInstance("TLS");
        context.init(null, managers.getTrustManagers(), null);
        return context;
    }
}
