package tideline.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.server.TestServer.eventually;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tideline.base.budget.Limit;
import tideline.server.TestServer;
import tideline.server.TestServer.Answer;

@Timeout(120)
class LimitsTest {
    private static final String RECORD = "/v1/records/c/1";

    private final List<Socket> clients = new ArrayList<>();
    private TestServer depot;

    @BeforeEach
    void start(@TempDir Path dir) throws Exception {
        depot = TestServer.depot(dir, "depot-1");
    }

    @AfterEach
    void stop() throws IOException {
        for (Socket client : clients) {
            client.close();
        }
        depot.close();
    }

    @Test
    void aQueryOf64KilobytesWith100ConditionsOnAsManyFieldsAnd1000ValuesIsWithinTheLimits() throws Exception {
        String body = "{" + list(100, i -> "\"f" + i + "\":\"" + "v".repeat(59) + "9\"") + "}";
        depot.put(RECORD, body).expect(200);
        depot.put("/v1/records/c/2", body).expect(200);
        String values = list(10, i -> "\"" + "v".repeat(59) + i + "\"");
        String members = "\"limit\":1,\"sort\":[\"f0\"],\"selector\":{"
                + list(100, i -> "\"f" + i + "\":{\"$in\":[" + values + "]}") + "}";
        assertTrue(members.length() > 64_000);

        JsonNode first = query(members).expect(200).json();
        JsonNode second = query(members + ",\"bookmark\":" + first.get("bookmark"))
                .expect(200)
                .json();

        assertEquals(
                "1 2",
                first.at("/records/0/id").asText() + " "
                        + second.at("/records/0/id").asText());
    }

    @Test
    void aQueryBeyondALimitIsToldWhich() throws Exception {
        assertRefused(
                Limit.QUERY_BYTES, query("\"selector\":{\"a\":{\"$in\":[" + list(30_000, i -> "10000000" + i) + "]}}"));
        assertRefused(Limit.QUERY_VALUES, query("\"selector\":{\"a\":{\"$in\":[" + list(40_000, _ -> "1") + "]}}"));
        assertRefused(Limit.QUERY_CONDITIONS, query("\"selector\":{\"$or\":[" + list(257, i -> "{\"a\":1}") + "]}"));
        assertRefused(
                Limit.QUERY_CONDITIONS,
                query("\"selector\":{\"a\":{\"$elemMatch\":{\"$nor\":[" + list(256, _ -> "{}") + "]}}}"));
        assertRefused(
                Limit.REGEX_SIZE,
                query("\"selector\":{" + list(3, i -> "\"" + i + "\":{\"$regex\":\"a{700}\"}") + "}"));
        assertRefused(Limit.QUERY_DEPTH, query("\"selector\":{\"a\":" + "[".repeat(64) + "]".repeat(64) + "}"));
        assertRefused(Limit.PATH_PARTS, query("\"fields\":[\"a" + ".a".repeat(64) + "\"]"));
        assertRefused(Limit.SORT_FIELDS, query("\"sort\":[" + list(9, i -> "\"f" + i + "\"") + "]"));
    }

    @Test
    void aLongListIsPlannedWithAsManyRangesAsAreAllowedAndRefusedWithMore() throws Exception {
        depot.put(RECORD, "{\"a\":11999}").expect(200);
        depot.put("/v1/indexes/c/i", "{\"fields\":[\"a\"]}").expect(200);
        IntFunction<String> withRanges = count -> "\"selector\":{\"$and\":[{\"a\":{\"$in\":["
                + list(12_000, String::valueOf) + "]}}," + list(count, i -> "{\"a\":{\"$gt\":" + i + "}}") + "]}";

        JsonNode page = query(withRanges.apply(Limit.QUERY_CONDITIONS.max() - 1))
                .expect(200)
                .json();
        assertEquals("i", page.get("index").asText());
        assertEquals(List.of("1"), page.get("records").findValuesAsText("id"));
        assertRefused(Limit.QUERY_CONDITIONS, query(withRanges.apply(4_000)));
    }

    @Test
    void waitingQueriesHoldUpNoOtherAndOneTooManyIsToldToRetry() throws Exception {
        String nextTag = depot.put(RECORD, "{}").tag().replaceFirst("1$", "2");
        String members = "\"selector\":{\"a\":{\"$ne\":\"" + "x".repeat(14_000) + "\"}}";
        String text = "{\"collection\":\"c\"," + members + "}";
        for (int i = 0; i <= Limit.WAITING_READS.max(); i++) {
            clients.add(
                    new Socket(depot.httpAddress().host(), depot.httpAddress().port()));
            String head = "POST /v1/query?timeout=1h&wait_for=" + nextTag + " HTTP/1.1\r\nContent-Length: ";
            clients.getLast().getOutputStream().write((head + text.length() + "\r\n\r\n" + text).getBytes(UTF_8));
        }
        eventually("one is refused", () -> clients.stream().anyMatch(LimitsTest::hasAnswer));

        assertRefused(Limit.WAITING_READS, depot.get(RECORD + "?wait_for=" + nextTag));
        assertEquals(1, query(members).expect(200).json().get("records").size());
        depot.put(RECORD, "{}").expect(200);
        int answered = 0;
        for (Socket client : clients) {
            answered += new String(client.getInputStream().readNBytes(12), UTF_8).endsWith("200") ? 1 : 0;
        }
        assertEquals(Limit.WAITING_READS.max(), answered);
    }

    @Test
    void aSortByHugeValuesPagesByShortBookmarksThatLastAsLongAsTheirRecords() throws Exception {
        for (int id = 0; id < 3; id++) {
            for (String field : List.of("a", "b")) {
                String array = "[" + "1,".repeat(400_000) + (field.equals("a") ? 0 : 9 - id) + "]";
                depot.call("PATCH", "/v1/records/c/" + id, "{\"" + field + "\":" + array + "}")
                        .expect(200);
            }
        }
        String sorted = "\"sort\":[\"a\",\"b\"],\"limit\":1,\"fields\":[],\"bookmark\":";
        JsonNode first = query(sorted + null).expect(200).json();
        JsonNode second = query(sorted + first.get("bookmark")).expect(200).json();
        assertEquals(
                "2 1",
                first.at("/records/0/id").asText() + " "
                        + second.at("/records/0/id").asText());

        depot.call("PATCH", "/v1/records/c/2", "{\"b\":0}").expect(200);
        assertRefused(Limit.BOOKMARK_VALUE_BYTES, query(sorted + first.get("bookmark")));
    }

    @Test
    void aPreconditionListsFewEntityTags() throws Exception {
        depot.put(RECORD, "{}").expect(200);
        String allowed =
                "a,".repeat(Limit.ENTITY_TAGS.max() - 1) + depot.get(RECORD).header("ETag");
        String line = "{\"op\":\"delete\",\"collection\":\"c\",\"id\":\"1\",\"if_match\":\"" + "a,".repeat(16) + "\"}";

        assertRefused(Limit.ENTITY_TAGS, depot.call("PUT", RECORD, "{}", "If-Match", "a," + allowed));
        assertRefused(Limit.ENTITY_TAGS, depot.call("POST", "/v1/batch", line));
        depot.call("PUT", RECORD, "{}", "If-Match", allowed).expect(200);
    }

    @Test
    void aPreconditionIsCheckedOnALargeRecordButNotOnAHugeOne() throws Exception {
        String megabyte = "\":\"" + "x".repeat(1_040_000) + "\"}";
        for (int field = 0; field < 32; field++) {
            depot.call("PATCH", RECORD + "?merge=latest", "{\"f" + field + megabyte)
                    .expect(200);
        }
        depot.call("PATCH", RECORD, "{\"last" + megabyte, "If-Match", "stale").expect(412);
        depot.call("PATCH", RECORD, "{\"last" + megabyte, "If-Match", "*").expect(200);

        assertRefused(Limit.CONDITIONAL_RECORD_BYTES, depot.call("DELETE", RECORD, "", "If-Match", "stale"));
        depot.call("DELETE", RECORD, "").expect(200);
    }

    private Answer query(String members) throws Exception {
        return depot.call("POST", "/v1/query", "{\"collection\":\"c\"," + members + "}");
    }

    private static void assertRefused(Limit limit, Answer answer) {
        assertTrue(answer.expect(limit.status()).text().contains("'" + limit + "'"), answer.text());
        assertEquals(limit.status() == 503, answer.header("Retry-After") != null);
    }

    private static String list(int count, IntFunction<String> element) {
        return IntStream.range(0, count).mapToObj(element).collect(joining(","));
    }

    private static boolean hasAnswer(Socket client) {
        try {
            return client.getInputStream().available() > 0;
        } catch (IOException e) {
            throw new AssertionError(e);
        }
    }
}
