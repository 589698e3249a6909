package tideline.server.api.records;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.server.TestServer;

class UpdatesTest {
    private static final String RECORD = "/v1/records/c/1";

    @TempDir
    Path dir;

    private TestServer depot;

    @BeforeEach
    void start() throws Exception {
        depot = TestServer.depot(dir, "depot");
    }

    @AfterEach
    void stop() {
        depot.close();
    }

    @Test
    void allFiveOperatorsReadAndExportAsPlainValues() throws Exception {
        send("PUT", RECORD, "{'bolts':100,'parts':['shim','clip'],'note':'x'}").expect(200);
        String digest = depot.get("/v1/digest").text();
        update("{'$inc':{'bolts':-4},'$addToSet':{'tags':{'$each':['b',true,2,2.0]}},'$pull':{'parts':'shim'},"
                        + "'$set':{'status':null},'$unset':{'note':''}}")
                .expect(200);
        String body = json("{'bolts':96,'parts':['clip'],'status':null,'tags':[2,'b',true]}");
        assertEquals(body, body(depot));
        assertEquals(body, depot.get("/v1/export").json().get("body").toString());
        assertNotEquals(digest, depot.get("/v1/digest").text());
    }

    @Test
    void badUpdatesAndPatchesWithOperatorsAreRefusedAndChangeNothing() throws Exception {
        for (String bad : List.of(
                "{}",
                "[]",
                "{'a':1}",
                "{'$mul':{'a':2}}",
                "{'$inc':1}",
                "{'$inc':{}}",
                "{'$inc':{'a':1.5}}",
                "{'$inc':{'a':'1'}}",
                "{'$inc':{'a':null}}",
                "{'$inc':{'a':9223372036854775808}}",
                "{'$inc':{'a':1e999999999}}",
                "{'$inc':{'a.b':1}}",
                "{'$inc':{'a':1},'$set':{'a':1}}",
                "{'$inc':{'a':1},'$inc':{'b':1}}",
                "{'$addToSet':{'a':null}}",
                "{'$addToSet':{'a':[1]}}",
                "{'$addToSet':{'a':{'$each':1}}}",
                "{'$addToSet':{'a':{'$each':[{}]}}}",
                "{'$addToSet':{'a':'\\ud800'}}",
                "{'$pull':{'a':{'$gt':1}}}")) {
            assertEquals(400, update(bad).status(), bad);
        }
        send("POST", RECORD + "?merge=latest", "{'$inc':{'a':1}}").expect(400);
        send("PUT", RECORD, "{'a\\u0000\\u0000tx\\u0001':[1,1,1,1,1]}").expect(400);
        send("POST", "/v1/batch", line("put", "1", "{'a\\u0000\\u0000i\\u0001':'x'}"))
                .expect(400);
        for (String operator : List.of("$inc", "$addToSet", "$pull", "$set", "$unset")) {
            String body = "{'" + operator + "':{'a':1}}";
            assertTrue(send("PATCH", RECORD, body).expect(400).text().contains("POST /v1/records"));
            send("POST", "/v1/batch", line("patch", "1", body)).expect(400);
        }
        depot.get(RECORD).expect(404);
    }

    @Test
    void aFieldOfAnotherTypeRefusesTheWholeBatchWith409() throws Exception {
        String increment = line("update", "1", "{'$inc':{'n':1}}");
        send("POST", "/v1/batch", increment + increment).expect(200);
        send("POST", "/v1/batch", increment + line("patch", "1", "{'n':'x'}") + increment)
                .expect(409);
        update("{'$addToSet':{'n':1}}").expect(409);
        assertEquals(json("{'n':2}"), body(depot));
    }

    @Test
    void anArrayMayHaveBeenPutWithAnySpacing() throws Exception {
        send("PUT", RECORD, "{'s':\r\n[\r\n\t2\r,\n'a, ]' , [ 1 ]\r\n],'n': 1E2 }")
                .expect(200);
        update("{'$addToSet':{'s':\n1\n},'$inc':{'n':\r\n1e1}}").expect(200);
        assertEquals(json("{'n':110,'s':[1,2,'a, ]',[1]]}"), body(depot));
    }

    @Test
    void addingNothingMakesAnEmptySet() throws Exception {
        update("{'$addToSet':{'s':{'$each':[]}},'$pull':{'t':{'$in':[]}}}").expect(200);
        update("{'$addToSet':{'s':{'$each':[]}}}").expect(200);
        assertEquals(json("{'s':[]}"), body(depot));
    }

    @Test
    void aSetStopsGrowingAtItsLimit() throws Exception {
        update("{'$addToSet':{'s':'" + "a".repeat(600_000) + "'}}").expect(200);
        update("{'$addToSet':{'s':'" + "b".repeat(600_000) + "'}}").expect(409);
        update("{'$pull':{'s':'" + "a".repeat(600_000) + "'}}").expect(200);
        update("{'$addToSet':{'s':'" + "b".repeat(600_000) + "'}}").expect(200);
    }

    @Test
    void aRetriedIncrementCountsOnceAcrossARestart() throws Exception {
        for (int attempt = 0; attempt < 3; attempt++) {
            depot.call("POST", RECORD, json("{'$inc':{'n':100}}"), "Idempotency-Key", "k")
                    .expect(200);
            stop();
            start();
        }
        assertEquals(json("{'n':100}"), body(depot));
    }

    @Test
    void anIndexGivesTheSameAnswersAsAScanAfterEveryKindOfChange() throws Exception {
        send("PUT", "/v1/indexes/c/by-n", "{'fields':['n']}").expect(200);
        send("PUT", "/v1/indexes/c/by-s", "{'fields':['s','n']}").expect(200);
        TestServer.eventually(
                "both are used",
                () -> !query("{'n':1}").path("index").asText("").isEmpty()
                        && query("{'s':1}").path("index").asText("").contains("by-s"));
        var random = new Random(1);
        for (int step = 0; step < 400; step++) {
            int number = random.nextInt(-2, 4);
            String id = "" + random.nextInt(4);
            String edit = switch (random.nextInt(10)) {
                case 0 -> line("patch", id, "{'n':" + number + "}");
                case 1 -> line("put", id, "{'s':[" + number + "]}");
                case 2 -> line("delete", id, "{}");
                case 3 -> line("patch", id, "{'n':null},'merge':'latest'");
                case 4, 5 -> line("update", id, "{'$addToSet':{'s':" + number + "}}");
                case 6 -> line("update", id, "{'$pull':{'s':" + number + "}}");
                default -> line("update", id, "{'$inc':{'n':" + number + "}}");
            };
            send("POST", "/v1/batch", edit).expect(200);
            for (String selector : List.of("{'n':{'$gte':" + number + "}}", "{'s':" + number + "}")) {
                String unindexed = "{'$nor':[{'$nor':[" + selector + "]}],'_id':{'$in':['0','1','2','3']}}";
                assertEquals(
                        query(unindexed).required("records"), query(selector).required("records"), edit);
            }
        }
    }

    @Test
    void theFeedShowsAnUpdateAsItsOperatorsAndAResetAsAPlainWrite() throws Exception {
        String operators =
                "{'$inc':{'n':4},'$addToSet':{'s':{'$each':['a']}},'$pull':{'t':{'$in':[1]}},'$set':{'a':1},'$unset':{'b':''}}";
        update(operators).expect(200);
        update(operators).expect(200);
        send("PATCH", RECORD, "{'n':0,'s':null}").expect(200);
        send("DELETE", RECORD, "").expect(200);
        var request =
                HttpRequest.newBuilder(depot.uri("/v1/changes?from=oldest")).build();
        List<JsonNode> changes = new ArrayList<>();
        try (Stream<String> lines = TestServer.HTTP
                .send(request, HttpResponse.BodyHandlers.ofLines())
                .body()) {
            for (String line :
                    lines.filter(each -> each.contains("\"op\"")).limit(4).toList()) {
                changes.add(TestServer.JSON.readTree(line.substring("data:".length())));
            }
        }
        assertEquals(
                Stream.of("update" + operators, "update" + operators, "patch{'n':0,'s':null}", "delete")
                        .map(UpdatesTest::json)
                        .toList(),
                changes.stream()
                        .map(change -> change.get("op").asText() + change.path("body"))
                        .toList());
    }

    private JsonNode query(String selector) throws Exception {
        return send("POST", "/v1/query", "{'collection':'c','sort':[{'n':'desc'}],'selector':" + selector + "}")
                .expect(200)
                .json();
    }

    private TestServer.Answer update(String body) throws Exception {
        return send("POST", RECORD, body);
    }

    private TestServer.Answer send(String method, String path, String body) throws Exception {
        return depot.call(method, path, json(body));
    }

    private static String body(TestServer replica) throws Exception {
        return replica.get(RECORD).expect(200).json().get("body").toString();
    }

    private static String line(String op, String id, String body) {
        return "{'op':'%s','collection':'c','id':'%s','body':%s}\n".formatted(op, id, body);
    }

    private static String json(String singleQuoted) {
        return singleQuoted.replace('\'', '"');
    }
}
