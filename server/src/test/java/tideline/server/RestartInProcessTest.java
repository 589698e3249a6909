package tideline.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.server.Config.Security;
import tideline.server.api.json.KeysKeptHeader;
import tideline.sync.model.Role;

/** A change of scope starts the replica again, and holds its clients' requests meanwhile. */
class RestartInProcessTest {
    private static final long ROUNDING_MILLIS = 2;

    @AutoClose
    private final ServerSocket silentDepot = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());

    RestartInProcessTest() throws IOException {}

    @Test
    void aNewDisksKeysStillReachBackToBeforeTheRestart(@TempDir Path dir) throws Exception {
        Server train = Server.start(TestServer.config(
                dir, "train", Role.TRAIN, Security.LOOPBACK_ONLY, "127.0.0.1:" + silentDepot.getLocalPort()));
        long beforeMillis = keysKeptMillis(train);
        long stopNanos = System.nanoTime();

        try (Server restarted = train.restart(true)) {
            long leastMillis = beforeMillis
                    + Duration.ofNanos(System.nanoTime() - stopNanos).toMillis();
            long keptMillis = keysKeptMillis(restarted);
            assertTrue(keptMillis >= leastMillis - ROUNDING_MILLIS, keptMillis + " ms are less than " + leastMillis);
        }
    }

    private static long keysKeptMillis(Server server) throws Exception {
        HttpResponse<String> refusal = TestServer.HTTP.send(
                HttpRequest.newBuilder(URI.create("http://" + server.httpAddress() + "/v1/records/a/1"))
                        .header("Idempotency-Key", "new")
                        .PUT(BodyPublishers.ofString("{}"))
                        .build(),
                BodyHandlers.ofString());
        assertEquals(503, refusal.statusCode(), refusal.body());
        return refusal.headers().firstValueAsLong(KeysKeptHeader.NAME).orElseThrow();
    }
}
