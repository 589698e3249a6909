package tideline.server.api.users;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.server.TestServer.eventually;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.io.StringWriter;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.base.disk.FileTrees;
import tideline.record.range.RangeSet;
import tideline.server.Config.Security;
import tideline.server.DataFolder;
import tideline.server.StartupException;
import tideline.server.TestServer;
import tideline.server.Tunnel;
import tideline.server.backup.BackupReader;
import tideline.server.certs.CertificateAuthority;
import tideline.server.certs.CertificateTerms;
import tideline.server.offline.ForbiddenWritesPrinter;
import tideline.server.offline.Restore;
import tideline.sync.model.Role;

/** A real replica whose certificate has a grant. */
class ContractorTest {
    private static final String OURS = "/v1/records/defects/D020";
    private static final String SHARED = "/v1/records/defects/D030";
    private static final String NAME = "contractor-1";

    @TempDir
    Path dir;

    private CertificateAuthority authority;
    private Tunnel tunnel;
    private TokenHolder depot;
    private TokenHolder contractor;

    @BeforeEach
    void start() throws Exception {
        authority = CertificateAuthority.create(dir.resolve("certs"), "fleet");
        depot = start("depot-1", Role.DEPOT, "*");
        depot.await("current");
        for (String record : List.of(OURS, SHARED, "/v1/records/defects/D040")) {
            depot.put(record, "{'severity':1}").expect(200);
        }
        tunnel = new Tunnel(depot.replica().listenAddress());
        startContractor("defects/D020..D039");
        contractor.await("current");
    }

    @AfterEach
    void stop() throws Exception {
        tunnel.leave();
        contractor.replica().close();
        depot.replica().close();
        tunnel.close();
    }

    @Test
    void onlyTheUsersWithinTheGrantCanSignInUntilTheirRightsGrowOrTheyAreRemoved() throws Exception {
        TokenHolder eve = depot.makeUser("eve", "{'read':['defects']}");
        TokenHolder ann = depot.makeUser("ann", "{'write':['defects/D020']}");
        TokenHolder bob = depot.makeUser("bob", "{'read':['defects/D020']}");
        eventually("bob is known", () -> bob.at(contractor.replica()).get(OURS).status() == 200);
        eve.at(contractor.replica()).get(OURS).expect(401);

        tunnel.enter();
        contractor.replica().close();
        startContractor("defects/D020..D039");
        ann.at(contractor.replica()).put(OURS, "{'severity':2}").expect(200);
        tunnel.leave();

        depot.put("/v1/users/ann", "{'write':['defects']}").expect(200);
        contractor.await(depot.call("DELETE", "/v1/users/bob", "").expect(200).tag());

        bob.at(contractor.replica()).get(OURS).expect(401);
        ann.at(contractor.replica()).get(OURS).expect(401);
    }

    @Test
    void withoutItsListOfUsersItCallsNoTokenInvalid() throws Exception {
        TokenHolder ann = depot.makeUser("ann", "{'write':['defects/D020']}");
        contractor.await(depot.put(OURS, "{}").tag());
        tunnel.enter();
        contractor.replica().close();
        Files.delete(dir.resolve(NAME).resolve("log/granted-users"));
        startContractor("defects/D020..D039");

        ann.at(contractor.replica()).get(OURS).expect(503);
        tunnel.leave();
        eventually("ann is known", () -> ann.at(contractor.replica()).get(OURS).status() == 200);
    }

    @Test
    void itRefusesToListTheUsersSinceItKnowsOnlySome() throws Exception {
        depot.makeUser("ann", "{'write':['defects/D020']}");

        contractor.get("/v1/users").expect(421);
    }

    @Test
    void itGetsTheIndexesAndFilesOfItsGrantAndUploadsItsOwnFiles() throws Exception {
        depot.put("/v1/indexes/pay/secret-index", "{'fields':['salary']}").expect(200);
        depot.put("/v1/indexes/defects/by-severity", "{'fields':['severity']}").expect(200);
        contractor.await(depot.put(OURS + "/files/plan", "a plan").tag());
        eventually(
                "the index is known", () -> contractor.get("/v1/indexes").text().contains("by-severity"));
        assertFalse(contractor.get("/v1/indexes").text().contains("secret-index"));
        assertEquals("a plan", contractor.get(OURS + "/files/plan").expect(200).text());

        depot.await(contractor.put(OURS + "/files/photo", "a photo").tag());
        eventually(
                "the photo arrives",
                () -> depot.get(OURS + "/files/photo").text().equals("a photo"));
    }

    @Test
    void aGrantThatIsNarrowedInATunnelDeliversThePermittedWritesAndPrintsTheRest() throws Exception {
        tunnel.enter();
        contractor.put(SHARED, "{'severity':3}").expect(200);
        contractor.put(OURS, "{'severity':4}").expect(200);
        contractor.replica().close();
        authority.revoke(List.of(NAME));
        startContractor("defects/D020");
        contractor.put(SHARED, "{}").expect(403);
        tunnel.leave();

        eventually("the permitted write arrives", () -> severityAt(depot, OURS) == 4);
        contractor.await("current");
        assertEquals(4, severityAt(contractor, OURS));
        assertEquals(1, severityAt(depot, SHARED));
        eventually(
                "the old log and store are deleted",
                () -> !Files.exists(dir.resolve(NAME).resolve("salvage")));
        try (Listener feed = depot.listen("/v1/changes?from=oldest")) {
            String heard = feed.until("\"severity\":4");
            assertFalse(heard.contains("patch"), heard);
        }

        contractor.replica().close();
        var printed = new StringWriter();
        try (DataFolder folder = DataFolder.open(dir.resolve(NAME), NAME)) {
            assertEquals(1, ForbiddenWritesPrinter.print(folder, printed));
        }
        startContractor("defects/D020");
        depot.call("POST", "/v1/batch", printed.toString()).expect(200);
        assertEquals(3, severityAt(depot, SHARED));
        assertTrue(saysThatWritesWait());
    }

    @Test
    void theStatusSaysThatForbiddenWritesWaitUntilTheirFilesAreDeleted() throws Exception {
        tunnel.enter();
        contractor.put(SHARED, "{'severity':3}").expect(200);
        contractor.put(OURS, "{'severity':4}").expect(200);
        contractor.replica().close();
        authority.revoke(List.of(NAME));
        startContractor("defects/D020");
        tunnel.leave();
        eventually("the permitted write arrives", () -> severityAt(depot, OURS) == 4);
        assertTrue(saysThatWritesWait());

        try (var files = Files.newDirectoryStream(dir.resolve(NAME).resolve("outbox"), "outside-grant-*")) {
            for (Path file : files) {
                Files.delete(file);
            }
        }

        eventually("nothing waits", () -> !saysThatWritesWait());
    }

    @Test
    void aNarrowedGrantLogsNothingThatPassesForABadDisk() throws Exception {
        tunnel.enter();
        contractor.put(SHARED, "{'severity':3}").expect(200);
        contractor.put(OURS, "{'severity':4}").expect(200);
        contractor.replica().close();
        authority.revoke(List.of(NAME));
        PrintStream before = System.err;
        var bytes = new ByteArrayOutputStream();
        System.setErr(new PrintStream(bytes, true, UTF_8));
        try {
            startContractor("defects/D020");
            tunnel.leave();
            eventually("the permitted write arrives", () -> severityAt(depot, OURS) == 4);
        } finally {
            System.setErr(before);
        }

        String logged = bytes.toString(UTF_8);
        assertTrue(logged.contains("grant no longer allows"), logged);
        assertFalse(logged.contains("damaged") || logged.contains("aside"), logged);
    }

    @Test
    void aRestoredBackupHoldsTheSameScopeAndCanBecomeFull() throws Exception {
        var request = HttpRequest.newBuilder(contractor.replica().uri("/v1/backup"))
                .header("Authorization", "Bearer " + TokenHolder.ADMIN);
        Path backup = TestServer.HTTP
                .send(request.build(), BodyHandlers.ofFile(dir.resolve("backup")))
                .body();
        contractor.replica().close();
        FileTrees.delete(dir.resolve(NAME));
        try (var in = Files.newInputStream(backup)) {
            Restore.run(new BackupReader(in, _ -> {}), dir.resolve(NAME), NAME);
        }
        assertTrue(assertThrows(StartupException.class, () -> start(NAME, Role.DEPOT, "*"))
                .getMessage()
                .contains("only some of the records"));

        tunnel.enter();
        startContractor("*");
        assertEquals(
                "[\"defects/D020..D039\"]",
                contractor.get("/v1/status").json().at("/scope/held").toString());
        tunnel.leave();
        contractor.await("current");
        assertEquals(
                depot.get("/v1/digest").expect(200).text(),
                contractor.get("/v1/digest").text());
    }

    @Test
    void notEvenItsAdminCanStoreAReferenceToAFileOutsideTheGrant() throws Exception {
        depot.put("/v1/records/defects/D040/files/f", "a secret").expect(200);
        contractor.await(depot.put(SHARED + "/files/f", "a plan").tag());
        contractor
                .put(
                        OURS,
                        depot.get("/v1/records/defects/D040").json().get("body").toString())
                .expect(403);
        contractor.put(OURS, depot.get(SHARED).json().get("body").toString()).expect(200);
        assertEquals("a plan", contractor.get(OURS + "/files/f").expect(200).text());
    }

    private boolean saysThatWritesWait() throws Exception {
        return contractor.get("/v1/status").json().get("salvage_waiting").asBoolean();
    }

    private static int severityAt(TokenHolder replica, String record) throws Exception {
        return replica.get(record).expect(200).json().findValue("severity").asInt();
    }

    private void startContractor(String grant) throws Exception {
        contractor = start(NAME, Role.TRAIN, grant, tunnel.address());
    }

    private TokenHolder start(String name, Role role, String grant, String... peers) throws Exception {
        Path tokens = Files.write(dir.resolve("tokens"), List.of("admin " + TokenHolder.ADMIN));
        var terms = new CertificateTerms.Request(
                role, List.of("127.0.0.1"), Duration.ofDays(1), RangeSet.parse(List.of(grant)));
        var security = new Security(authority.issue(name, terms).folder(), false, tokens, false);
        return TokenHolder.adminOf(new TestServer(TestServer.config(dir, name, role, security, peers)));
    }
}
