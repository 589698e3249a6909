package tideline.server.api.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URLEncoder;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tideline.base.bytes.Checksums;
import tideline.server.TestServer;

class RecordsTest {
    private static TestServer depot;

    @BeforeAll
    static void start(@TempDir Path dir) throws Exception {
        depot = TestServer.depot(dir, "depot-1");
    }

    @AfterAll
    static void stop() {
        depot.close();
    }

    @Test
    void aMergePatchIsRefusedWhereItWouldNotBeMergedAsItsTypeSays() throws Exception {
        String path = "/v1/records/nested/1";
        String[] type = {"Content-Type", "application/merge-patch+json; charset=utf-8"};
        depot.put(path, "{\"site\":{\"km\":1,\"side\":\"up\"}}").expect(200);

        depot.call("PATCH", path, "{\"site\": {\"km\":2}}", type).expect(415);
        depot.call("PATCH", path, "{\"parts\":[{}],\"gone\":null}", type).expect(200);
        assertEquals("up", depot.get(path).json().at("/body/site/side").asText());
    }

    @ParameterizedTest
    @ValueSource(strings = {"records/cached/1", "records/cached/missing", "records/cached", "conflicts", "status"})
    void noCacheMayKeepAnAnswer(String path) throws Exception {
        depot.put("/v1/records/cached/1", "{}").expect(200);

        assertEquals("no-store", depot.get("/v1/" + path).header("Cache-Control"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"changes", "query/live?q=%7B%22collection%22:%22cached%22%7D"})
    void noProxyMayHoldEventsBack(String path) throws Exception {
        var request = HttpRequest.newBuilder(depot.uri("/v1/" + path)).build();
        var answer = TestServer.HTTP.send(request, BodyHandlers.ofInputStream());
        answer.body().close();

        assertEquals(List.of("no"), answer.headers().allValues("X-Accel-Buffering"));
        assertEquals(List.of("no-store"), answer.headers().allValues("Cache-Control"));
    }

    @Test
    void aBodyWithAByteOrderMarkIsRefusedWithThatCause() throws Exception {
        String line = "\ufeff{\"op\":\"put\",\"collection\":\"marked\",\"id\":\"1\",\"body\":{}}";

        assertTrue(depot.put("/v1/records/marked/1", line).expect(400).text().contains("byte-order mark"));
        assertTrue(depot.call("POST", "/v1/batch", line).expect(400).text().contains("byte-order mark"));
    }

    @Test
    void putReplacesPatchEditsAndDeleteRemoves() throws Exception {
        String path = "/v1/records/life/1";
        depot.put(path, "{\"old\":0}").expect(200);
        depot.put(path, "{\"a\":1,\"b\":2,\"c\":null}").expect(200);
        long beforeMillis = System.currentTimeMillis();
        String tag = depot.call("PATCH", path, "{\"a\":null,\"d\":4}").tag();
        long afterMillis = System.currentTimeMillis();

        var read = depot.get(path + "?wait_for=" + tag);
        long writtenMillis = read.json().get("written_at_millis").asLong();
        assertTrue(beforeMillis <= writtenMillis && writtenMillis <= afterMillis, read.text());
        assertEquals("""
                {"id":"1","body":{"b":2,"c":null,"d":4},"tag":"%s","conflicts":{},"written_at_millis":%d}
                """.formatted(tag, writtenMillis), read.text());
        assertEquals("current", read.header("Tideline-State"));
        assertTrue(tag.matches("depot-1:[0-9a-f]{16}:[0-9]+"), tag);

        depot.call("DELETE", path, "").expect(200);
        depot.call("DELETE", path, "").expect(200);
        depot.get(path).expect(404);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "123456789012345678901234567890.1000",
                "-0",
                "1E+400",
                "true",
                "\"\\u00e9 é 🚂 \\ud800 \\n \\/\"",
                "{\"z\": [1.0, {}], \"a\":1, \"a\":2}",
                "[]"
            })
    void aValueComesBackAsItWasWritten(String value) throws Exception {
        depot.put("/v1/records/exact/1", "{ \"v\" :\t" + value + " , \"w\":" + value + "}")
                .expect(200);
        String read = depot.get("/v1/records/exact/1").text();
        assertTrue(read.contains("{\"v\":" + value + ",\"w\":" + value + "}"), read);
    }

    @Test
    void theLargestBodySurvivesWhereverItsCharactersFallOnBuffers() throws Exception {
        String value = "\"" + "🚂x".repeat(((1 << 20) - 8) / 5) + "xxx\"";
        assertEquals(1 << 20, ("{\"v\":" + value + "}").getBytes(UTF_8).length);
        depot.put("/v1/records/large/1", "{\"v\":" + value + "}").expect(200);
        assertTrue(depot.get("/v1/records/large/1").text().contains(value));
    }

    @Test
    void aValueMayNestAsDeepAsItsBodyHasRoomFor() throws Exception {
        String value = "[".repeat(500_000) + "]".repeat(500_000);
        depot.put("/v1/records/deep/1", "{\"v\":" + value + "}").expect(200);
        assertTrue(depot.get("/v1/records/deep/1").text().contains(value));
        depot.call("DELETE", "/v1/records/deep/1", "").expect(200);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a/b", "a+b c", "100%", "?#&", "\u0000", "é🚂", "\"\\\n"})
    void anyTextCanBeAnId(String id) throws Exception {
        String encoded = URLEncoder.encode(id, UTF_8);
        depot.put("/v1/records/ids/" + encoded.replace("+", "%20"), "{}").expect(200);
        assertEquals(
                List.of(id), ids(depot.get("/v1/records/ids?prefix=" + encoded).json()));
    }

    @Test
    void aBatchIsSavedInOrderAndScannedInPages() throws Exception {
        String lines = IntStream.range(0, 10_000)
                .mapToObj(i -> "{\"body\":{\"n\":%d},\"op\":\"put\",\"collection\":\"paged\",\"id\":\"%03d\"}"
                        .formatted(i, i % 250))
                .collect(Collectors.joining("\r\n"));
        assertEquals(
                10_000,
                depot.call("POST", "/v1/batch", lines)
                        .expect(200)
                        .json()
                        .get("tags")
                        .size());

        JsonNode first = depot.get("/v1/records/paged?prefix=&after=&limit=").json();
        assertEquals(100, first.get("records").size());
        assertEquals(9_750, first.at("/records/0/body/n").asInt());
        assertEquals("099", first.get("next").asText());
        JsonNode last =
                depot.get("/v1/records/paged?prefix=24&after=247&limit=2").json();
        assertEquals(List.of("248", "249"), ids(last));
        assertTrue(last.get("next").isNull());
    }

    @Test
    void anExportEndsWithAnEmptyLineForACallerWhoAsks() throws Exception {
        String type = "application/x-ndjson; end=empty-line";
        var marked = depot.call("GET", "/v1/export", "", "Accept", type);

        assertEquals(type, marked.header("Content-Type"));
        assertEquals(depot.get("/v1/export").text() + "\n", marked.text());
    }

    @Test
    void theExportHasARecordToALineAndTheDigestIsItsHash() throws Exception {
        depot.put("/v1/records/lines/1", "{\n \"a\": [\r\n 1\n ]\n}\n").expect(200);
        String export = depot.get("/v1/export").text();
        for (String line : export.lines().toList()) {
            assertEquals(5, TestServer.JSON.readTree(line).size(), line);
        }
        JsonNode digest = depot.get("/v1/digest").json();
        assertEquals(
                HexFormat.of().formatHex(Checksums.sha256().digest(export.getBytes(UTF_8))),
                digest.get("digest").asText());
        assertEquals(export.lines().count(), digest.get("records").asLong());
        assertTrue(depot.get("/v1/collections").text().contains("\"lines\""));
    }

    @Test
    void aWaitThatRunsOutSaysSo() throws Exception {
        depot.get("/v1/records/waits/1?wait_for=other:0123456789abcdef:1&timeout=20ms")
                .expect(503);
        var unconfirmed = depot.put("/v1/records/waits/1?wait_for=peer&timeout=20ms", "{}")
                .expect(202);
        assertEquals(
                unconfirmed.json().get("tag").asText(),
                depot.get("/v1/records/waits/1").tag());
    }

    @Test
    void theReplicaTellsOfItself() throws Exception {
        String tag = depot.put("/v1/records/told/1", "{}").tag();
        assertEquals(tag, depot.get("/v1/clocks").json().at("/newest/0").asText());
        JsonNode status = depot.get("/v1/status").json();
        assertEquals("depot", status.get("role").asText());
        assertTrue(status.get("clock_map_entries").isNumber()
                && status.at("/received/duplicates").isNumber());
        String metrics = depot.get("/metrics").text();
        assertTrue(metrics.contains("tideline_state{state=\"current\"} 1.0\n"), metrics);
        metrics.lines().forEach(line -> assertTrue(line.matches("# .*|[a-z_]+(\\{.*})? [-0-9.E]+"), line));
        depot.get("/health").expect(200);
        assertEquals("text/html; charset=utf-8", depot.get("/").header("Content-Type"));
    }

    private static List<String> ids(JsonNode page) {
        return page.get("records").findValuesAsText("id");
    }
}
