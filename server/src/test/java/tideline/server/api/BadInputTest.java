package tideline.server.api;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import tideline.server.TestServer;
import tideline.server.TestServer.Answer;

class BadInputTest {
    private static final String RECORD = "/v1/records/c/1";
    private static final String GOOD_LINE = "{\"op\":\"put\",\"collection\":\"c\",\"id\":\"1\",\"body\":{}}\n";
    private static TestServer depot;

    @BeforeAll
    static void start(@TempDir Path dir) throws Exception {
        depot = TestServer.depot(dir, "depot-1");
    }

    @AfterAll
    static void stop() {
        depot.close();
    }

    static Stream<Arguments> refusals() {
        String overLimit = "{\"v\":\"" + "é".repeat(1 << 19) + "\"}";
        return Stream.of(
                put(400, RECORD, "", "JSON object"),
                put(400, RECORD, "[1]", "JSON object"),
                put(400, RECORD, "{\"a\":", "not valid"),
                put(400, RECORD, "{\"a\":01}", "not valid"),
                put(400, RECORD, "{\"a\":1} {}", "follows"),
                put(400, RECORD, "{\"a\":1,\"a\":2}", "twice"),
                put(400, RECORD, "{\"\\ud800\":1}", "surrogate"),
                put(400, RECORD, "{\"a\":" + "[".repeat(600_000) + "}", "brackets"),
                put(413, RECORD, overLimit, "1 MiB"),
                put(400, "/v1/records/Assets/1", "{}", "collection's name"),
                put(400, "/v1/records/c/", "{}", "1 to 256"),
                put(400, "/v1/records/c/" + "%C3%A9".repeat(129), "{}", "1 to 256"),
                put(400, "/v1/records/c/%FF", "{}", "UTF-8"),
                put(400, "/v1/records/c/a/b", "{}", "%2F"),
                put(400, "/v1/v1/records/c/1", "{}", "without a path"),
                put(400, "/records/c/1", "{}", "/v1/records"),
                put(400, RECORD + "?merge=newest", "{}", "keep or latest"),
                put(400, RECORD + "?marge=latest", "{}", "this call takes"),
                put(400, RECORD + "?resolves=1", "{}", "not a tag"),
                put(400, RECORD + "?wait_for=current", "{}", "wait_for=peer"),
                put(400, RECORD + "?wait_for=peer&timeout=soon", "{}", "duration"),
                put(400, RECORD + "?wait_for=", "{}", "is empty"),
                get(RECORD + "?wait_for=", "is empty"),
                put(405, "/v1/batch", "{}", "POST"),
                put(404, "/v2", "{}", "openapi.json"),
                get("/v1/records/c?limit=0", "1 to 10000"),
                get("/v1/records/c?limit=10001", "1 to 10000"),
                get("/v1/records/c?limit=1&limit=2", "twice"),
                get(RECORD + "?wait_for=peer", "not a tag"),
                get("/v1/conflicts?after=c", "collection/id"),
                batch(400, "{\"op\":\"merge\"}", "line 2"),
                batch(400, "{\"op\":\"put\",\"collection\":\"c\",\"id\":\"1\"}", "'body'"),
                batch(400, "{\"op\":\"delete\",\"collection\":\"c\",\"id\":1}", "string"),
                batch(400, "{\"op\":\"delete\",\"collection\":\"c\",\"id\":\"\\udc00\"}", "surrogate"),
                batch(400, "{\"op\":\"delete\",\"collection\":\"c\",\"id\":\"1\",\"resolves\":[[]]}", "not a tag"),
                batch(400, "{\"op\":\"delete\",\"op\":\"put\"}", "once at most"),
                batch(413, GOOD_LINE.replace("{}", overLimit), "1 MiB"),
                batch(413, GOOD_LINE.repeat(10_000), "10,000 lines"),
                batch(413, " ".repeat(16 << 20), "16 MiB"));
    }

    @ParameterizedTest
    @MethodSource("refusals")
    void aBadRequestIsToldWhatIsWrongAndChangesNothing(
            int status, String method, String path, String body, String advice) throws Exception {
        assertRefused(depot.call(method, path, body), status, advice);
    }

    @Test
    void anOverlongFormIsNotUtf8() throws Exception {
        byte[] body = {'{', '"', 'a', '"', ':', '"', (byte) 0xc0, (byte) 0xaf, '"', '}'};
        assertRefused(
                depot.send(HttpRequest.newBuilder(depot.uri(RECORD)).PUT(BodyPublishers.ofByteArray(body))),
                400,
                "UTF-8");
    }

    @Test
    void anotherSitesPageCannotWrite() throws Exception {
        assertRefused(depot.call("POST", "/v1/batch", GOOD_LINE, "Origin", "https://example.com"), 403, "other sites");
    }

    private static void assertRefused(Answer answer, int status, String advice) throws Exception {
        answer.expect(status);
        assertEquals("application/problem+json", answer.header("Content-Type"));
        assertEquals("current", answer.header("Tideline-State"));
        assertTrue(answer.json().get("detail").asText().contains(advice), answer.text());
        assertEquals(0, depot.get("/v1/clocks").json().get("newest").size());
    }

    private static Arguments put(int status, String path, String body, String advice) {
        return argumentSet("put: " + advice, status, "PUT", path, body, advice);
    }

    private static Arguments get(String path, String advice) {
        return argumentSet(path, 400, "GET", path, "", advice);
    }

    private static Arguments batch(int status, String secondLine, String advice) {
        return argumentSet("batch: " + advice, status, "POST", "/v1/batch", GOOD_LINE + secondLine, advice);
    }
}
