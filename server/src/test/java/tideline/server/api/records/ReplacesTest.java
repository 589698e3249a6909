package tideline.server.api.records;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.TempDir;
import tideline.server.TestServer;

/** Several clients of one replica, each of which replaces only what it has seen. */
class ReplacesTest {
    private static TestServer depot;
    private String path;

    @BeforeAll
    static void start(@TempDir Path dir) throws Exception {
        depot = TestServer.depot(dir, "depot-1");
    }

    @AfterAll
    static void stop() {
        depot.close();
    }

    @BeforeEach
    void chooseRecord(TestInfo test) {
        path = "/v1/records/defects/" + test.getTestMethod().orElseThrow().getName();
    }

    @Test
    void twoEditsOfOneVersionBothSurviveAndEachCanBeReplacedAlone() throws Exception {
        write("PUT", null, "{'status':'open'}");
        write("PATCH", null, "{'km':4}");
        String seen = seen();
        String unsafe = write("PATCH", seen, "{'status':'unsafe'}");
        String fixed = write("PATCH", seen, "{'status':'fixed'}");
        assertEquals("[fixed, unsafe]", valuesOf("status"));
        assertEquals("[4]", valuesOf("km"));

        String closed = write("PATCH", fixed, "{'status':'closed'}");
        assertEquals("[closed, unsafe]", valuesOf("status"));
        write("PATCH", closed, "{'status':null}");
        assertEquals("[unsafe]", valuesOf("status"));
        write("DELETE", unsafe + "," + seen, null);
        assertEquals("{}", depot.get(path).json().get("body").toString());
        write("DELETE", seen(), null);
        depot.get(path).expect(404);
    }

    @Test
    void noTagsAndUnknownTagsRemoveNothing() throws Exception {
        String first = write("PUT", null, "{'a':1,'b':1}");
        write("PUT", "", "{'a':2}");
        write("DELETE", first.replaceFirst("[0-9]+$", "999999") + ",train-9:00000000000000ff:1", null);
        assertEquals("[2, 1]", valuesOf("a"));
        assertEquals("[1]", valuesOf("b"));
    }

    @Test
    void aPutOfALargeRecordLeavesTheFieldsThatItsClientDidNotSee() throws Exception {
        write("PUT", null, "{'old':'%s'}".formatted("x".repeat(900_000)));
        String seen = seen();
        write("PATCH", null, "{'unseen':1}");
        write("PUT", seen, "{'new':1}");
        assertEquals(
                "{\"new\":1,\"unseen\":1}", depot.get(path).json().get("body").toString());
    }

    @Test
    void settingACounterOrASetCancelsOnlyTheChangesThatWereSeen() throws Exception {
        write("POST", null, "{'$inc':{'seen':3,'twice':3,'often':3},'$addToSet':{'set':'old'}}");
        String seen = seen();
        write("POST", null, "{'$inc':{'twice':4,'often':4,'unseen':4},'$addToSet':{'set':'new'}}");
        write("POST", null, "{'$inc':{'often':1}}");
        write("PATCH", seen, "{'seen':100,'twice':100,'often':100,'unseen':100,'set':['mine']}");
        assertEquals("[100]", valuesOf("seen"));
        assertEquals("[104]", valuesOf("twice"));
        assertEquals("[104]", valuesOf("unseen"));
        assertEquals("[108, 100]", valuesOf("often"));
        assertEquals(
                "[\"mine\",\"new\"]", depot.get(path).json().at("/body/set").toString());

        write("PUT", seen(), "{'often':7}");
        assertEquals("{\"often\":7}", depot.get(path).json().get("body").toString());
        assertEquals("[7]", valuesOf("often"));
        write("DELETE", seen(), null);
        depot.get(path).expect(404);
        write("POST", null, "{'$inc':{'often':1}}");
        assertEquals("[1]", valuesOf("often"));
    }

    @Test
    void aSyncListsTheTagsOnlyIfItIsAskedTo() throws Exception {
        path = "/v1/records/synced/1";
        Set<String> written = Set.of(write("PUT", null, "{'a':1}"), write("PATCH", null, "{'b':1}"));
        JsonNode tags = firstSynced("{\"scope\":[\"synced\"],\"tags\":true}").get("tags");
        assertEquals(written, tags.valueStream().map(JsonNode::asText).collect(Collectors.toSet()));
        assertEquals(null, firstSynced("{\"scope\":[\"synced\"]}").get("tags"));
    }

    @Test
    void aBatchLineTakesTheListAndItTellsRequestsApart() throws Exception {
        path = "/v1/records/defects/batched";
        write("PUT", null, "{'a':1}");
        String line = "{\"op\":\"patch\",\"collection\":\"defects\",\"id\":\"batched\",\"body\":{\"a\":2}%s}";
        String sparing = line.formatted(",\"replaces\":[]");
        String answer = depot.call("POST", "/v1/batch", sparing, "Idempotency-Key", "k")
                .expect(200)
                .text();
        assertEquals(
                answer,
                depot.call("POST", "/v1/batch", sparing, "Idempotency-Key", "k").text());
        assertEquals("[2, 1]", valuesOf("a"));
        assertNotEquals(
                answer,
                depot.call("POST", "/v1/batch", line.formatted(""), "Idempotency-Key", "k")
                        .expect(200)
                        .text());
    }

    @Test
    void itGoesWithNoOtherWayOfReplacing() throws Exception {
        String tag = write("PUT", null, "{'a':1}");
        depot.put(path + "?replaces=&merge=latest", "{}").expect(400);
        depot.put(path + "?replaces=&resolves=" + tag, "{}").expect(400);
        depot.put(path + "?replaces=banana", "{}").expect(400);
        depot.call("POST", path + "?replaces=", "{\"$inc\":{\"a\":1}}").expect(400);
        assertEquals(tag, depot.get(path).tag());
    }

    private static JsonNode firstSynced(String body) throws Exception {
        String lines = depot.call("POST", "/v1/sync", body).expect(200).text();
        return TestServer.JSON.readTree(lines.lines().findFirst().orElseThrow()).get("record");
    }

    private String write(String method, String replaces, String body) throws Exception {
        String target = replaces == null ? path : path + "?replaces=" + replaces;
        return depot.call(method, target, body == null ? "" : body.replace('\'', '"'))
                .tag();
    }

    private String seen() throws Exception {
        return depot.get(path + "?tags=true")
                .json()
                .get("tags")
                .valueStream()
                .map(JsonNode::asText)
                .collect(Collectors.joining(","));
    }

    /** The shown one first. */
    private String valuesOf(String field) throws Exception {
        JsonNode record = depot.get(path).json();
        List<String> values =
                new ArrayList<>(List.of(record.get("body").get(field).asText()));
        record.get("conflicts")
                .path(field)
                .forEach(conflict -> values.add(conflict.get("value").asText()));
        return values.toString();
    }
}
