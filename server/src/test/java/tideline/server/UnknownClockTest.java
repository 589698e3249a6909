package tideline.server;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.clock.Clock;
import tideline.sync.fork.TickSpan;

/** A copy of a counter's total keeps the name of its source, although every disk that knew that clock may be lost. */
class UnknownClockTest {
    @Test
    void theLogHasNoWriteOfAClockThatNobodyKnows(@TempDir Path dir) throws Exception {
        try (var depot = TestServer.depot(dir, "depot-1")) {
            depot.put("/v1/records/stock/M12", "{}").expect(200);

            var lost = new TickSpan(Clock.idFor("train-1", 1L << 40), 1, 5);

            assertEquals(List.of(), lost.readFirst(depot.storage(), 10, 1 << 20));
        }
    }
}
