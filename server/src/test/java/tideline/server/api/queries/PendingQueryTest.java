package tideline.server.api.queries;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.channel.Channel;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.server.TestServer;
import tideline.server.api.call.ReadScheduler;
import tideline.server.http.BodyBudget;
import tideline.server.http.Handler;
import tideline.server.http.HttpService;
import tideline.server.http.Problem;
import tideline.server.http.Request;
import tideline.server.http.Response;
import tideline.server.http.Spaces;
import tideline.server.net.SocketThreads;

/** Answers one request by preparing a query, and notes what that took. */
class PendingQueryTest implements Handler {
    private final SocketThreads sockets = SocketThreads.forClients();
    private ReadScheduler scheduler;
    private volatile String text;
    private volatile List<Boolean> requestAndPlanAreVirtual;
    private volatile long heapBytes;

    @TempDir
    Path folder;

    @AfterEach
    void stop() {
        sockets.close();
    }

    @Test
    void aLongQueryIsPlannedAwayFromTheCarrierThreadsThatWritesShare() throws IOException {
        prepare("\"selector\":{\"a\":{\"$in\":[" + "1,".repeat(12_000) + "2]}}");
        assertEquals(List.of(true, false), requestAndPlanAreVirtual);
    }

    @Test
    void aShortQueryWithAPatternIsPlannedAwayFromTheCarrierThreadsAndChargedForItsTables() throws IOException {
        prepare("\"count\":true,\"selector\":{\"a\":{\"$r\\u0065gex\":\"" + "\\\\pL".repeat(100) + "\"}}");
        assertEquals(List.of(true, false), requestAndPlanAreVirtual);
        assertTrue(heapBytes > 100 * 5_000, heapBytes + " bytes");
    }

    @Test
    void aShortQueryIsChargedForEverySortKeyThatItMayKeep() throws IOException {
        prepare("\"limit\":10000,\"sort\":[\"a\",\"b\",\"c\",\"d\",\"e\",\"f\",\"g\",\"h\"]");
        assertTrue(heapBytes > 10_000 * 8 * 256, heapBytes + " bytes");
    }

    @Override
    public Response handle(Request request) {
        return Response.of(200, "text/plain", (OutputStream _) -> {
            var query = new PendingQuery(text.getBytes(UTF_8), request, scheduler);
            heapBytes = query.heapBytes();
            requestAndPlanAreVirtual = List.of(
                    Thread.currentThread().isVirtual(),
                    query.inspect(_ -> Thread.currentThread().isVirtual()));
        });
    }

    @Override
    public Response explain(Problem problem) {
        throw new AssertionError(problem);
    }

    private void prepare(String members) throws IOException {
        text = "{\"collection\":\"c\"," + members + "}";
        var spools = Spaces.of(folder, 1 << 20, 0);
        scheduler = new ReadScheduler(() -> null, () -> null, () -> false, spools);
        Channel port = sockets.bind(TestServer.ANY_PORT, new HttpService(this, 1, new BodyBudget(spools, 1))::serve);
        port.config().setAutoRead(true);
        try (var client = new Socket()) {
            client.connect((InetSocketAddress) port.localAddress());
            client.getOutputStream().write("GET / HTTP/1.0\r\n\r\n".getBytes(UTF_8));
            client.getInputStream().readAllBytes();
        }
    }
}
