package tideline.server.api.auth;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static tideline.server.TestServer.eventually;

import java.net.URI;
import java.net.http.WebSocket;
import java.net.http.WebSocketHandshakeException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.server.Config.Security;
import tideline.server.StartupException;
import tideline.server.TestServer;
import tideline.server.http.ClientCapacity;
import tideline.sync.model.Role;

/** Event streams that are opened as WebSockets. */
class WebSocketsTest {
    private static final String CREW = "https://crew.example";
    private static final String TOKEN = "0123456789abcdef";
    private static final String LIVE = "/v1/query/live?q=%7B%22collection%22:%22defects%22,%22count%22:true%7D";

    @TempDir
    Path dir;

    @Test
    void aStreamNeedsATicketAndAnAllowedOriginAndEndsWithItsToken() throws Exception {
        Path tokens = Files.writeString(dir.resolve("tokens"), "read " + TOKEN);
        try (var depot = start(tokens)) {
            var issued = depot.call("POST", "/v1/tickets", "", "Authorization", "Bearer " + TOKEN);
            String feed = "/v1/changes?ticket=" + issued.json().get("ticket").asText();

            new Page(depot, "/v1/changes", CREW).await("refused: ", "\"status\":401");
            assertEquals(403, failedHandshake(depot, feed, "https://evil.example"));
            var page = new Page(depot, feed, CREW);
            page.await("event: ready");

            Files.writeString(tokens, "read another-" + TOKEN);
            page.ended.get(60, SECONDS);
        }
    }

    @Test
    void onlyStreamsAreUpgradedAndTheirClientMayOnlyPing() throws Exception {
        try (var depot = start(null)) {
            assertEquals(200, failedHandshake(depot, "/v1/status", CREW));
            assertEquals(403, failedHandshake(depot, LIVE, "https://evil.example"));
            var page = new Page(depot, LIVE, CREW);
            page.await("\"count\":0");

            page.socket.sendPing(UTF_8.encode("anybody?")).join();
            page.await("pong: anybody?");
            depot.put("/v1/records/defects/D1", "{}").expect(200);
            page.await("\"count\":1");

            page.socket.sendText("hello", true).join();
            page.ended.get(60, SECONDS);
        }
    }

    @Test
    void aFloodOfPingsEndsTheSocket() throws Exception {
        try (var depot = start(null)) {
            var page = new Page(depot, LIVE, CREW);
            assertThrows(CompletionException.class, () -> {
                for (int sent = 0; sent < 1_000_000; sent++) {
                    page.socket.sendPing(ByteBuffer.allocate(0)).join();
                }
            });
        }
    }

    @Test
    void webSocketsCountTowardsTheLimitUntilTheyAreClosed() throws Exception {
        try (var depot = start(null)) {
            List<Page> pages = new ArrayList<>();
            while (pages.size() < ClientCapacity.SUBSCRIBERS) {
                pages.add(new Page(depot, LIVE, CREW));
            }
            new Page(depot, LIVE, CREW).await("refused: ", "\"status\":503");

            pages.getFirst().socket.sendClose(WebSocket.NORMAL_CLOSURE, "").join();
            eventually("a free place", () -> depot.call("HEAD", LIVE, "").status() == 200);
            pages.forEach(page -> page.socket.abort());
        }
    }

    private static int failedHandshake(TestServer depot, String path, String origin) {
        var failure = assertThrows(CompletionException.class, () -> new Page(depot, path, origin));
        return assertInstanceOf(WebSocketHandshakeException.class, failure.getCause())
                .getResponse()
                .statusCode();
    }

    private TestServer start(@Nullable Path tokens) throws StartupException {
        var security = new Security(null, false, tokens, false, List.of(), List.of(CREW), false, null);
        return new TestServer(TestServer.config(dir, "depot-1", Role.DEPOT, security));
    }

    /** Keeps all that it hears as one text. */
    private static final class Page implements WebSocket.Listener {
        final CompletableFuture<?> ended = new CompletableFuture<>();
        final WebSocket socket;
        private volatile String heard = "";

        Page(TestServer replica, String path, String origin) {
            socket = TestServer.HTTP
                    .newWebSocketBuilder()
                    .header("Origin", origin)
                    .buildAsync(URI.create("ws://" + replica.httpAddress() + path), this)
                    .join();
        }

        void await(String... texts) throws Exception {
            for (String text : texts) {
                eventually(text, () -> heard.contains(text));
            }
        }

        @Override
        public CompletionStage<?> onBinary(WebSocket from, ByteBuffer bytes, boolean last) {
            return hear(from, UTF_8.decode(bytes).toString());
        }

        @Override
        public CompletionStage<?> onText(WebSocket from, CharSequence text, boolean last) {
            return hear(from, "refused: " + text);
        }

        @Override
        public CompletionStage<?> onPong(WebSocket from, ByteBuffer bytes) {
            return hear(from, "pong: " + UTF_8.decode(bytes));
        }

        @Override
        public CompletionStage<?> onClose(WebSocket from, int status, String reason) {
            ended.complete(null);
            return ended;
        }

        @Override
        public void onError(WebSocket from, Throwable failure) {
            ended.complete(null);
        }

        private synchronized CompletionStage<?> hear(WebSocket from, String text) {
            heard += text;
            from.request(1);
            return CompletableFuture.completedStage(text);
        }
    }
}
