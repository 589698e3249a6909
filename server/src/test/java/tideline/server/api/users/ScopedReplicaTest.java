package tideline.server.api.users;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.server.TestServer.eventually;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.server.TestServer.Answer;
import tideline.server.Tunnel;

/** What the clients of a scoped train are told. {@link EveryRouteTest} holds every route to the same rule. */
class ScopedReplicaTest {
    private static final String INSIDE = "/v1/records/defects/D020";
    private static final String OUTSIDE = "/v1/records/defects/D040";
    private static final String SCOPE = "alerts, defects/D020..D039";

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
        startTrain("alerts", "defects/D020..D039");
    }

    @AfterEach
    void stop() throws Exception {
        tunnel.leave();
        train.replica().close();
        depot.replica().close();
        tunnel.close();
    }

    @Test
    void aReadOutsideTheScopeGets421WhichNamesTheScope() throws Exception {
        train.get(INSIDE).expect(200);
        train.get(INSIDE + "-absent").expect(404);

        Answer refusal = train.get(OUTSIDE).expect(421);
        assertEquals("out-of-scope", refusal.json().get("type").asText());
        assertEquals(SCOPE, refusal.header("Tideline-Scope"));
        assertTrue(refusal.json().get("detail").asText().contains(SCOPE));
    }

    @Test
    void aReadCanWaitForAWriteOutsideTheScope() throws Exception {
        train.get(INSIDE + "?timeout=60s&wait_for=" + depot.put(OUTSIDE, "{}").tag())
                .expect(200);
    }

    @Test
    void aReadOfManyIsNarrowedOnlyIfItAsksOrStaysWithinTheScope() throws Exception {
        train.get("/v1/records/defects").expect(421);
        train.get("/v1/records/assets?within=scope").expect(421);
        assertEquals(List.of("D020"), ids(train.get("/v1/records/defects?prefix=D020")));
        assertEquals(List.of("D020"), ids(query("", "{'_id':{'$gte':'D020','$lt':'D030'}}")));
        query("", "{'_id':{'$in':['D020','D040']}}").expect(421);

        Answer narrowed = query("?within=scope", "{}");
        assertEquals(List.of("D020"), ids(narrowed));
        assertEquals("defects/D020..D039", narrowed.header("Tideline-Scope"));
    }

    @Test
    void aRefusalAdvisesNarrowingOnlyIfThatWouldHelp() throws Exception {
        assertTrue(train.get("/v1/records/defects").expect(421).text().contains("within=scope"));
        assertFalse(
                train.get("/v1/records/assets?within=scope").expect(421).text().contains("within=scope"));
        assertFalse(train.call("POST", "/v1/sync", "{'scope':['defects']}")
                .expect(421)
                .text()
                .contains("within=scope"));
    }

    @Test
    void itListsEveryUserWhateverTheirRanges() throws Exception {
        train.await(depot.put("/v1/users/ann", "{'read':['assets']}").tag());

        assertEquals(List.of("ann"), train.get("/v1/users").expect(200).json().findValuesAsText("name"));
    }

    @Test
    void itsDigestEqualsTheDepotsForTheSameRangesAndItUsesTheFleetsIndexes() throws Exception {
        train.await(depot.put("/v1/indexes/defects/by-severity", "{'fields':['severity']}")
                .tag());
        String ranges = "/v1/digest?scope=alerts&scope=defects/D020..D039";

        assertEquals(depot.get(ranges).expect(200).text(), train.get(ranges).text());
        assertEquals(
                depot.get(ranges).text(), train.get("/v1/digest?within=scope").text());
        train.get("/v1/digest?scope=defects").expect(421);
        depot.get("/v1/digest?scope=").expect(400);
        assertEquals(
                1, train.get("/v1/indexes").expect(200).json().get("indexes").size());
        assertEquals(
                "by-severity",
                query("?within=scope", "{'severity':1}").json().get("index").asText());
    }

    @Test
    void anIndexFindsTheOlderRecordsOfARangeThatIsAdded() throws Exception {
        train.await(depot.put("/v1/indexes/defects/by-severity", "{'fields':['severity']}")
                .tag());
        assertEquals(List.of("D020"), ids(query("?within=scope", "{'severity':{'$gt':0}}")));
        changeScope("'defects'");
        train.await("current");
        Answer page = query("", "{'severity':{'$gt':0}}");
        assertEquals("by-severity", page.json().get("index").asText());
        assertEquals(List.of("D020", "D040"), ids(page));
    }

    @Test
    void writesOutsideTheScopeAreMarkedAndTakeEffectAtTheDepot() throws Exception {
        assertNull(train.put(INSIDE, "{}").expect(200).header("Tideline-Scope"));

        Answer patch = train.call("PATCH", OUTSIDE, "{'note':null,'crew':7}");
        assertEquals("outside", patch.header("Tideline-Scope"));
        depot.await(patch.tag());
        assertEquals(
                "{\"crew\":7,\"severity\":2}",
                depot.get(OUTSIDE).json().get("body").toString());

        Answer upload = train.put(OUTSIDE + "/files/photo?wait_for=peer&timeout=60s", "a photo");
        assertEquals("outside", upload.header("Tideline-Scope"));
        assertEquals(
                "a photo",
                depot.get(OUTSIDE + "/files/photo?wait_for=" + upload.tag()).text());

        depot.await(train.call("DELETE", OUTSIDE, "").tag());
        depot.get(OUTSIDE).expect(404);
        train.get(OUTSIDE).expect(421);
    }

    @Test
    void aWriteThatDependsOnARecordOutsideTheScopeFailsItsWholeBatch() throws Exception {
        train.call("PUT", OUTSIDE, "{}", "If-None-Match", "*").expect(421);
        train.call("PUT", OUTSIDE + "/files/photo", "bytes", "If-Match", "*").expect(421);
        train.call("PATCH", OUTSIDE + "?resolves=" + depot.get(OUTSIDE).tag(), "{'a':1}")
                .expect(421);

        train.call("POST", "/v1/batch", """
                {'op':'delete','collection':'defects','id':'D020'}
                {'op':'delete','collection':'defects','id':'D040','if_match':'*'}
                """).expect(421);
        train.get(INSIDE).expect(200);
    }

    @Test
    void aFileWithinTheScopeIsFetchedFromTheDepot() throws Exception {
        train.await(depot.put(INSIDE + "/files/photo", "a photo").tag());

        assertEquals("a photo", train.get(INSIDE + "/files/photo").expect(200).text());
    }

    @Test
    void aUserGets403Before421AndIsToldOnlyOfTheirOwnPartOfTheScope() throws Exception {
        TokenHolder ann =
                depot.makeUser("ann", "{'read':['defects/D030..D049']}").at(train.replica());
        train.await(depot.put(INSIDE, "{}").tag());

        ann.get("/v1/records/defects/D050").expect(403);
        ann.get("/v1/records/defects").expect(403);
        assertEquals("defects/D030..D039", ann.get(OUTSIDE).expect(421).header("Tideline-Scope"));
        assertEquals(
                "defects/D030..D039",
                ann.get("/v1/export?within=scope").expect(200).header("Tideline-Scope"));
        ann.put("/v1/scope", "{'scope':['defects/D030']}").expect(403);

        train.await(depot.call("DELETE", "/v1/users/ann", "").tag());
        ann.get("/v1/me").expect(401);
    }

    @Test
    void aRangeThatIsBeingFetchedGets503WhileTheRestIsServed() throws Exception {
        tunnel.enter();
        Answer change = changeScope("'defects'");

        assertEquals("[\"defects/D020..D039\"]", change.json().get("held").toString());
        train.get(OUTSIDE).expect(503);
        train.get("/v1/records/defects").expect(503);
        train.call("PUT", OUTSIDE, "{}", "If-None-Match", "*").expect(503);
        train.get("/v1/records/alerts").expect(421);
        train.get(INSIDE).expect(200);

        tunnel.leave();
        assertEquals(List.of("D020", "D040"), ids(train.get("/v1/records/defects?wait_for=current&timeout=60s")));
    }

    @Test
    void aChangedScopeLastsUntilTheFlagsChange() throws Exception {
        changeScope("'alerts'");

        train.replica().close();
        startTrain("alerts", "defects/D020..D039");
        train.get(INSIDE).expect(421);

        train.replica().close();
        startTrain("defects/D040");
        train.get(OUTSIDE).expect(200);
    }

    @Test
    void aBadScopeOrADepotsIsRefusedAndChangesNothing() throws Exception {
        String tooMany = "{'scope':['a'" + ",'a'".repeat(64) + "]}";
        for (String body : List.of(
                "",
                "{}",
                "['a']",
                "{'scope':[]}",
                "{'scope':'a'}",
                "{'scope':['a/']}",
                "{'scope':['a'],'b':1}",
                tooMany)) {
            train.put("/v1/scope", body).expect(400);
        }
        depot.put("/v1/scope", "{'scope':['alerts']}").expect(409);

        train.get(INSIDE).expect(200);
        depot.get(OUTSIDE).expect(200);
    }

    @Test
    void theFeedResumesWithoutAGapAndResetsOnceTheScopeHasChanged() throws Exception {
        String feed = "/v1/changes?within=scope";
        String afterFirst;
        try (Listener first = train.listen(feed)) {
            first.until("ready");
            depot.put(OUTSIDE, "{'note':'elsewhere'}");
            depot.put(INSIDE, "{'note':'first'}");
            afterFirst = lastId(first.until("first"));
        }
        depot.put(OUTSIDE, "{'note':'elsewhere'}");
        train.await(depot.put(INSIDE, "{'note':'second'}").tag());

        String heard;
        try (Listener resumed = train.listen(feed + "&from=" + afterFirst)) {
            resumed.until("second");
            changeScope("'alerts','defects'");
            heard = resumed.untilItEnds();
        }
        assertTrue(heard.contains("second") && Stream.of("first", "elsewhere").noneMatch(heard::contains), heard);
        assertFalse(heard.substring(0, heard.indexOf("second")).contains("reset"), heard);
        try (Listener wider = train.listen(feed + "&from=" + lastId(heard))) {
            assertTrue(wider.until("event: reset").contains("event: reset"));
        }
    }

    @Test
    void noReadSeesAHoleWhileTheScopeNarrowsAndWidens() throws Exception {
        var isOver = new AtomicBoolean();
        Set<Integer> statuses = ConcurrentHashMap.newKeySet();
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<Boolean>> readers = Stream.of(
                            INSIDE, "/v1/records/defects?prefix=D020", "/v1/export?scope=defects/D020")
                    .map(path -> threads.submit(() -> {
                        while (!isOver.get()) {
                            Answer answer = train.get(path);
                            statuses.add(answer.status());
                            assertTrue(answer.status() != 200 || answer.text().contains("severity"), answer.text());
                        }
                        return true;
                    }))
                    .toList();
            try {
                for (int round = 0; round < 4; round++) {
                    changeScope("'alerts'");
                    changeScope(round % 2 == 0 ? "'defects'" : "'*'");
                    train.get(INSIDE + "?wait_for=current&timeout=60s").expect(200);
                }
            } finally {
                isOver.set(true);
            }
            for (Future<Boolean> reader : readers) {
                reader.get();
            }
        }
        assertTrue(Set.of(200, 421, 503).containsAll(statuses) && statuses.size() > 1, statuses.toString());
    }

    @Test
    void theDepotsStatusAndFleetViewShowTheScope() throws Exception {
        String scope = "[\"alerts\",\"defects/D020..D039\"]";

        assertEquals(scope, train.get("/v1/status").json().at("/scope/held").toString());
        assertEquals(scope, depot.get("/v1/status").json().at("/links/0/scope").toString());
        assertTrue(train.get("/metrics").text().contains("tideline_scoped 1"));
        eventually(
                "the fleet view has the scope",
                () -> depot.get("/v1/fleet").text().contains(scope));
    }

    private void startTrain(String... scope) throws Exception {
        train = depot.at(TokenHolder.startScoped(dir, "train-1", List.of(scope), tunnel.address()));
        train.await("current");
    }

    private Answer changeScope(String ranges) throws Exception {
        return train.put("/v1/scope", "{'scope':[" + ranges + "]}").expect(200);
    }

    private Answer query(String parameters, String selector) throws Exception {
        return train.call("POST", "/v1/query" + parameters, "{'collection':'defects','selector':" + selector + "}");
    }

    private static List<String> ids(Answer page) {
        return page.expect(200).json().get("records").findValuesAsText("id");
    }

    private static String lastId(String events) {
        return Pattern.compile("id: (\\S+)")
                .matcher(events)
                .results()
                .toList()
                .getLast()
                .group(1);
    }
}
