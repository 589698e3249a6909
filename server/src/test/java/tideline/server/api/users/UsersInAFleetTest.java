package tideline.server.api.users;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static tideline.server.TestServer.eventually;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.server.Config;
import tideline.server.Config.Security;
import tideline.server.TestServer;
import tideline.server.Tunnel;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.Role;

class UsersInAFleetTest {
    private static final String CREW = "{'write':['defects']}";
    private static final String DEFECT = "/v1/records/defects/D1";

    @TempDir
    Path dir;

    private TestServer depot;
    private Tunnel tunnel;
    private TokenHolder admin;
    private TokenHolder ann;

    @BeforeEach
    void start() throws Exception {
        depot = TokenHolder.start(dir, "depot-1");
        tunnel = new Tunnel(depot.listenAddress());
        admin = TokenHolder.adminOf(depot);
        ann = admin.makeUser("ann", CREW);
    }

    @AfterEach
    void stop() throws Exception {
        tunnel.close();
        depot.close();
    }

    @Test
    void aTrainChecksUsersInATunnelAndAConflictNamesBothOfThem() throws Exception {
        TokenHolder bob = admin.makeUser("bob", CREW);
        try (var train = joined("train-1")) {
            tunnel.enter();
            ann.at(train).get("/v1/export").expect(403);
            String inTunnel = ann.at(train).put(DEFECT, "{'severity':5}").tag();
            bob.put(DEFECT, "{'severity':1}").expect(200);
            String removal = admin.call("DELETE", "/v1/users/ann", "").tag();
            tunnel.leave();
            admin.await(inTunnel);
            admin.at(train).await(removal);

            ann.at(train).get(DEFECT).expect(401);
            JsonNode defect = bob.get(DEFECT).json();
            assertEquals("ann", defect.at("/conflicts/severity/0/written_by").asText());
            assertEquals("bob", defect.at("/winners/severity/written_by").asText());
            assertEquals(defect, bob.at(train).get(DEFECT).json());
        }
    }

    @Test
    void aTrainChangesNoUserByAnyCall() throws Exception {
        try (var train = joined("train-1")) {
            admin.at(train).put("/v1/users/eve", "{'admin':true}").expect(403);
            admin.at(train).call("POST", "/v1/users/ann/tokens", "").expect(403);
            admin.at(train).call("DELETE", "/v1/users/ann", "").expect(403);
            admin.at(train)
                    .call("DELETE", "/v1/users/ann/tokens/" + ann.tokenId(), "")
                    .expect(403);
            admin.at(train).put("/v1/roles/crew", CREW).expect(403);
            admin.at(train).call("DELETE", "/v1/roles/crew", "").expect(403);
            String salvaged =
                    "{'op':'salvaged-patch','collection':'_users','id':'user:ann','merge':'latest','body':{'removal:1':true},"
                            + "'salvaged':{'tag':'x:0123456789abcdef:1','stamp':'1'}}";
            admin.at(train).call("POST", "/v1/batch", salvaged).expect(403);
            ann.at(train).get("/v1/me").expect(200);
        }
    }

    @Test
    void aRemovalWinsOverLaterChangesAtADepotThatHadNotHeardOfIt() throws Exception {
        try (var other = joined("depot-2")) {
            TokenHolder otherAdmin = admin.at(other);
            tunnel.enter();
            admin.call("DELETE", "/v1/users/ann", "").expect(200);
            String removal = admin.call("DELETE", "/v1/users/bob", "").tag();
            TokenHolder promoted = otherAdmin.makeUser("ann", "{'admin':true}");
            otherAdmin.call("DELETE", "/v1/users/bob", "").expect(200);
            TokenHolder madeAnew = otherAdmin.makeUser("bob", CREW);
            String last = madeAnew.put(DEFECT, "{}").tag();
            tunnel.leave();
            admin.await(last);
            otherAdmin.await(removal);

            assertEquals("[]", otherAdmin.get("/v1/users").json().get("users").toString());
            TokenHolder successor = admin.makeUser("ann", CREW);
            otherAdmin.await(successor.put(DEFECT, "{}").tag());
            for (TestServer replica : List.of(depot, other)) {
                successor.at(replica).get("/v1/users").expect(403);
                for (TokenHolder removed : List.of(ann, promoted, madeAnew)) {
                    removed.at(replica).get("/v1/me").expect(401);
                }
            }
        }
    }

    @Test
    void aTokenIsRevokedAndARoleRemovedEvenAtADepotThatHasYetToHearOfThem() throws Exception {
        try (var other = joined("depot-2")) {
            tunnel.enter();
            admin.at(other).call("DELETE", "/v1/roles/auditor", "").expect(200);
            admin.put("/v1/roles/auditor", "{'read':['*']}").expect(200);
            TokenHolder bob = admin.makeUser("bob", "{'roles':['auditor']}");
            TokenHolder tablet = admin.issueToken("ann");
            var revoked = admin.at(other).call("DELETE", "/v1/users/ann/tokens/" + tablet.tokenId(), "");
            assertFalse(revoked.json().get("existed").asBoolean());
            bob.get("/v1/export").expect(200);
            String last = tablet.put(DEFECT, "{}").tag();
            tunnel.leave();
            admin.await(revoked.tag());
            admin.at(other).await(last);

            for (TestServer replica : List.of(depot, other)) {
                tablet.at(replica).get(DEFECT).expect(401);
                ann.at(replica).get(DEFECT).expect(200);
                bob.at(replica).get("/v1/export").expect(403);
            }
        }
    }

    @Test
    void aTrainWithAnOldDiskLetsNoRemovedUserBackIn() throws Exception {
        joined("train-1").close();
        copy(dir.resolve("train-1"), dir.resolve("old"));
        try (var train = joined("train-1")) {
            admin.at(train).await(admin.call("DELETE", "/v1/users/ann", "").tag());
        }
        Files.move(dir.resolve("train-1"), dir.resolve("newer"));
        copy(dir.resolve("old"), dir.resolve("train-1"));

        tunnel.enter();
        try (var train = TokenHolder.start(dir, "train-1", tunnel.address())) {
            ann.at(train).put(DEFECT + "?allow_partial=true", "{}").expect(503);
            tunnel.leave();
            admin.at(train).await("current");
            ann.at(train).put(DEFECT, "{}").expect(401);
        }
    }

    @Test
    void aRemovalThatComesInASnapshotEndsATokenThatTheTrainHasChecked() throws Exception {
        Config usual = TestServer.config(dir, "depot-9", Role.DEPOT, Security.LOOPBACK_ONLY);
        var forgetful = new Config(
                usual.replica(),
                usual.data(),
                usual.http(),
                usual.listen(),
                Duration.ofSeconds(1),
                usual.logMaxBytes(),
                usual.security());
        try (var source = new TestServer(forgetful);
                // A depot keeps a write in its log until some peer has it.
                var _ = TestServer.train(dir, "train-8", source.listenAddress());
                var radio = new Tunnel(source.listenAddress());
                var train = TokenHolder.start(dir, "train-9", radio.address())) {
            TokenHolder bob = admin.at(source).makeUser("bob", CREW);
            admin.at(train).await(bob.put(DEFECT, "{}").tag());
            admin.at(train).await("current");
            bob.at(train).get(DEFECT).expect(200);
            radio.enter();
            admin.at(source).call("DELETE", "/v1/users/bob", "").expect(200);
            TokenHolder cat = admin.at(source).makeUser("cat", CREW);
            String last = cat.put(DEFECT, "{'severity':2}").tag();
            eventually(
                    "the log is cut",
                    () -> source.get("/v1/clocks")
                            .json()
                            .get("oldest")
                            .toString()
                            .contains(last));
            radio.leave();
            admin.at(train).await(last);

            bob.at(train).get(DEFECT).expect(401);
            assertEquals(
                    "cat", cat.at(train).get(DEFECT).json().path("written_by").asText());
        }
    }

    @Test
    void underLoadNoRequestIsServedOnceTheTrainShowsItsUsersRemoval() throws Exception {
        try (var train = joined("train-1");
                var clients = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int round = 0; round < 30; round++) {
                TokenHolder bob = admin.makeUser("bob", CREW);
                admin.at(train).await(bob.put(DEFECT, "{}").tag());
                var isRemoved = new AtomicBoolean();
                Callable<Integer> client = () -> {
                    while (!isRemoved.get()) {
                        bob.at(train).call("PATCH", DEFECT, "{'seen':true}");
                        ann.at(train).get(DEFECT).expect(200);
                    }
                    return bob.at(train).get(DEFECT).status();
                };
                List<Future<Integer>> lastAnswers =
                        Stream.generate(() -> clients.submit(client)).limit(8).toList();
                try {
                    bob.at(train).get(DEFECT).expect(200);
                    admin.at(train)
                            .await(admin.call("DELETE", "/v1/users/bob", "").tag());
                } finally {
                    isRemoved.set(true);
                }
                for (Future<Integer> status : lastAnswers) {
                    assertEquals(401, status.get());
                }
            }
        }
    }

    @Test
    void aTrainOfThePreviousReleaseDeliversItsWritesAndIsToldToUpgrade() throws Exception {
        assertTurnsAwayThePreviousRelease(admin, tunnel);
    }

    @Test
    void soItIsInAFleetWithNoUsersWhereAHistoryWasErased() throws Exception {
        try (var plain = TokenHolder.start(dir, "depot-2");
                var way = new Tunnel(plain.listenAddress())) {
            TokenHolder.adminOf(plain).call("DELETE", DEFECT + "/history", "").expect(200);
            assertTurnsAwayThePreviousRelease(TokenHolder.adminOf(plain), way);
        }
    }

    private void assertTurnsAwayThePreviousRelease(TokenHolder atDepot, Tunnel way) throws Exception {
        Config usual = TestServer.config(dir, "train-1", Role.TRAIN, Security.LOOPBACK_ONLY, way.address());
        var previous = new Config(
                usual.replica().withLinkVersion(ProtocolVersions.OLDEST),
                usual.data(),
                usual.http(),
                usual.listen(),
                usual.logRetention(),
                usual.logMaxBytes(),
                usual.security());
        try (var train = new TestServer(previous)) {
            atDepot.await(train.put(DEFECT, "{}").tag());

            eventually("it is told", () -> train.get("/v1/status").text().contains("upgrade it"));
        }
    }

    private TestServer joined(String name) throws Exception {
        TestServer replica = TokenHolder.start(dir, name, tunnel.address());
        admin.at(replica).await(admin.put("/v1/records/notes/" + name, "{}").tag());
        admin.at(replica).await("current");
        return replica;
    }

    private static void copy(Path from, Path to) throws Exception {
        try (Stream<Path> files = Files.walk(from)) {
            for (Path file : files.toList()) {
                Files.copy(file, to.resolve(from.relativize(file)));
            }
        }
    }
}
