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
    void aDeleteThatNamesEveryTagLeavesNothingOfARecordWhoseCounterWasSet() throws Exception {
        write("PUT", null, "{'a':1,'b':1}");
        write("POST", null, "{'$inc':{'n':1}}");
        write("PATCH", null, "{'n':5}");
        write("PATCH", null, "{'a':null}");
        write("DELETE", seen(), null);
        depot.get(path).expect(404);
        write("POST", null, "{'$inc':{'n':2}}");
        assertEquals("[2]", valuesOf("n"));
    }

    @Test
    void aLineNamesOtherWritesInEachField() throws Exception {
        String first = write("PUT", null, "{'a':1,'b':1,'c':1}");
        line("'op':'put','body':{'a':2,'b':2},'replaces':['%s'],'replaces_in':{'b':{}}".formatted(first));
        assertEquals("[2] [2, 1]", valuesOf("a") + " " + valuesOf("b"));
        line("'op':'delete','replaces':[],'replaces_in':{'b':{'%s':0}}".formatted(first));
        assertEquals("{\"a\":2,\"b\":2}", depot.get(path).json().get("body").toString());
        assertEquals("[2]", valuesOf("b"));
    }

    @Test
    void anUpdateRemovesOnlyTheAdditionsAndArraysThatItNames() throws Exception {
        String seen = write("POST", null, "{'$addToSet':{'s':{'$each':['a','b','c']}}}");
        write("POST", null, "{'$addToSet':{'s':{'$each':['b','c']}}}");
        write("PATCH", null, "{'unseen':['a']}");
        String added = line("'op':'update','body':{'$addToSet':{'s':'c'}},'replaces':['%s']".formatted(seen));
        line("'op':'update','body':{'$pull':{'s':{'$in':['a','b','c']},'unseen':'a'}},'replaces':['%s','%s']"
                .formatted(seen, added));
        assertEquals(
                "{\"s\":[\"b\",\"c\"],\"unseen\":[\"a\"]}",
                depot.get(path).json().get("body").toString());
    }

    @Test
    void anOwnIncrementCancelsItsTotalOnlyIfTheCountsAddUp() throws Exception {
        write("POST", null, "{'$inc':{'all':1,'more':1,'last':1}}");
        String synced = write("POST", null, "{'$inc':{'all':2,'more':2,'last':2}}");
        assertEquals(
                "{\"%s\":2}".formatted(synced),
                depot.get(path + "?tags=true").json().at("/tags_in/all").toString());
        write("POST", null, "{'$inc':{'more':4}}");
        String own = write("POST", null, "{'$inc':{'all':8,'more':8,'last':8}}");
        write("POST", null, "{'$inc':{'last':16}}");
        String put = "'op':'put','body':{'all':100,'more':100,'last':100},'replaces':[],"
                + "'replaces_in':{'all':%1$s,'more':%1$s,'last':%1$s}";

        String set = line(put.formatted("{'%s':2,'%s':-1}".formatted(synced, own)));
        assertEquals("[100] [115, 100] [116]", valuesOf("all") + " " + valuesOf("more") + " " + valuesOf("last"));
        line(put.formatted("{'%s':0}".formatted(set)));
        assertEquals("[100] [115, 100] [116]", valuesOf("all") + " " + valuesOf("more") + " " + valuesOf("last"));
    }

    @Test
    void anOwnIncrementOnATotalOfUnknownCountCancelsNoUnseenOnes() throws Exception {
        String synced = write("POST", null, "{'$inc':{'all':1,'more':1}}");
        write("POST", null, "{'$inc':{'more':4}}");
        String own = write("POST", null, "{'$inc':{'all':8,'more':8}}");
        String names = "{'%s':null,'%s':-1}".formatted(synced, own);
        line("'op':'put','body':{'all':100,'more':100},'replaces':[],'replaces_in':{'all':%1$s,'more':%1$s}"
                .formatted(names));
        assertEquals("[100] [113, 100]", valuesOf("all") + " " + valuesOf("more"));
    }

    @Test
    void aRecordWithManyTagsListsThoseOfEachField() throws Exception {
        String plain = write("PUT", null, "{'a':1}");
        assertEquals(null, depot.get(path + "?tags=true").json().get("tags_in"));
        for (int i = 0; i < 64; i++) {
            write("POST", null, "{'$addToSet':{'s':%d}}".formatted(i));
        }
        JsonNode byField = depot.get(path + "?tags=true").json().get("tags_in");
        assertEquals("{\"%s\":0}".formatted(plain), byField.get("a").toString());
        assertEquals(64, byField.get("s").size());
    }

    @Test
    void badNamesInAFieldAreRefused() throws Exception {
        String tag = write("PUT", null, "{'a':1}");
        for (String members : List.of(
                "'replaces_in':{}",
                "'if_shown':true",
                "'replaces':[],'if_shown':1",
                "'replaces':[],'replaces_in':[]",
                "'replaces':[],'replaces_in':{'a':['TAG']}",
                "'replaces':[],'replaces_in':{'a':{},'a':{}}",
                "'replaces':[],'replaces_in':{'a':{'banana':0}}",
                "'replaces':[],'replaces_in':{'a':{'TAG':-2}}",
                "'replaces':[],'replaces_in':{'a':{'TAG':1.5}}")) {
            batch("'op':'delete'," + members.replace("TAG", tag)).expect(400);
        }
        assertEquals(tag, depot.get(path).tag());
    }

    @Test
    void aConditionSeesWhatAnEarlierRemovalInItsCommitHasLeft() throws Exception {
        path = "/v1/records/defects/left";
        String tag = write("PUT", null, "{'a':1}");
        String etag = depot.get(path).header("ETag").replace("\"", "");
        String line = "{'op':'%s','collection':'defects','id':'left',%s}\n";
        String staleDelete = line.formatted("delete", "'replaces':[]");
        String create = line.formatted("put", "'body':{'a':2},'if_none_match':'*'");

        sendLines(staleDelete + create).expect(412);
        assertEquals("[1]", valuesOf("a"));
        sendLines(staleDelete
                        + line.formatted("delete", "'replaces':[],'if_match':'*'")
                        + line.formatted("delete", "'replaces':[],'if_match':'" + etag + "'"))
                .expect(200);
        sendLines(line.formatted("patch", "'body':{'a':null}") + line.formatted("delete", "'if_match':'" + etag + "'"))
                .expect(412);
        sendLines(line.formatted("delete", "'replaces':['" + tag + "']") + create)
                .expect(200);
        assertEquals("[2]", valuesOf("a"));
    }

    private static TestServer.Answer sendLines(String lines) throws Exception {
        return depot.call("POST", "/v1/batch", lines.replace('\'', '"'));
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

    private String line(String members) throws Exception {
        return batch(members).expect(200).json().at("/tags/0").asText();
    }

    private TestServer.Answer batch(String members) throws Exception {
        String id = path.substring(path.lastIndexOf('/') + 1);
        String line = "{'collection':'defects','id':'%s',%s}".formatted(id, members);
        return depot.call("POST", "/v1/batch", line.replace('\'', '"'));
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
