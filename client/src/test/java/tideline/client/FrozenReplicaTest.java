package tideline.client;

import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tideline.client.TidelineException.NoAnswer;

/** The kernel accepts a frozen replica's connections, and fills their buffers. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FrozenReplicaTest {
    @Test
    void aBodyThatOutgrowsTheBuffersIsGivenUp() throws IOException {
        requireTimeOut("http", "x".repeat(16 << 20));
    }

    @Test
    void soIsAHandshake() throws IOException {
        requireTimeOut("https", "");
    }

    private static void requireTimeOut(String scheme, String body) throws IOException {
        try (var frozen = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                var http = new Http(
                        Endpoint.at(scheme + "://127.0.0.1:" + frozen.getLocalPort()), Duration.ofMillis(200))) {
            NoAnswer failure = assertThrows(NoAnswer.class, () -> http.post(Target.of("batch"), Wait.NONE, body, null));
            assertInstanceOf(InterruptedIOException.class, failure.getCause());
        }
    }
}
