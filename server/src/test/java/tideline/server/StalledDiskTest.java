package tideline.server;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StalledDiskTest {
    @TempDir
    Path dir;

    @Test
    void healthFailsWhileNoWriteCanBeSaved() throws Exception {
        try (var depot = TestServer.depot(dir, "depot-1");
                var client = Executors.newSingleThreadExecutor()) {
            // The first commit with a key reads this file, and a pipe does not open until somebody would write to it.
            Path pipe = dir.resolve("depot-1/log/receipts-older");
            assertEquals(
                    0, new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor());
            var write = client.submit(() -> depot.call("PUT", "/v1/records/c/1", "{}", "Idempotency-Key", "k"));
            try {
                Thread.sleep(Duration.ofSeconds(5));
                depot.get("/health").expect(200);
                Thread.sleep(Duration.ofSeconds(30));
                TestServer.eventually(
                        "it is unhealthy", () -> depot.get("/health").status() == 503);
            } finally {
                FileChannel.open(Files.move(pipe, dir.resolve("pipe")), READ, WRITE)
                        .close();
            }
            write.get().expect(200);
            depot.get("/health").expect(200);
        }
    }
}
