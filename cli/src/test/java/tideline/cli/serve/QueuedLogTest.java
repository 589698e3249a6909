package tideline.cli.serve;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class QueuedLogTest {
    private static final int LINE_BYTES = 100;

    @Test
    void aFullPipeHoldsUpNeitherWritersNorAStopAndEveryLineIsWrittenOrCounted() throws IOException {
        Pipe pipe = Pipe.open();
        var queued = new QueuedLog(new PrintStream(Channels.newOutputStream(pipe.sink()), false, UTF_8));
        var log = new PrintStream(queued, false, UTF_8);
        int logged = 4 * QueuedLog.MAX_QUEUED_BYTES / LINE_BYTES;

        for (int i = 0; i < logged; i++) {
            log.println(i + " ".repeat(LINE_BYTES));
        }
        queued.drain();

        try (var collector = new BufferedReader(Channels.newReader(pipe.source(), UTF_8))) {
            int next = 0;
            int dropped = 0;
            while (next < logged) {
                String line = collector.readLine();
                if (line.startsWith("tideline: ")) {
                    int count = Integer.parseInt(line.split(" ", -1)[1]);
                    dropped += count;
                    next += count;
                } else {
                    assertEquals(next++ + " ".repeat(LINE_BYTES), line);
                }
            }
            assertEquals(logged, next);
            assertTrue(dropped > logged / 2, dropped + " lines were dropped");
        }
    }
}
