package tideline.server.api.users;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.record.range.Scope;

/** Records' histories, and rules across a fleet. */
class HistoryTest {
    private static final String NOBODY = "127.0.0.1:1";
    private static final String DEFECT = "/v1/records/defects/D020";

    @TempDir
    Path dir;

    private TokenHolder depot;

    @BeforeEach
    void start() throws Exception {
        depot = TokenHolder.adminOf(TokenHolder.start(dir, "depot-1"));
        depot.put("/v1/collections/defects", "{'history':true}").expect(200);
    }

    @AfterEach
    void stop() {
        depot.replica().close();
    }

    @Test
    void itShowsTheMakingOfAnEmptySet() throws Exception {
        depot.call("POST", DEFECT, "{'$addToSet':{'s':{'$each':[]}}}").expect(200);

        JsonNode write = historyOf(depot, DEFECT).getFirst();
        assertEquals("update", write.get("op").asText());
        assertEquals("{\"$addToSet\":{\"s\":{\"$each\":[]}}}", write.get("body").toString());
    }

    @Test
    void itHasEveryKindOfWriteAndOutlivesItsRecord() throws Exception {
        TokenHolder ann = depot.makeUser("ann", "{'write':['defects/D020']}");
        List<String> tags =
                new ArrayList<>(List.of(ann.put(DEFECT, "{'a':1,'b':null}").tag()));
        long putMillis = ann.get(DEFECT).json().get("written_at_millis").asLong();
        tags.add(depot.call("PATCH", DEFECT + "?merge=latest", "{'a':null}").tag());
        ann.call("PUT", DEFECT, "{'refused':1}", "If-None-Match", "*").expect(412);
        tags.add(ann.call("POST", DEFECT, "{'$inc':{'n':2},'$addToSet':{'s':'x'}}")
                .tag());
        tags.add(ann.call("DELETE", DEFECT, "").tag());
        depot.put(DEFECT + "0", "{'neighbour':1}").expect(200);

        List<JsonNode> writes = historyOf(ann, DEFECT);
        assertEquals(
                tags, writes.stream().map(write -> write.get("tag").asText()).toList());
        assertEquals(putMillis, writes.getFirst().get("written_at_millis").asLong());
        assertEquals(
                """
                ann put {"a":1,"b":null}
                 patch {"a":null}
                ann update {"$inc":{"n":2},"$addToSet":{"s":{"$each":["x"]}}}
                ann delete\s""",
                writes.stream()
                        .map(write -> write.path("written_by").asText() + " "
                                + write.get("op").asText() + " " + write.path("body"))
                        .collect(Collectors.joining("\n")));
        ann.get("/v1/records/defects/D021/history").expect(403);
        ann.call("DELETE", DEFECT + "/history", "").expect(403);
        assertFalse(depot.get("/v1/export").text().contains("D020\\u0000"));
    }

    @Test
    void aBatchAndItsRetryGetOnlyTheirOwnTagsAndFailuresNameTheRightLine() throws Exception {
        String lines = """
                {'op':'put','collection':'defects','id':'D020','body':{}}
                {'op':'put','collection':'notes','id':'1','body':{}}
                {'op':'put','collection':'defects','id':'D021','body':{},'if_none_match':'*'}
                """;
        JsonNode tags = depot.call("POST", "/v1/batch", lines, "Idempotency-Key", "k")
                .json()
                .get("tags");
        assertEquals(
                tags,
                depot.call("POST", "/v1/batch", lines, "Idempotency-Key", "k")
                        .json()
                        .get("tags"));
        List<String> stored = new ArrayList<>();
        for (String key : List.of("defects/D020", "notes/1", "defects/D021")) {
            stored.add(depot.get("/v1/records/" + key).tag());
        }
        assertEquals(stored, tags.valueStream().map(JsonNode::asText).toList());
        assertEquals(1, historyOf(depot, DEFECT).size());
        assertEquals(List.of(), historyOf(depot, "/v1/records/notes/1"));
        assertFalse(depot.call("POST", "/v1/batch", lines).expect(412).text().contains("D020"));
    }

    @Test
    void aLongHistoryIsPagedInOrderAndErasedWhole() throws Exception {
        String lines = IntStream.range(0, 4_500)
                .mapToObj("{'op':'patch','collection':'defects','id':'D020','body':{'n':%d}}\n"::formatted)
                .collect(Collectors.joining());
        depot.call("POST", "/v1/batch", lines).expect(200);
        depot.put(DEFECT + "0", "{}").expect(200);
        assertEquals(
                IntStream.range(0, 4_500).boxed().toList(),
                historyOf(depot, DEFECT).stream()
                        .map(write -> write.at("/body/n").asInt())
                        .toList());

        depot.call("DELETE", DEFECT + "/history", "").expect(200);
        assertEquals(List.of(), historyOf(depot, DEFECT));
        assertEquals(1, historyOf(depot, DEFECT + "0").size());
        depot.get(DEFECT).expect(200);
    }

    @Test
    void theLargestBatchAndTheLongestNamesHaveRoomForTheirEntries() throws Exception {
        String collection = "c".repeat(64);
        depot.put("/v1/collections/" + collection, "{'history':true,'schema':{'required':['a']}}")
                .expect(200);
        List<String> ids = IntStream.range(10, 25)
                .mapToObj(i -> "x".repeat(i == 10 ? 142 : 254) + i)
                .toList();
        String line = "{'op':'put','collection':'%s','id':'%s','body':{'a':'%s'}}\n";
        depot.call(
                        "POST",
                        "/v1/batch",
                        ids.stream()
                                .map(id -> line.formatted(collection, id, "y".repeat((1 << 20) - 8)))
                                .collect(Collectors.joining()))
                .expect(200);
        for (String id : ids) {
            assertEquals(
                    1, historyOf(depot, "/v1/records/" + collection + "/" + id).size());
        }
    }

    @Test
    void aTrainInATunnelObeysTheRulesAndTheValueThatLostStaysInTheHistory() throws Exception {
        depot.put("/v1/collections/inspections", "{'append_only':true}").expect(200);
        try (var train = TokenHolder.start(dir, "train-1", depot.replica().listenAddress())) {
            depot.at(train).await("current");
            depot.at(train).put("/v1/collections/defects", "{}").expect(403);
        }
        depot.put(DEFECT, "{'by':'depot'}").expect(200);
        depot.put("/v1/records/inspections/1", "{'signed':true}").expect(200);
        String last;
        try (var train = TokenHolder.start(dir, "train-1", NOBODY)) {
            depot.at(train).put(DEFECT + "?merge=latest", "{'by':'train'}").expect(200);
            depot.at(train)
                    .call("DELETE", "/v1/records/inspections/1?merge=latest", "")
                    .expect(409);
            last = depot.at(train)
                    .put("/v1/records/inspections/1?merge=latest", "{'other':1}")
                    .tag();
            depot.at(train).put("/v1/records/inspections/1", "{'other':2}").expect(409);
        }
        try (var train = TokenHolder.start(dir, "train-1", depot.replica().listenAddress())) {
            depot.await(last);
            depot.at(train).await("current");
            assertEquals(
                    "{\"other\":1,\"signed\":true}",
                    depot.get("/v1/records/inspections/1").json().get("body").toString());
            assertEquals(
                    List.of("depot", "train"),
                    historyOf(depot, DEFECT).stream()
                            .map(write -> write.at("/body/by").asText())
                            .toList());
            assertEquals(historyOf(depot, DEFECT), historyOf(depot.at(train), DEFECT));
        }
    }

    @Test
    void aScopedTrainHasTheRulesAndItsOwnHistoryAndOutsideItsScopeTakesOnlyValidPuts() throws Exception {
        String outside = "/v1/records/defects/D040";
        depot.put("/v1/collections/defects", "{'history':true,'schema':{'required':['a']}}")
                .expect(200);
        depot.put(DEFECT, "{'a':1}").expect(200);
        depot.put(outside, "{'a':1}").expect(200);
        // As many bytes as a scope may have, so that their history's ranges must fit the greeting too.
        List<String> ranges = new ArrayList<>(List.of("defects/D020..D039"));
        IntStream.range(100, 355)
                .mapToObj(i -> "filler/" + "x".repeat(21) + i + "a")
                .forEach(ranges::add);
        try (var replica = TokenHolder.start(
                dir, "train-1", Scope.parse(ranges), depot.replica().listenAddress())) {
            TokenHolder train = depot.at(replica);
            train.await("current");
            train.await(depot.put(DEFECT, "{'a':2}").tag());
            assertEquals(historyOf(depot, DEFECT), historyOf(train, DEFECT));
            train.get(outside + "/history").expect(421);
            train.call("DELETE", outside + "/history", "").expect(421);
            train.call("PATCH", outside, "{'a':2}").expect(421);
            train.call("DELETE", outside + "?merge=latest", "").expect(421);
            train.put(outside, "{'b':2}").expect(422);

            String tag = train.put(outside, "{'a':2}").tag();
            depot.await(tag);
            assertEquals(tag, historyOf(depot, outside).get(1).get("tag").asText());
        }
    }

    private static List<JsonNode> historyOf(TokenHolder reader, String record) throws Exception {
        List<JsonNode> writes = new ArrayList<>();
        for (String after = ""; after != null; ) {
            JsonNode page = reader.get(record + "/history?limit=1500&after=" + after)
                    .expect(200)
                    .json();
            page.get("writes").forEach(writes::add);
            after = page.get("next").textValue();
        }
        return writes;
    }
}
