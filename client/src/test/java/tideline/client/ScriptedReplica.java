package tideline.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** Gives prepared answers in order, for the failures that a real replica will not make on request. */
final class ScriptedReplica implements AutoCloseable {
    record Request(String method, String target, Headers headers, String body) {
        @Nullable
        String lastEventId() {
            return headers.getFirst("Last-Event-ID");
        }
    }

    private enum End {
        WHOLE,
        CUT_SHORT,
        NEVER
    }

    private record Answer(int status, String body, End end, boolean isProxys, Map<String, String> headers) {
        Answer(int status, String body, End end, boolean isProxys) {
            this(status, body, end, isProxys, Map.of());
        }
    }

    final List<Request> requests = new CopyOnWriteArrayList<>();
    volatile String etagPrefix = "";
    final Map<String, String> extraHeaders = new ConcurrentHashMap<>();
    final Tideline client;

    private final Queue<Answer> answers = new ConcurrentLinkedQueue<>();
    private final HttpServer server;

    ScriptedReplica() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::serve);
        server.start();
        client = Tideline.connect(Endpoint.at("127.0.0.1:" + server.getAddress().getPort()));
    }

    void answers(int status, String body) {
        answers.add(new Answer(status, body, End.WHOLE, false));
    }

    void doubtsTheKey(String disk, long keysKeptMillis) {
        var headers = Map.of("Tideline-Disk-Id", disk, "Tideline-Keys-Kept-Millis", Long.toString(keysKeptMillis));
        answers.add(new Answer(503, "{}", End.WHOLE, false, headers));
    }

    void refuses(int status, long keysKeptMillis) {
        answers.add(new Answer(
                status, "{}", End.WHOLE, false, Map.of("Tideline-Keys-Kept-Millis", Long.toString(keysKeptMillis))));
    }

    void aProxyAnswers(int status) {
        answers.add(new Answer(status, "<html/>", End.WHOLE, true));
    }

    void diesAfterSending(String body) {
        answers.add(new Answer(200, body, End.CUT_SHORT, false));
    }

    void fallsSilentAfterSending(String body) {
        answers.add(new Answer(200, body, End.NEVER, false));
    }

    private void serve(HttpExchange exchange) throws IOException {
        requests.add(new Request(
                exchange.getRequestMethod(),
                exchange.getRequestURI().toString(),
                exchange.getRequestHeaders(),
                new String(exchange.getRequestBody().readAllBytes(), UTF_8)));
        Answer answer = answers.remove();
        exchange.getResponseHeaders().set("ETag", etagPrefix + "e" + requests.size());
        extraHeaders.forEach(exchange.getResponseHeaders()::set);
        answer.headers().forEach(exchange.getResponseHeaders()::set);
        if (!answer.isProxys()) {
            exchange.getResponseHeaders().set("Tideline-State", "current");
        }
        exchange.sendResponseHeaders(answer.status(), 0);
        exchange.getResponseBody().write(answer.body().getBytes(UTF_8));
        exchange.getResponseBody().flush();
        if (answer.end() == End.CUT_SHORT) {
            throw new IOException("dropping the connection before the last chunk");
        }
        if (answer.end() == End.WHOLE) {
            exchange.close();
        }
    }

    @Override
    public void close() {
        client.close();
        server.stop(0);
    }
}
