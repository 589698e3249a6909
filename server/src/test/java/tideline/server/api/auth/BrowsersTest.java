package tideline.server.api.auth;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.server.Config.Security;
import tideline.server.StartupException;
import tideline.server.TestServer;
import tideline.server.TestServer.Answer;
import tideline.sync.model.Role;

/** What a page from another site, and a client generated from the OpenAPI file, need of the API. */
class BrowsersTest {
    private static final String CREW = "https://crew.example";
    private static final String STRANGER = "https://crew.example.evil.example";
    private static final String RECORD = "/v1/records/defects/D1";
    private static final String TOKEN = "0123456789abcdef";
    private static final String ALLOW = "Access-Control-Allow-Origin";

    @TempDir
    Path dir;

    @Test
    void anAllowedOriginMayWriteAndReadRefusalsAndNoOtherMay() throws Exception {
        try (var depot = start(null, "HTTPS://Crew.Example:443/")) {
            Answer permission = preflight(depot, CREW).expect(200);
            assertEquals(CREW, permission.header(ALLOW));
            assertEquals("if-match", permission.header("Access-Control-Allow-Headers"));
            assertEquals(
                    CREW,
                    depot.call("GET", RECORD, "", "Origin", CREW).expect(404).header(ALLOW));
            assertEquals(
                    CREW,
                    depot.call("PUT", RECORD, "{", "Origin", CREW).expect(400).header(ALLOW));
            depot.call("PUT", RECORD, "{}", "Origin", CREW).expect(200);

            assertNull(preflight(depot, STRANGER).expect(403).header(ALLOW));
            assertNull(depot.call("POST", "/v1/batch", "", "Origin", STRANGER)
                    .expect(403)
                    .header(ALLOW));
        }
    }

    @Test
    void anOriginThatIsMistypedOrLetsEverybodyInStopsTheStart() {
        for (String origin : List.of("crew.example", CREW + "/app", "null", "*")) {
            assertThrows(StartupException.class, () -> start(null, origin).close(), origin);
        }
    }

    @Test
    void aTicketOpensTheFeedAndNothingElseAndGoesWithItsToken() throws Exception {
        Path tokens = Files.writeString(dir.resolve("tokens"), "read " + TOKEN);
        try (var depot = start(tokens, "*")) {
            preflight(depot, CREW).expect(200);
            assertEquals(
                    CREW,
                    depot.call("POST", "/v1/tickets", "", "Origin", CREW)
                            .expect(401)
                            .header(ALLOW));
            String query = "?ticket="
                    + depot.call("POST", "/v1/tickets", "", "Authorization", "Bearer " + TOKEN)
                            .json()
                            .get("ticket")
                            .asText();

            depot.call("HEAD", "/v1/changes" + query, "").expect(200);
            depot.call("HEAD", "/v1/changes?ticket=" + TOKEN, "").expect(401);
            depot.get(RECORD + query).expect(401);
            depot.call("POST", "/v1/tickets" + query, "").expect(401);

            Files.writeString(tokens, "read another-" + TOKEN);
            TestServer.eventually(
                    "a refusal",
                    () -> depot.call("HEAD", "/v1/changes" + query, "").status() == 401);
        }
    }

    @Test
    void aTicketExpiresAndCannotBeRedated() {
        var nanos = new AtomicLong(-5);
        var tickets = new Tickets(nanos::get);
        String ticket = tickets.issue(null);

        nanos.addAndGet(Tickets.LIFETIME.toNanos());
        assertTrue(tickets.isValid(ticket));
        nanos.incrementAndGet();
        assertFalse(tickets.isValid(ticket));
        assertFalse(tickets.isValid(tickets.issue(null).substring(0, 16) + ticket.substring(16)));
        assertFalse(tickets.isValid("x"));
    }

    @Test
    void aBatchMayBeAnArrayAndResolvesMayBeRepeated() throws Exception {
        String edit = "{\"op\":\"put\",\"collection\":\"defects\",\"id\":\"D1\",\"body\":{\"at\":[\n1]}}";
        try (var depot = start(null, CREW)) {
            String refusal = depot.call("POST", "/v1/batch", "[" + edit + ",{}]")
                    .expect(400)
                    .text();
            assertTrue(refusal.contains("element 2"), refusal);
            depot.call("POST", "/v1/batch", "[" + edit + "]" + edit).expect(400);
            depot.get(RECORD).expect(404);

            var tags = depot.call("POST", "/v1/batch", "[\n" + edit + ",\n" + edit + "\n]\n")
                    .expect(200)
                    .json()
                    .get("tags");
            assertEquals(tags.get(1).asText(), depot.get(RECORD).tag());

            String first = RECORD + "?resolves=" + tags.get(0).asText();
            depot.put(first + "&resolves=" + tags.get(1).asText(), "{}").expect(200);
            depot.put(first + "&resolves=nonsense", "{}").expect(400);
        }
    }

    private static Answer preflight(TestServer depot, String origin) throws Exception {
        String[] headers = {
            "Origin", origin, "Access-Control-Request-Method", "PUT", "Access-Control-Request-Headers", "if-match"
        };
        return depot.call("OPTIONS", RECORD, "", headers);
    }

    private TestServer start(@Nullable Path tokens, String origin) throws StartupException {
        var security = new Security(null, false, tokens, false, List.of(), List.of(origin), false, null);
        return new TestServer(TestServer.config(dir, "depot-1", Role.DEPOT, security));
    }
}
