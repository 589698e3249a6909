package tideline.server.api.users;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayInputStream;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.record.range.Scope;
import tideline.server.DataFolder;
import tideline.server.TestServer;
import tideline.server.TestServer.Answer;
import tideline.server.Tunnel;
import tideline.server.backup.BackupReader;
import tideline.server.offline.Restore;
import tideline.server.offline.Verification;

/** What the clients of a scoped train are told. */
class ScopedReplicaTest {
    private static final String INSIDE = "/v1/records/defects/D020";
    private static final String OUTSIDE = "/v1/records/defects/D040";
    private static final String[] SCOPE = {"alerts", "defects/D020..D039"};

    @TempDir
    Path dir;

    private Tunnel tunnel;
    private TokenHolder depot;
    private TokenHolder train;

    @BeforeEach
    void start() throws Exception {
        depot = TokenHolder.adminOf(TokenHolder.start(dir, "depot-1"));
        depot.put(INSIDE, "{'severity':1}").expect(200);
        depot.put(OUTSIDE, "{'severity':2,'note':'crack'}").expect(200);
        tunnel = new Tunnel(depot.replica().listenAddress());
        startTrain(SCOPE);
        train.await("current");
    }

    @AfterEach
    void stop() throws Exception {
        tunnel.leave();
        train.replica().close();
        depot.replica().close();
        tunnel.close();
    }

    @Test
    void filesAreTakenAndServedOnlyWithinTheScope() throws Exception {
        depot.put(OUTSIDE + "/files/photo", "far").expect(200);
        train.get(OUTSIDE + "/files/photo").expect(421);
        train.put(OUTSIDE + "/files/photo", "near").expect(421);
        assertEquals(0, train.get("/v1/status").json().get("unsent_files").asInt());

        train.await(depot.put(INSIDE + "/files/photo", "from the depot").tag());
        assertEquals("from the depot", train.get(INSIDE + "/files/photo").text());
        depot.await(train.put(INSIDE + "/files/photo", "from the train").tag());
        assertEquals("from the train", depot.get(INSIDE + "/files/photo").text());
    }

    @Test
    void aReadOutsideTheScopeGets421WhichNamesTheScope() throws Exception {
        train.get(INSIDE).expect(200);
        train.get(INSIDE + "-absent").expect(404);

        Answer refusal = train.get(OUTSIDE).expect(421);
        assertEquals("out-of-scope", refusal.json().get("type").asText());
        assertEquals(String.join(", ", SCOPE), refusal.header("Tideline-Scope"));
        assertTrue(refusal.json().get("detail").asText().contains(String.join(", ", SCOPE)));
        train.call("GET", OUTSIDE, "", "If-Match", "*").expect(421);
        train.get(INSIDE + "?timeout=60s&wait_for=" + depot.put(OUTSIDE, "{}").tag())
                .expect(200);
        assertEquals(
                "{'held':['alerts','defects/D020..D039'],'wanted':['alerts','defects/D020..D039']}".replace('\'', '"'),
                train.get("/v1/status").json().get("scope").toString());
    }

    @Test
    void everyReadOfManyThatReachesBeyondTheScopeGets421() throws Exception {
        for (String path : List.of(
                "records/defects",
                "records/assets?within=scope",
                "export",
                "export?scope=defects",
                "digest",
                "collections",
                "conflicts",
                "conflicts?collection=defects",
                "changes",
                "changes?collection=assets&within=scope",
                "query/live?q=%7B%22collection%22:%22defects%22%7D")) {
            train.get("/v1/" + path).expect(421);
        }
        query("", "{}").expect(421);
        query("", "{'_id':{'$in':['D020','D040']}}").expect(421);
        train.call("POST", "/v1/sync?within=scope", "{'scope':['defects']}").expect(421);
        train.call("POST", "/v1/sync", "{'scope':['defects/D021']}").expect(200);
    }

    @Test
    void aReadOfManyIsNarrowedOnlyIfItAsksOrStaysWithinTheScope() throws Exception {
        assertEquals(List.of("D020"), ids(train.get("/v1/records/defects?prefix=D020")));
        assertEquals(List.of("D020"), ids(query("", "{'_id':{'$gte':'D020','$lt':'D030'}}")));

        Answer narrowed = query("?within=scope", "{}");
        assertEquals(List.of("D020"), ids(narrowed));
        assertEquals("defects/D020..D039", narrowed.header("Tideline-Scope"));
        assertTrue(train.get("/v1/records/defects").text().contains("within=scope"));
        assertFalse(train.get("/v1/records/assets").text().contains("within=scope"));
    }

    @Test
    void aBoundThatEndsInHalfASurrogatePairDoesNotPassForOneWithinTheScope() throws Exception {
        query("", "{'_id':{'$gte':'D020','$lt':'Z\\ud83d'}}").expect(421);
        query("", "{'_id':{'$gte':'A\\ud83d','$lt':'D030'}}").expect(421);
        assertEquals(List.of("D020"), ids(query("", "{'_id':{'$gte':'D020','$lt':'D030','$lte':'Z\\ud83d'}}")));
    }

    @Test
    void theLargestScopeIsAbridgedInHeadersSoThatEveryClientAndProxyTakesThem() throws Exception {
        train.replica().close();
        startTrain(IntStream.range(0, Scope.MAX_RANGES)
                .mapToObj(i -> "defects/%s%03d".formatted("é".repeat(10), 2 * i))
                .toArray(String[]::new));

        for (Answer answer : List.of(
                train.get("/v1/records/defects?within=scope&wait_for=current&timeout=80s")
                        .expect(200),
                train.call("DELETE", OUTSIDE, "").expect(421))) {
            String header = answer.header("Tideline-Scope");
            assertTrue(
                    header.length() < 3_100 && header.startsWith("defects/%C3%A9") && header.endsWith(", ..."), header);
        }
    }

    @Test
    void itsDigestEqualsTheDepotsForTheSameRangesAndItUsesTheFleetsIndexes() throws Exception {
        defineIndex();
        String ranges = "/v1/digest?scope=alerts&scope=defects/D020..D039";

        assertEquals(depot.get(ranges).expect(200).text(), train.get(ranges).text());
        assertEquals(
                depot.get(ranges).text(), train.get("/v1/digest?within=scope").text());
        depot.get("/v1/digest?scope=").expect(400);
        assertEquals(
                1, train.get("/v1/indexes").expect(200).json().get("indexes").size());
        assertEquals(
                "by-severity",
                query("?within=scope", "{'severity':1}").json().get("index").asText());
    }

    @Test
    void aWriteOutsideTheScopeIsMarkedAndReplacesNothing() throws Exception {
        assertNull(train.put(INSIDE, "{}").expect(200).header("Tideline-Scope"));

        train.put(OUTSIDE, "{'severity':3}").expect(200);
        Answer put = train.put(OUTSIDE, "{'severity':4}");
        assertEquals("outside", put.header("Tideline-Scope"));
        depot.await(put.tag());

        var record = depot.get(OUTSIDE).json();
        assertEquals("{\"note\":\"crack\",\"severity\":4}", record.get("body").toString());
        assertEquals(List.of("2"), record.get("conflicts").findValuesAsText("value"));
        train.get(OUTSIDE).expect(421);
    }

    @Test
    void onlyLatestCanRemoveWhatIsOutsideTheScope() throws Exception {
        assertTrue(train.call("DELETE", OUTSIDE, "").expect(421).text().contains("merge=latest"));
        train.call("PATCH", OUTSIDE, "{'note':null}").expect(421);

        depot.await(
                train.call("PATCH", OUTSIDE + "?merge=latest", "{'note':null}").tag());
        assertEquals("{\"severity\":2}", depot.get(OUTSIDE).json().get("body").toString());
        depot.await(train.call("DELETE", OUTSIDE + "?merge=latest", "").tag());
        depot.get(OUTSIDE).expect(404);
    }

    @Test
    void twoWritesOutsideTheScopeThatReplaceNothingSpareEachOther() throws Exception {
        String path = "/v1/records/defects/D999-spared";
        String first = train.call("PATCH", path + "?replaces=", "{'a':1}").tag();
        depot.await(train.call("PATCH", path + "?replaces=", "{'a':2}").tag());
        assertEquals(first, depot.get(path).json().at("/conflicts/a/0/tag").asText());
        train.call("PATCH", path + "?replaces=" + first, "{'a':3}").expect(421);
    }

    @Test
    void aWriteThatDependsOnARecordOutsideTheScopeFailsItsWholeBatch() throws Exception {
        train.call("PUT", OUTSIDE, "{}", "If-None-Match", "*").expect(421);
        train.call("PATCH", OUTSIDE + "?resolves=" + depot.get(OUTSIDE).tag(), "{'a':1}")
                .expect(421);

        train.call("POST", "/v1/batch", """
                {'op':'delete','collection':'defects','id':'D020'}
                {'op':'put','collection':'defects','id':'D040','body':{},'if_match':'*'}
                """).expect(421);
        train.get(INSIDE).expect(200);
    }

    @Test
    void countersAndSetsCanBeChangedOnlyInsideTheScope() throws Exception {
        for (String update : List.of("{'$inc':{'n':1}}", "{'$addToSet':{'s':1}}", "{'$pull':{'s':1}}")) {
            assertTrue(train.call("POST", OUTSIDE, update).expect(421).text().contains("counters and sets"));
            depot.await(train.call("POST", INSIDE, update).tag());
        }
        assertEquals(1, depot.get(INSIDE).json().at("/body/n").asInt());
        train.call("POST", OUTSIDE, "{'$set':{'n':5}}").expect(421);
        train.call("POST", "/v1/batch", "{'op':'update','collection':'defects','id':'D040','body':{'$set':{'n':5}}}")
                .expect(421);
    }

    @Test
    void aUserGets403Before421AndIsToldOnlyOfTheirOwnPartOfTheScope() throws Exception {
        TokenHolder ann =
                depot.makeUser("ann", "{'write':['defects/D030..D049']}").at(train.replica());
        train.await(depot.put(INSIDE, "{}").tag());

        ann.get("/v1/records/defects/D050").expect(403);
        ann.call("DELETE", "/v1/records/defects/D050", "").expect(403);
        ann.get("/v1/records/defects").expect(403);
        assertEquals("defects/D030..D039", ann.get(OUTSIDE).expect(421).header("Tideline-Scope"));
        assertEquals(
                "defects/D030..D039",
                ann.get("/v1/export?within=scope").expect(200).header("Tideline-Scope"));

        train.await(depot.call("DELETE", "/v1/users/ann", "").tag());
        ann.get("/v1/me").expect(401);
    }

    @Test
    void theFeedSkipsWritesOutsideTheScopeAndResumesAtEachOfItsEvents() throws Exception {
        String heard;
        try (Listener feed = train.listen("/v1/changes?within=scope")) {
            feed.until("event: ready");
            train.put(OUTSIDE, "{'note':'own'}").expect(200);
            for (String note : List.of("first", "second", "last")) {
                train.await(depot.call("POST", "/v1/batch", """
                        {'op':'put','collection':'defects','id':'D040','body':{}}
                        {'op':'put','collection':'defects','id':'D021','body':{}}
                        {'op':'put','collection':'defects','id':'D041','body':{}}
                        {'op':'put','collection':'defects','id':'D022','body':{'note':'%s'}}
                        """.formatted(note))
                        .json()
                        .at("/tags/3")
                        .asText());
            }
            heard = feed.until("last");
        }
        assertFalse(heard.contains("D04"), heard);
        List<String> ids = heard.lines().filter(line -> line.startsWith("id: ")).toList();
        assertEquals(6, changesIn(heard), heard);
        for (String id : ids.subList(0, ids.size() - 1)) {
            try (Listener feed = train.listen("/v1/changes?within=scope&from=" + id.substring(4))) {
                String rest = heard.substring(heard.indexOf("\n\n", heard.indexOf(id)));
                if (rest.contains("last")) {
                    assertEquals(changesIn(rest), changesIn(feed.until("last")), id);
                }
            }
        }
    }

    @Test
    void aBackupRestoresToItsOwnScopeWithItsUnsentWritesOutsideIt() throws Exception {
        tunnel.enter();
        String unsent = train.put(OUTSIDE + "-new", "{}").tag();
        var request = HttpRequest.newBuilder(train.replica().uri("/v1/backup"))
                .header("Authorization", "Bearer " + train.token());
        byte[] backup = TestServer.HTTP
                .send(request.build(), BodyHandlers.ofByteArray())
                .body();
        train.replica().close();
        Files.move(dir.resolve("train-1"), dir.resolve("lost"));

        Restore.run(new BackupReader(new ByteArrayInputStream(backup), _ -> {}), dir.resolve("train-1"), "train-1");
        try (var folder = DataFolder.openAsItIs(dir.resolve("train-1"))) {
            assertEquals(
                    List.of(SCOPE),
                    Verification.of(folder, _ -> {}, _ -> {}).scope().texts());
        }
        startTrain(SCOPE);
        train.get(INSIDE + "?allow_partial=true").expect(200);
        train.get(OUTSIDE + "?allow_partial=true").expect(421);
        tunnel.leave();
        depot.await(unsent);
        train.await("current");
    }

    private static long changesIn(String events) {
        return events.lines().filter("event: change"::equals).count();
    }

    private void defineIndex() throws Exception {
        train.await(depot.put("/v1/indexes/defects/by-severity", "{'fields':['severity']}")
                .tag());
    }

    private void startTrain(String... scope) throws Exception {
        train = TokenHolder.adminOf(TokenHolder.start(dir, "train-1", Scope.parse(List.of(scope)), tunnel.address()));
    }

    private Answer query(String parameters, String selector) throws Exception {
        return train.call("POST", "/v1/query" + parameters, "{'collection':'defects','selector':" + selector + "}");
    }

    private static List<String> ids(Answer page) {
        return page.expect(200)
                .json()
                .get("records")
                .valueStream()
                .map(record -> record.get("id").asText())
                .toList();
    }
}
