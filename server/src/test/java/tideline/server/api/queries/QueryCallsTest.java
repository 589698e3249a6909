package tideline.server.api.queries;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.Socket;
import java.net.URLEncoder;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tideline.server.TestServer;

/** JSON is written here with single quotes. */
@Timeout(120)
class QueryCallsTest {
    private static TestServer depot;

    @BeforeAll
    static void start(@TempDir Path dir) throws Exception {
        depot = TestServer.depot(dir, "depot-1");
        put("defects", "a", "{'line':12,'severity':4,'site':{'km':1.50,'side':'up'},'tags':['rail','weld']}");
        put("defects", "b", "{'line':12.0,'severity':'4','tags':[],'parts':[{'n':1},{'n':7,'x':0}]}");
        put("defects", "c", "{'line':3,'severity':5,'site':null,'_id':'a'}");
        put("defects", "d", "{'line':12,'severity':5e0}");
    }

    @AfterAll
    static void stop() {
        depot.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'selector':{'line':12}                                        | abd
            'selector':{'severity':{'$gte':4}}                            | acd
            'selector':{'severity':{'$gt':4,'$lt':6},'line':{'$ne':3}}    | d
            'selector':{'site.km':{'$lte':1.5}}                           | a
            'selector':{'site':{'side':'up','km':1.5}}                    | a
            'selector':{'site':null}                                      | bcd
            'selector':{'site':{'$exists':false}}                         | bd
            'selector':{'site.side':{'$nin':['up']}}                      | bcd
            'selector':{'tags':'weld'}                                    | a
            'selector':{'tags.0':{'$in':['weld','rail']}}                 | a
            'selector':{'parts.n':{'$gt':5}}                              | b
            'selector':{'$or':[{'line':3},{'$and':[{'severity':'4'}]}]}   | bc
            'sort':[{'severity':'desc'}]                                  | bcda
            'sort':[{'site':'asc'},{'severity':'desc'}]                   | bdca
            'selector':{'_id':{'$gte':'b','$lt':'d'}}                     | bc
            'selector':{'_id':{'$in':['d','a','x',7]},'line':12}          | ad
            'selector':{'_id':{'$ne':'a'}},'sort':[{'_id':'desc'}]        | dcb
            'selector':{'\\\\_id':'a'}                                     | c
            'sort':[{'line':'desc'},{'_id':'desc'}]                       | dbac
            'sort':[{'line':'desc'}]                                      | abdc
            """)
    void selectsAndSortsAsDocumented(String query, String ids) throws Exception {
        assertEquals(ids, String.join("", pages("{'collection':'defects','limit':1," + query)));
        JsonNode count = ask("{'collection':'defects','count':true," + query + "}");
        assertEquals(ids.length(), count.get("count").asInt());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'selector':{'$or':[{},{'a':{'$gtee':1}}]}  | At selector.$or[1].a.$gtee:
            'selector':{'a':{'$in':3}}                 | At selector.a.$in:
            'selector':{'a':{'$gt':1,'b':2}}           | At selector.a.b:
            'selector':{'$not':{}}                     | At selector.$not:
            'selector':{'$and':[]}                     | At selector.$and:
            'selector':{'a':1,'a':2}                   | At selector.a:
            'sort':[{'a':'up'}]                        | At sort[0].a:
            'limit':0                                  | At limit:
            'bookmark':'AQ'                            | At bookmark:
            'skip':3                                   | At skip:
            'selector':{                               | At the query, column
            """)
    void aBadQueryIsToldWhere(String query, String place) throws Exception {
        String text = ("{'collection':'defects'," + query + "}").replace('\'', '"');
        String detail = depot.call("POST", "/v1/query", text)
                .expect(400)
                .json()
                .get("detail")
                .asText();
        assertTrue(detail.startsWith(place), detail);
    }

    @Test
    void fieldsPicksPartsOfABodyAsTheyWereWritten() throws Exception {
        String query = "{'collection':'defects','fields':['line.x','site.km','parts.n','tags'],'limit':2}";
        String answer =
                depot.call("POST", "/v1/query", query.replace('\'', '"')).text().replace('"', '\'');
        assertTrue(answer.contains("'body':{'site':{'km':1.50},'tags':['rail','weld']}"), answer);
        assertTrue(answer.contains("'body':{'parts':[{'n':1},{'n':7}],'tags':[]}"), answer);
    }

    @Test
    void valuesOfAnySizeAndDepthSortExactlyInBoundedMemory() throws Exception {
        List<String> expected = new ArrayList<>(List.of("deep"));
        put("long", "deep", "{'v':" + "[".repeat(200_000) + "]".repeat(200_000) + "}");
        for (int i = 10; i < 22; i++) {
            put("long", "r" + i, "{'v':'" + "x".repeat(1_000_000) + i + "'}");
            expected.add(1, "r" + i);
        }
        assertEquals(expected, pages("{'collection':'long','fields':[],'limit':11,'sort':[{'v':'desc'}]"));
    }

    @Test
    void aLiveQueryIsSentAgainOnlyWhenItsAnswerChanges() throws Exception {
        String query = URLEncoder.encode("{\"collection\":\"live\",\"selector\":{\"open\":true}}", UTF_8);
        var request = HttpRequest.newBuilder(depot.uri("/v1/query/live?q=" + query));
        try (Stream<String> lines =
                TestServer.HTTP.send(request.build(), BodyHandlers.ofLines()).body()) {
            Iterator<String> results =
                    lines.filter(line -> line.startsWith("data: ")).iterator();
            assertTrue(results.next().contains("\"records\":[]"));
            put("live", "closed", "{'open':false}");
            Thread.sleep(150);
            put("live", "new", "{'open':true}");
            assertTrue(results.next().contains("\"new\""));
            depot.call("DELETE", "/v1/records/live/new", "").expect(200);
            assertFalse(results.next().contains("\"new\""));
        }
    }

    @Test
    void aLiveQueryIsKeptAliveWhileItRuns() throws Exception {
        for (int i = 0; i < 20; i++) {
            put("essays", "E" + i, "{'text':'" + "a".repeat(1_000_000) + "'}");
        }
        String slow = "{'collection':'essays','selector':{'text':{'$regex':'(?:.*){990}b'}}}".replace('\'', '"');
        var request = HttpRequest.newBuilder(depot.uri("/v1/query/live?q=" + URLEncoder.encode(slow, UTF_8)));

        var answer = TestServer.HTTP.send(request.build(), BodyHandlers.ofInputStream());

        try (var body = answer.body()) {
            assertEquals(List.of("10000"), answer.headers().allValues("Tideline-Keep-Alive-Millis"));
            assertEquals('\n', body.read());
        }
    }

    @Test
    void slowPatternsHoldUpNoOtherLongRead() throws Exception {
        put("reports", "long", "{'text':'" + "a".repeat(1_000_000) + "'}");
        String slow = "{\"text\":{\"$regex\":\"(?:.*){990}b\"}}";
        String query = "{\"collection\":\"reports\",\"selector\":" + slow + "}";
        String request = "POST /v1/query HTTP/1.1\r\nContent-Length: " + query.length() + "\r\n\r\n" + query;
        List<Socket> clients = new ArrayList<>();
        try {
            // There are never more turns than this.
            for (int i = 0; i < Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2); i++) {
                clients.add(new Socket(
                        depot.httpAddress().host(), depot.httpAddress().port()));
                clients.getLast().getOutputStream().write(request.getBytes(UTF_8));
            }
            for (int i = 0; i < 8; i++) {
                Thread.sleep(500);
                depot.get("/v1/digest").expect(200);
            }

            for (Socket client : clients) {
                assertEquals(0, client.getInputStream().available(), "a digest waited for a slow query to end");
            }
        } finally {
            for (Socket client : clients) {
                client.setSoLinger(true, 0);
                client.close();
            }
        }
    }

    @Test
    void anIndexIsListedUsedAndDropped() throws Exception {
        put("indexed", "a", "{'line':1}");
        depot.put("/v1/indexes/indexed/by-line", "{\"fields\":[]}").expect(400);
        depot.put("/v1/indexes/indexed/by-line", "{\"fields\":[\"line\"]}").expect(200);
        TestServer.eventually(
                "it is built",
                () -> depot.get("/v1/indexes").text().contains("\"state\":\"ready\",\"records_read\":1"));
        String query = "{'collection':'indexed','selector':{'line':1}}";
        assertEquals("by-line", ask(query).get("index").asText());

        depot.call("DELETE", "/v1/indexes/indexed/by-line", "").expect(200);
        assertTrue(ask(query).get("index").isNull());
        assertTrue(depot.get("/v1/indexes").json().get("indexes").isEmpty());
    }

    /** @param query without its closing brace */
    private static List<String> pages(String query) throws Exception {
        List<String> ids = new ArrayList<>();
        String bookmark = "null";
        do {
            JsonNode page = ask(query + ",'bookmark':" + bookmark + "}");
            bookmark = page.get("bookmark").toString();
            assertFalse(page.get("records").isEmpty(), "a bookmark led to an empty page");
            page.get("records").forEach(record -> ids.add(record.get("id").asText()));
        } while (!bookmark.equals("null"));
        return ids;
    }

    private static JsonNode ask(String query) throws Exception {
        return depot.call("POST", "/v1/query", query.replace('\'', '"'))
                .expect(200)
                .json();
    }

    private static void put(String collection, String id, String body) throws Exception {
        depot.put("/v1/records/" + collection + "/" + id, body.replace('\'', '"'))
                .expect(200);
    }
}
