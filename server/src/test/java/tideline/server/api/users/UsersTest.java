package tideline.server.api.users;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.net.URLEncoder;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tideline.server.TestServer;
import tideline.server.api.auth.Principal;
import tideline.store.api.View;

/** Users at a single replica. */
class UsersTest {
    private static final String CREW = "{\n 'read': ['alerts'],\n 'write': ['defects/D020..D039']\n}\n";
    private static final String OWN = "/v1/records/defects/D025";
    private static final String FEED = "/v1/changes?within=scope";
    private static final String LIVE =
            "/v1/query/live?within=scope&q=" + URLEncoder.encode("{\"collection\":\"defects\"}", UTF_8);

    @TempDir
    Path dir;

    private TestServer depot;
    private TokenHolder admin;
    private TokenHolder ann;

    @BeforeEach
    void start() throws Exception {
        depot = TokenHolder.start(dir, "depot-1");
        admin = TokenHolder.adminOf(depot);
        ann = admin.makeUser("ann", CREW);
    }

    @AfterEach
    void stop() {
        depot.close();
    }

    @Test
    void aWriteShowsItsUserEverywhereButInTheExport() throws Exception {
        ann.put(OWN, "{'severity':3}").expect(200);
        admin.put("/v1/records/alerts/1", "{}").expect(200);

        assertEquals("ann", admin.get(OWN).json().get("written_by").asText());
        assertEquals(
                "ann",
                admin.get("/v1/records/defects")
                        .json()
                        .at("/records/0/written_by")
                        .asText());
        assertFalse(admin.get("/v1/records/alerts/1").json().has("written_by"));
        assertFalse(admin.get("/v1/export").text().contains("ann"));
        try (var feed = admin.listen("/v1/changes?from=oldest")) {
            assertTrue(feed.until("alerts").matches("(?s).*\"written_at_millis\":[0-9]{13},\"written_by\":\"ann\"}.*"));
        }
    }

    @Test
    void noTokenFindsTheUsersAmongTheRecords() throws Exception {
        admin.put("/v1/records/alerts/1", "{}").expect(200);
        for (TokenHolder caller :
                List.of(admin, new TokenHolder(depot, TokenHolder.WRITER), admin.makeUser("all", "{'write':['*']}"))) {
            assertEquals(
                    "[\"alerts\"]",
                    caller.get("/v1/collections").json().get("collections").toString());
            assertEquals(1, caller.get("/v1/export").text().lines().count());
            assertEquals(1, caller.get("/v1/digest").json().get("records").asInt());
            caller.get("/v1/records/_users/ann").expect(400);
            caller.put("/v1/records/_users/eve", "{}").expect(400);
            caller.get("/v1/users").expect(caller.equals(admin) ? 200 : 403);
            try (var feed = caller.listen("/v1/changes?from=oldest")) {
                assertFalse(feed.until("alerts").contains("users"));
            }
        }
    }

    @Test
    void oneLineOutsideTheRangesFailsTheWholeBatch() throws Exception {
        String line = "{'op':'put','collection':'%s','id':'%s','body':{}}\n";
        ann.call("POST", "/v1/batch", line.formatted("defects", "D025") + line.formatted("alerts", "1"))
                .expect(403);
        ann.get(OWN).expect(404);
    }

    @Test
    void aReadIsRefusedOnlyIfItReachesBeyondTheRanges() throws Exception {
        for (String id : List.of("D02", "D020", "D020-1", "D039-9", "D040")) {
            admin.put("/v1/records/defects/" + id, "{}").expect(200);
        }
        ann.get("/v1/records/defects?prefix=D02").expect(403);
        assertEquals(List.of("D020", "D020-1"), idsIn(ann.get("/v1/records/defects?prefix=D020")));
        assertEquals(List.of("D020-1", "D039-9"), idsIn(ann.get("/v1/records/defects?within=scope&after=D020")));
        assertEquals(
                "alerts, defects/D020..D039", ann.get("/v1/export?within=scope").header("Tideline-Scope"));
        admin.put("/v1/records/assets/A1", "{}").expect(200);
        assertEquals(List.of(), idsIn(ann.get("/v1/records/assets?within=scope")));

        String query = "{'collection':'defects','selector':{'_id':{%s}}}";
        assertEquals(
                List.of("D020", "D020-1"),
                idsIn(ann.call("POST", "/v1/query", query.formatted("'$gte':'D020','$lt':'D03'"))));
        ann.call("POST", "/v1/query", query.formatted("'$gte':'D020'")).expect(403);
        assertEquals(
                3,
                idsIn(ann.call("POST", "/v1/query?within=scope", query.formatted("'$gte':'D'")))
                        .size());
    }

    @Test
    void tokensStayDeadWhenTheNameIsUsedAgain() throws Exception {
        String ticket = ann.ticket();
        assertTrue(
                admin.call("DELETE", "/v1/users/ann", "").json().get("existed").asBoolean());
        ann.get("/v1/me").expect(401);
        assertEquals("[]", admin.get("/v1/users").json().get("users").toString());
        admin.call("POST", "/v1/users/ann/tokens", "").expect(404);

        admin.makeUser("ann", CREW).get("/v1/me").expect(200);
        ann.get("/v1/me").expect(401);
        depot.get(FEED + "&ticket=" + ticket).expect(401);
    }

    @Test
    void oneTokenIsRevokedWithItsStreamsAndTicketsAndTheOthersGoOn() throws Exception {
        var issued = admin.call("POST", "/v1/users/ann/tokens", "").expect(200).json();
        var tablet = new TokenHolder(depot, issued.get("token").asText());
        String id = issued.get("id").asText();
        String ticket = tablet.ticket();
        assertEquals(
                Set.of(id, ann.tokenId()),
                Set.copyOf(admin.get("/v1/users/ann/tokens").json().findValuesAsText("id")));

        try (var lost = tablet.listen(FEED);
                var kept = ann.listen(FEED)) {
            lost.until("ready");
            kept.until("ready");
            assertTrue(admin.call("DELETE", "/v1/users/ann/tokens/" + id, "")
                    .json()
                    .get("existed")
                    .asBoolean());
            ann.put(OWN, "{}").expect(200);
            assertFalse(lost.untilItEnds().contains("D025"));
            assertTrue(kept.until("D025").contains("D025"));
        }
        tablet.get(OWN).expect(401);
        depot.get(FEED + "&ticket=" + ticket).expect(401);
        assertEquals(
                List.of(ann.tokenId()), admin.get("/v1/users/ann/tokens").json().findValuesAsText("id"));
        assertFalse(admin.call("DELETE", "/v1/users/ann/tokens/" + ann.token(), "")
                .expect(400)
                .text()
                .contains(ann.token()));
    }

    @Test
    void aTokenMayExpireBeforeItsUserAndTakesNoOtherMember() throws Exception {
        var issued = admin.call("POST", "/v1/users/ann/tokens", "{'expires_at_millis':1}")
                .expect(200);
        new TokenHolder(depot, issued.json().get("token").asText())
                .get("/v1/me")
                .expect(401);
        ann.get("/v1/me").expect(200);
        admin.call("POST", "/v1/users/ann/tokens", "{'read':['alerts']}").expect(400);
        assertEquals(List.of("1"), admin.get("/v1/users/ann/tokens").json().findValuesAsText("expires_at_millis"));
        assertEquals(2, admin.get("/v1/users/ann").json().get("token_count").asInt());
    }

    @Test
    void aUserFollowsTheChangesOfTheirRoles() throws Exception {
        TokenHolder bob = admin.makeUser("bob", "{'read':['alerts'],'roles':['ann']}");
        bob.put(OWN, "{}").expect(403);
        admin.get("/v1/roles/ann").expect(404);

        admin.put("/v1/roles/ann", "{'write':['defects']}").expect(200);
        bob.put(OWN, "{}").expect(200);
        assertEquals(
                "[\"alerts\",\"defects\"]", bob.get("/v1/me").json().get("read").toString());
        assertEquals(
                "[\"defects\"]", admin.get("/v1/roles/ann").json().get("write").toString());
        assertEquals(List.of("ann"), admin.get("/v1/roles").json().findValuesAsText("name"));
        admin.put("/v1/roles/ann", "{'admin':true}").expect(400);

        try (var feed = bob.listen(FEED)) {
            feed.until("ready");
            admin.call("DELETE", "/v1/roles/ann", "").expect(200);
            feed.untilItEnds();
        }
        bob.get(OWN).expect(403);
        ann.get(OWN).expect(200);
    }

    @Test
    void aTokenIsKeptOnlyAsAHashAndOutlivesARestart() throws Exception {
        depot.close();
        depot = TokenHolder.start(dir, "depot-1");
        ann.at(depot).put(OWN, "{}").expect(200);
        try (View view = depot.storage().store().view()) {
            assertFalse(view.get(Principal.Kind.USER.keyOf("ann"))
                    .toString()
                    .contains(ann.token().substring(4, 30)));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"", "{'write':['defects/D020..D039']}", "{'read':['*']}", "{'write':['*'],'expires_at_millis':1}"
            })
    void aRemovalAnExpiryOrNarrowerRightsEndOpenStreams(String newRights) throws Exception {
        try (var feed = ann.listen(FEED);
                var live = Listener.overHttp(HttpRequest.newBuilder(depot.uri(LIVE + "&ticket=" + ann.ticket())));
                var socket = Listener.overWebSocket(depot, FEED + "&ticket=" + ann.ticket())) {
            for (Listener stream : List.of(feed, live, socket)) {
                assertTrue(stream.until("event: re").contains("event: re"));
            }
            admin.call(newRights.isEmpty() ? "DELETE" : "PUT", "/v1/users/ann", newRights)
                    .expect(200);
            admin.put(OWN, "{}").expect(200);
            for (Listener stream : List.of(feed, live, socket)) {
                assertFalse(stream.untilItEnds().contains("D025"));
            }
            assertTrue(socket.untilItEnds().endsWith(Listener.CLOSED_IN_ORDER));
        }
    }

    @Test
    void aStreamEndsWhenItsUserExpiresThoughNothingIsWritten() throws Exception {
        try (var feed = ann.listen(FEED)) {
            admin.put(
                            "/v1/users/ann",
                            "{'write':['*'],'expires_at_millis':%d}".formatted(System.currentTimeMillis() + 500))
                    .expect(200);
            assertTrue(feed.untilItEnds().contains("ready"));
        }
        assertTrue(ann.get(OWN).expect(401).text().contains("expired"));
    }

    @Test
    void aLiveSyncShowsOnlyTheUsersRangesAndEndsWithTheirToken() throws Exception {
        var request = HttpRequest.newBuilder(depot.uri("/v1/sync?within=scope"))
                .header("Authorization", "Bearer " + ann.token())
                .POST(HttpRequest.BodyPublishers.ofString("{\"scope\":[\"*\"],\"live\":true}"));
        try (var sync = Listener.overHttp(request)) {
            sync.until("checkpoint");
            admin.put("/v1/records/defects/D040", "{}").expect(200);
            ann.put(OWN, "{}").expect(200);
            assertTrue(sync.until("written_by").contains("D025"));
            admin.call("DELETE", "/v1/users/ann/tokens/" + ann.tokenId(), "").expect(200);
            assertFalse(sync.untilItEnds().contains("\"D040\""));
        }
    }

    @Test
    void widerRightsAndOtherUsersLeaveAStreamOpen() throws Exception {
        try (var feed = ann.listen(FEED)) {
            feed.until("ready");
            admin.makeUser("bob", CREW);
            admin.put("/v1/users/ann", "{'write':['*']}").expect(200);
            admin.put(OWN, "{}").expect(200);
            assertTrue(feed.until("D025").contains("D025"));
        }
    }

    @Test
    void aTicketCannotBeMadeAnonymousOrAnotherUsers() throws Exception {
        String own = ann.ticket();
        String others = admin.makeUser("bob", "{'read':['*']}").ticket();
        for (String forged : List.of(own.substring(0, 80), own.substring(0, 80) + others.substring(80))) {
            depot.get("/v1/changes?ticket=" + forged).expect(401);
        }
    }

    @Test
    void idempotencyKeysAreKeptForEachUser() throws Exception {
        String first = ann.call("PUT", OWN, "{}", "Idempotency-Key", "1").tag();
        assertNotEquals(
                first,
                admin.makeUser("bob", CREW)
                        .call("PUT", OWN, "{}", "Idempotency-Key", "1")
                        .tag());
        assertEquals(
                first,
                admin.issueToken("ann")
                        .call("PUT", OWN, "{}", "Idempotency-Key", "1")
                        .tag());
        assertEquals("bob", ann.get(OWN).json().get("written_by").asText());
    }

    @Test
    void aResentRequestNeitherBringsARemovedUserBackNorRemovesANewOne() throws Exception {
        for (int copy = 0; copy < 2; copy++) {
            admin.call("PUT", "/v1/users/bob", CREW, "Idempotency-Key", "make").expect(200);
            admin.call("DELETE", "/v1/users/bob", "", "Idempotency-Key", "remove")
                    .expect(200);
        }
        assertFalse(admin.get("/v1/users").text().contains("bob"));
        TokenHolder bob = admin.makeUser("bob", CREW);
        admin.call("DELETE", "/v1/users/bob", "", "Idempotency-Key", "remove").expect(200);
        bob.get("/v1/me").expect(200);
    }

    @Test
    void aUserWhoIsAnAdminMakesOthers() throws Exception {
        admin.makeUser("root@rail.example", "{'admin':true}")
                .makeUser("bob", "{}")
                .get("/v1/export")
                .expect(403);
        assertEquals(
                "{'name':'ann','read':['alerts'],'write':['defects/D020..D039'],'roles':[],'admin':false,'token_count':1}",
                admin.get("/v1/users").json().at("/users/0").toString().replace('"', '\''));
    }

    @Test
    void badRightsAreRefusedAndChangeNothing() throws Exception {
        String before = admin.get("/v1/users").text();
        for (String rights : List.of(
                "",
                "[]",
                "{'reed':['a']}",
                "{'read':'a'}",
                "{'read':[1]}",
                "{'read':['a/']}",
                "{'write':['a/c..b']}",
                "{'read':['_users']}",
                "{'read':['defects/*']}",
                "{'expires_at_millis':1799999999}",
                "{'admin':'yes'}",
                "{'roles':'crew'}",
                "{'roles':['a b']}",
                "{'admin':false,'admin':true}",
                "{'expires_at_millis':-1}",
                "{'expires_at_millis':'1'}",
                "{'expires_at_millis':1e99}")) {
            admin.put("/v1/users/ann", rights).expect(400);
        }
        admin.put("/v1/users/ann", " ".repeat(20_000) + "{}").expect(413);
        admin.put("/v1/users/%3Cb%3E", "{}").expect(400);
        ann.call("POST", "/v1/batch", "{'op':'put','collection':'defects','id':'D025','body':{},'written_by':'bob'}")
                .expect(400);
        assertEquals(before, admin.get("/v1/users").text());
    }

    @Test
    void aUsersTokenCountsAtAReplicaThatAsksForNone() throws Exception {
        try (var open = TestServer.depot(dir, "depot-2")) {
            TokenHolder bob = new TokenHolder(open, "anything").makeUser("bob", CREW);
            bob.put(OWN, "{}").expect(200);
            bob.get("/v1/export").expect(403);
            open.get("/v1/changes?ticket=" + bob.ticket()).expect(403);
            new TokenHolder(open, bob.token().substring(0, 20))
                    .get("/v1/export")
                    .expect(401);
            assertEquals("bob", open.get(OWN).json().get("written_by").asText());
        }
    }

    private static List<String> idsIn(TestServer.Answer page) {
        return page.expect(200).json().get("records").findValuesAsText("id");
    }
}
