package tideline.server.api.queries;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class KeptAliveStreamTest {
    @Test
    void emptyLinesComeBetweenEventsAndNeverWithinOne() throws Exception {
        var flushes = new Semaphore(0);
        var client = new ByteArrayOutputStream() {
            @Override
            public void flush() {
                flushes.release();
            }
        };
        try (var out = KeptAliveStream.over(client, Duration.ofMillis(5))) {
            flushes.acquire();
            out.write("data: {".getBytes(UTF_8));
            flushes.drainPermits();
            flushes.acquire();
            out.write("}\n\n".getBytes(UTF_8));
            out.flush();
            flushes.drainPermits();
            flushes.acquire();
        }

        String sent = client.toString(UTF_8);
        assertTrue(sent.matches("\n+data: \\{}\n\n\n+"), sent);
    }
}
