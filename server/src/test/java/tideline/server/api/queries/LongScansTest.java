package tideline.server.api.queries;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tideline.record.Key;
import tideline.server.TestServer;
import tideline.store.api.View;

/** A collection of many parts, on disk and on the heap, with ids in several scripts, deletes and some large records. */
@Timeout(120)
class LongScansTest {
    private static final List<String> ID_STARTS = List.of("A", "z", "é", "щ", "線", "\uFFFD", "🚆");
    private static final Comparator<String> AS_UTF8 =
            Comparator.comparing(id -> id.getBytes(UTF_8), Arrays::compareUnsigned);
    private static final Random RANDOM = new Random(1);
    private static final NavigableMap<String, Integer> NUMBERS = new TreeMap<>(AS_UTF8);
    private static TestServer depot;

    @BeforeAll
    static void start(@TempDir Path dir) throws Exception {
        depot = TestServer.depot(dir, "depot-1");
        depot.put("/v1/records/before/x", "{\"n\":0}").expect(200);
        depot.put("/v1/records/last/x", "{\"n\":0}").expect(200);
        for (int batch = 0; batch < 5; batch++) {
            write(5_000);
        }
        // This has the store flushed.
        depot.get("/v1/digest").expect(200);
        write(3_000);
    }

    @AfterAll
    static void stop() {
        depot.close();
    }

    @Test
    void countsAndSortsSeeEveryRecordOnce() throws Exception {
        assertEquals(NUMBERS.size(), ask("'count':true").get("count").asInt());
        assertEquals(
                idsWhere(n -> n < 100).size(),
                ask("'count':true,'selector':{'n':{'$lt':100}}").get("count").asInt());
        assertEquals(idsWhere(n -> n < 3), pages("'selector':{'n':{'$lt':3}},'limit':30"));
        assertEquals(
                idsWhere(n -> n >= 990).stream()
                        .sorted(Comparator.comparing(NUMBERS::get))
                        .toList(),
                pages("'selector':{'n':{'$gte':990}},'sort':['n'],'limit':100"));
    }

    @Test
    void pagesByDescendingIdAreTheSameBackwards() throws Exception {
        String backwards = "'sort':[{'_id':'desc'}],'fields':['n'],";
        assertEquals(List.copyOf(NUMBERS.descendingKeySet()), pages(backwards + "'limit':700"));
        assertEquals(idsWhere(n -> n == 7).reversed(), pages(backwards + "'selector':{'n':7},'limit':2"));
        assertEquals(
                List.copyOf(NUMBERS.subMap("z5", true, "é2", false).descendingKeySet()),
                pages(backwards + "'selector':{'_id':{'$gte':'z5','$lt':'é2'}},'limit':300"));
    }

    @Test
    void theLayoutFindsTheLastFewRecordsAndCutsTheRest() {
        try (View view = depot.storage().store().view()) {
            String start = view.layout().idBefore(new Key("c", Key.LAST_ID), 20);
            int after = NUMBERS.tailMap(start, false).size();
            assertTrue(after > 0 && after < 40, "records after it: " + after);
            assertTrue(view.layout().cutsAfter(new Key("c", ""), 256 << 10, 100).size() > 5);
        }
    }

    @Test
    void anExportHasEveryRecordInOrder() throws Exception {
        List<String> ids = new ArrayList<>();
        for (String line : depot.get("/v1/export").expect(200).text().lines().toList()) {
            ids.add(TestServer.JSON.readTree(line).get("id").asText());
        }
        assertEquals(List.copyOf(NUMBERS.keySet()), ids.subList(1, ids.size() - 1));
        assertEquals(ids.size(), depot.get("/v1/digest").json().get("records").asInt());
    }

    private static void write(int count) throws Exception {
        var lines = new StringBuilder();
        for (int i = 0; i < count; i++) {
            String id = ID_STARTS.get(RANDOM.nextInt(ID_STARTS.size())) + RANDOM.nextInt(5_000);
            lines.append("{\"collection\":\"c\",\"id\":\"").append(id);
            if (RANDOM.nextInt(10) == 0) {
                NUMBERS.remove(id);
                lines.append("\",\"op\":\"delete\"}\n");
            } else {
                byte[] noise = new byte[RANDOM.nextInt(2_000) == 0 ? 30_000 : 100];
                RANDOM.nextBytes(noise);
                NUMBERS.put(id, RANDOM.nextInt(1_000));
                lines.append("\",\"op\":\"put\",\"body\":{\"n\":%d,\"noise\":\"%s\"}}\n"
                        .formatted(NUMBERS.get(id), HexFormat.of().formatHex(noise)));
            }
        }
        depot.call("POST", "/v1/batch", lines.toString()).expect(200);
    }

    private static List<String> idsWhere(IntPredicate test) {
        return NUMBERS.keySet().stream()
                .filter(id -> test.test(NUMBERS.get(id)))
                .toList();
    }

    private static List<String> pages(String members) throws Exception {
        List<String> ids = new ArrayList<>();
        String bookmark = "null";
        do {
            JsonNode page = ask(members + ",'bookmark':" + bookmark);
            page.get("records").forEach(record -> ids.add(record.get("id").asText()));
            bookmark = page.get("bookmark").toString();
        } while (!bookmark.equals("null"));
        return ids;
    }

    private static JsonNode ask(String members) throws Exception {
        String query = ("{'collection':'c'," + members + "}").replace('\'', '"');
        return depot.call("POST", "/v1/query", query).expect(200).json();
    }
}
