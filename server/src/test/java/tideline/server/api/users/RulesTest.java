package tideline.server.api.users;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tideline.server.TestServer.Answer;

/** Schemas and append-only collections, at one replica. */
class RulesTest {
    private static final String STOCK = """
            {'schema':{'required':['bolts'],'additionalProperties':false,'properties':{
              'bolts':{'type':'integer','minimum':0},'tags':{'items':{'pattern':'^[a-z]+$'}},'note':{'type':'string'}}}}""";

    private static TokenHolder depot;
    private static int tests;
    private String collection;
    private String record;

    @BeforeAll
    static void start(@TempDir Path dir) throws Exception {
        depot = TokenHolder.adminOf(TokenHolder.start(dir, "depot-1"));
    }

    @AfterAll
    static void stop() {
        depot.replica().close();
    }

    @BeforeEach
    void chooseCollection() {
        collection = "c" + ++tests;
        record = "/v1/records/" + collection + "/1";
    }

    @Test
    void aSchemaChecksTheRecordAsEachKindOfWriteWouldLeaveIt() throws Exception {
        setRules(STOCK).expect(200);
        assertRefused(depot.put(record, "{'bolts':'banana'}"), "'bolts' fails the rule 'type'");
        assertRefused(depot.call("PATCH", record, "{'note':'new'}"), "'bolts' fails the rule 'required'");
        depot.put(record, "{'bolts':3}").expect(200);
        depot.call("PATCH", record, "{'note':'old'}").expect(200);
        depot.call("POST", record, "{'$inc':{'bolts':-2},'$addToSet':{'tags':'a'}}")
                .expect(200);
        String tag = depot.get(record).tag();

        assertRefused(depot.call("PATCH", record + "?merge=latest", "{'bolts':null}"), "'required'");
        assertRefused(depot.call("POST", record, "{'$inc':{'bolts':-2}}"), "'bolts' fails the rule 'minimum'");
        assertRefused(depot.call("POST", record, "{'$addToSet':{'tags':'B'}}"), "'tags/0' fails the rule 'pattern'");
        assertRefused(depot.put(record + "/files/photo", "bytes"), "'photo' fails the rule 'additionalProperties'");
        depot.call("POST", record, "{'$inc':{'note':1}}").expect(409);
        depot.call("PATCH", record, "{'bolts':-1}", "If-Match", "\"0\"").expect(412);
        assertEquals(tag, depot.get(record).tag());

        depot.call("DELETE", record, "").expect(200);
        setRules("{}").expect(200);
        depot.put(record, "{'bolts':'banana'}").expect(200);
    }

    @Test
    void aLineIsCheckedAfterThoseBeforeItAndOneFailureSavesNothing() throws Exception {
        setRules(STOCK).expect(200);
        String lines = line("put", "{'bolts':1}") + line("update", "{'$inc':{'bolts':-1}}");
        assertRefused(depot.call("POST", "/v1/batch", lines + line("update", "{'$inc':{'bolts':-1}}")), "'minimum'");
        depot.get(record).expect(404);
        depot.call("POST", "/v1/batch", lines).expect(200);
    }

    @Test
    void aPutIsJudgedWithTheConflictingCounterThatItLeaves() throws Exception {
        depot.call("POST", record, "{'$inc':{'n':90}}").expect(200);
        depot.put(record + "?replaces=", "{'n':'none'}").expect(200);
        setRules("{'schema':{'properties':{'n':{'maximum':100}}}}").expect(200);

        assertRefused(depot.put(record, "{'n':50}"), "'maximum'");
        depot.put(record, "{'n':10}").expect(200);
        assertEquals(100, depot.get(record).json().at("/body/n").asInt());
    }

    @Test
    void aRecordIsJudgedAsItsLastLineLeavesIt() throws Exception {
        setRules(STOCK).expect(200);
        depot.call("POST", "/v1/batch", line("put", "{'note':'first part'}") + line("patch", "{'bolts':1}"))
                .expect(200);
        depot.call("POST", "/v1/batch", line("put", "{'bolts':1}") + line("put", "{'note':'last'}"))
                .expect(422);
    }

    @Test
    void aRefusalNamesTheFirstLineThatBreaksARule() throws Exception {
        setRules(STOCK).expect(200);
        String good = line("put", "{'bolts':1}");
        String bad = line("patch", "{'bolts':-1}");
        String otherBad = line("put", "{}").replace("'1'", "'2'");

        assertRefused(depot.call("POST", "/v1/batch", good + "\n" + otherBad + bad), "because of line 3. It was");
        assertRefused(depot.call("POST", "/v1/batch", "[" + good + "," + bad + "]"), "because of element 2. ");
        assertRefused(depot.call("POST", "/v1/batch", good + line("put", "{'bolts':1e9999}")), "of line 2. ");
        setRules("{'append_only':true}").expect(200);
        assertTrue(
                depot.call("POST", "/v1/batch", good + good).expect(409).text().contains("of line 2. "));
    }

    @Test
    void aValueThatARemovalWouldUncoverIsCheckedToo() throws Exception {
        depot.put(record, "{'bolts':'banana'}").expect(200);
        setRules(STOCK).expect(200);
        String valid = depot.put(record + "?replaces=", "{'bolts':1}").tag();
        assertRefused(depot.call("DELETE", record + "?replaces=" + valid, ""), "'type'");
    }

    @Test
    void clientsOfOneReplicaCannotBreakARuleBetweenThem() throws Exception {
        setRules(STOCK).expect(200);
        depot.put(record, "{'bolts':10}").expect(200);
        assertEquals(10, successesOf(() -> depot.call("POST", record, "{'$inc':{'bolts':-1}}")));

        depot.call("DELETE", record, "").expect(200);
        setRules("{'append_only':true}").expect(200);
        assertEquals(1, successesOf(() -> depot.put(record, "{}")));
    }

    @Test
    void anAppendOnlyRecordCanOnlyHaveItsConflictsResolved() throws Exception {
        String loser = depot.put(record, "{'result':'fail','by':'ann'}").tag();
        depot.call("PATCH", record + "?replaces=", "{'result':'pass'}").expect(200);
        setRules("{'append_only':true}").expect(200);

        for (String patch :
                List.of("{'result':'other'}", "{'result':null}", "{'by':'ann'}", "{'result':'fail','new':1}")) {
            depot.call("PATCH", record + "?resolves=" + loser, patch).expect(409);
        }
        depot.put(record, "{'result':'fail'}").expect(409);
        depot.put(record + "/files/photo", "bytes").expect(409);
        depot.call("DELETE", record + "?merge=latest", "").expect(409);
        depot.call("PUT", record, "{}", "If-None-Match", "*").expect(412);

        depot.call("PATCH", record + "?resolves=" + loser, "{'result':'fail'}").expect(200);
        assertEquals("{}", depot.get(record).json().get("conflicts").toString());
        depot.call("PATCH", record, "{'result':'fail'}").expect(409);
    }

    @Test
    void anAppendOnlyRecordIsWrittenOnceAlsoByABatchOrARetry() throws Exception {
        setRules("{'append_only':true}").expect(200);
        depot.call("POST", "/v1/batch", line("put", "{'a':1}") + line("patch", "{'a':2}"))
                .expect(409);
        String tag =
                depot.call("PUT", record, "{'a':1}", "Idempotency-Key", "k").tag();
        assertEquals(
                tag,
                depot.call("PUT", record, "{'a':1}", "Idempotency-Key", "k").tag());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'apend_only':true}",
                "{'history':'yes'}",
                "{'schema':7}",
                "{'schema':{'type':'banana'}}",
                "{'schema':{'$schema':'http://json-schema.org/draft-07/schema#'}}",
                "{'schema':{'$ref':'#'}}",
                "{'schema':{'$ref':'#/$defs/absent'}}",
                "{'schema':{'$ref':'classpath:tideline/server/openapi.json'}}",
                "{'schema':{'properties':{'a':{'pattern':'(?=a)'}}}}",
                "{'schema':{'properties':{'a':{'pattern':'((a{999}){999}){999}'}}}}",
                "{'schema':{'multipleOf':1e-999999999}}"
            })
    void faultyRulesAreRefusedAndChangeNothing(String rules) throws Exception {
        assertFalse(setRules(rules).expect(400).text().contains("Exception"));
        assertEquals(
                "{\"append_only\":false,\"history\":false}",
                depot.get("/v1/collections/" + collection).json().toString());
    }

    @Test
    void aSchemaFetchesNothing() throws Exception {
        // This replica would serve that document, which is a schema that allows everything.
        String url = depot.replica().uri("/openapi.json").toString();
        setRules("{'schema':{'properties':{'a':{'$ref':'" + url + "'}}}}").expect(400);
    }

    @Test
    void noSchemaOrRecordCanKeepACheckRunning() throws Exception {
        String doubling = IntStream.range(0, 50)
                .mapToObj(i -> "'%d':{'allOf':[{'$ref':'#/$defs/%d'},{'$ref':'#/$defs/%2$d'}]},".formatted(i, i + 1))
                .collect(Collectors.joining());
        setRules("""
                {'schema':{'$defs':{%s'50':{}},'properties':{'slow':{'$ref':'#/$defs/0'},'text':{'pattern':'^(a+)+$'},
                 'third':{'multipleOf':3},'nested':{'items':{'$ref':'#/properties/nested'}}}}}""".formatted(doubling)).expect(200);
        assertRefused(depot.put(record, "{'text':'%sb'}".formatted("a".repeat(100_000))), "'pattern'");
        assertRefused(depot.put(record, "{'third':1e999999999}"), "schema_number_digits");
        assertRefused(depot.put(record, "{'nested':%s}".formatted("[".repeat(500) + "]".repeat(500))), "schema_depth");
        assertRefused(depot.put(record, "{'slow':1}"), "rule_check_seconds");
    }

    @Test
    void onlyAnAdminSetsRulesAndOnlyAReaderSeesThem() throws Exception {
        String path = "/v1/collections/" + collection;
        new TokenHolder(depot.replica(), TokenHolder.WRITER).put(path, "{}").expect(403);
        depot.makeUser("ann", "{'read':['%s/D1']}".formatted(collection))
                .get(path)
                .expect(200);
        depot.makeUser("bob", "{'read':['other']}").get(path).expect(403);
    }

    private static long successesOf(Callable<Answer> write) throws Exception {
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            return threads.invokeAll(Collections.nCopies(32, write)).stream()
                    .map(Future::resultNow)
                    .filter(answer -> answer.status() == 200)
                    .count();
        }
    }

    private static void assertRefused(Answer answer, String words) {
        assertTrue(answer.expect(422).text().contains(words), answer.text());
    }

    private String line(String op, String body) {
        return "{'op':'%s','collection':'%s','id':'1','body':%s}\n".formatted(op, collection, body);
    }

    private Answer setRules(String rules) throws Exception {
        return depot.put("/v1/collections/" + collection, rules);
    }
}
