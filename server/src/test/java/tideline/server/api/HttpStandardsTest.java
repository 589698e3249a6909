package tideline.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.format.DateTimeFormatter.RFC_1123_DATE_TIME;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tideline.server.TestServer;
import tideline.server.TestServer.Answer;

/** What RFC 9110 and RFC 9112 ask of any server, so that generic clients, caches and proxies get right answers. */
class HttpStandardsTest {
    private static final String RECORD = "/v1/records/defects/D1";
    private static final String OTHER_TAG = "\"00\"";

    private TestServer depot;

    @BeforeEach
    void start(@TempDir Path dir) throws Exception {
        depot = TestServer.depot(dir, "depot-1");
        depot.get("/v1/status?wait_for=current").expect(200);
        depot.put(RECORD, "{\"kind\":\"crack\"}").expect(200);
    }

    @AfterEach
    void stop() {
        depot.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {RECORD, "/v1/export", "/v1/records/defects/none", "/"})
    void aHeadGivesNoFalseLengthAndEveryAnswerIsDated(String path) throws Exception {
        Answer whole = depot.get(path);
        Answer head = depot.call("HEAD", path, "").expect(whole.status());

        assertNull(head.header("Content-Length"));
        for (Answer answer : new Answer[] {whole, head}) {
            Instant date = RFC_1123_DATE_TIME.parse(answer.header("Date"), Instant::from);
            assertTrue(Duration.between(date, Instant.now()).abs().toMinutes() < 5);
        }
    }

    @ParameterizedTest
    @CsvSource({"GET,1", "HEAD,1", "GET,200000", "HEAD,200000"})
    void aReadOfARecordHeedsItsConditions(String method, int size) throws Exception {
        depot.put(RECORD, "{\"note\":\"" + "x".repeat(size) + "\"}").expect(200);
        String tag = depot.get(RECORD).header("ETag");

        depot.call(method, RECORD, "", "If-Match", OTHER_TAG + ", " + tag).expect(200);
        depot.call(method, RECORD, "", "If-Match", "*").expect(200);
        depot.call(method, RECORD, "", "If-Match", OTHER_TAG).expect(412);
        depot.call(method, RECORD, "", "If-Match", "W/" + tag).expect(412);
        depot.call(method, RECORD, "", "If-Match", OTHER_TAG, "If-None-Match", tag)
                .expect(412);
        depot.call(method, RECORD, "", "If-None-Match", OTHER_TAG).expect(200);
        depot.call(method, RECORD, "", "If-None-Match", "W/" + tag).expect(304);
        Answer same = depot.call(method, RECORD, "", "If-None-Match", tag).expect(304);
        assertEquals(tag, same.header("ETag"));
        assertEquals("current", same.header("Tideline-State"));
        assertNull(same.header("Content-Type"));
        assertNull(same.header("Content-Length"));

        depot.call("PATCH", RECORD, "{\"seen\":true}").expect(200);
        depot.call(method, RECORD, "", "If-None-Match", tag).expect(200);
        depot.call("DELETE", RECORD, "").expect(200);
        depot.call(method, RECORD, "", "If-None-Match", tag).expect(404);
    }

    @Test
    void aCallThatHasNoEntityTagNeverIgnoresACondition() throws Exception {
        depot.call("GET", "/v1/records/defects", "", "If-Match", OTHER_TAG).expect(412);
        depot.call("GET", "/v1/records/defects", "", "If-None-Match", OTHER_TAG).expect(200);

        String index = "/v1/indexes/defects/by_kind";
        depot.call("PUT", index, "{\"fields\":[\"kind\"]}", "If-Match", OTHER_TAG)
                .expect(400);
        assertEquals(0, depot.get("/v1/indexes").json().get("indexes").size());
        depot.put(index, "{\"fields\":[\"kind\"]}").expect(200);
    }

    @ParameterizedTest
    @CsvSource({"Content-Range,bytes 0-1/100,400", "Content-Encoding,gzip,415"})
    void aBodyThatIsPartialOrCompressedChangesNothing(String header, String value, int status) throws Exception {
        depot.call("PUT", RECORD, "{}", header, value).expect(status);
        String line = "{\"op\":\"delete\",\"collection\":\"defects\",\"id\":\"D1\"}";
        depot.call("POST", "/v1/batch", line, header, value).expect(status);

        assertTrue(depot.get(RECORD).text().contains("crack"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"Transfer-Encoding: gzip", "Transfer-Encoding: gzip, chunked", "Host: localhost"})
    void aRequestThatCanBeReadInTwoWaysEndsItsConnection(String header) throws Exception {
        String answer = exchange("POST /v1/batch HTTP/1.1\r\nHost: 127.0.0.1\r\n" + header + "\r\n\r\n0\r\n\r\n");

        assertTrue(answer.startsWith("HTTP/1.1 400"), answer);
        assertEquals(0, answer.lastIndexOf("HTTP/1.1 400"), answer);
    }

    @Test
    void aWholeUrlIsATargetAndItsHostIsTheOneThatCounts() throws Exception {
        String rest = " HTTP/1.1\r\nHost: 127.0.0.1\r\nConnection: close\r\n\r\n";

        assertTrue(exchange("GET " + depot.uri(RECORD + "?timeout=1s") + rest).contains("crack"));
        assertTrue(exchange("GET http://localhost" + rest).startsWith("HTTP/1.1 200"));
        assertTrue(exchange("GET http://other.example" + RECORD + rest).startsWith("HTTP/1.1 403"));
    }

    @Test
    void aRefusedMethodListsHeadAmongThoseAllowed() throws Exception {
        assertEquals("GET, HEAD", depot.put("/v1/status", "{}").expect(405).header("Allow"));
    }

    private String exchange(String request) throws IOException {
        try (var socket =
                new Socket(depot.httpAddress().host(), depot.httpAddress().port())) {
            socket.setSoTimeout(30_000);
            socket.getOutputStream().write(request.getBytes(UTF_8));
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }
}
