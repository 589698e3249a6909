package tideline.server;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.server.Config.Security;
import tideline.sync.model.Role;

/** A file stands in for the device. It is filled field by field, in the order of the kernel's {@code struct vmclock_abi}. */
class VmClockTest {
    private static final String PATH = "/v1/records/c/1";
    private static final String WHEN_CURRENT = "/v1/status?wait_for=current&timeout=60s";

    @TempDir
    private Path dir;

    @Test
    void aNewGenerationOpensAClockAndARollCall() throws Exception {
        publish(true, 0, 0);
        TestServer depot = TestServer.depot(dir, "depot-1");
        try (var train = trainOf(depot)) {
            String before;
            try (depot) {
                train.get(WHEN_CURRENT).expect(200);
                before = clockOfAWrite(train);
            }

            publish(true, 0, 1);

            assertEquals("restoring", train.get(PATH).expect(503).header("Tideline-State"));
            train.call("PUT", PATH, "{}", "Idempotency-Key", "k").expect(503);
            assertNotEquals(before, clockOfAWrite(train));
        }
    }

    @Test
    void aDisruptionAloneOpensOnlyAClock() throws Exception {
        publish(false, 0, 0);
        try (var depot = TestServer.depot(dir, "depot-1");
                var train = trainOf(depot)) {
            train.get(WHEN_CURRENT).expect(200);
            String before = clockOfAWrite(train);

            // Without its flag, the generation's place may hold anything.
            publish(false, 1, 99);

            train.get(PATH).expect(200);
            assertNotEquals(before, clockOfAWrite(train));
        }
    }

    @Test
    void anythingElseIsRefusedAtTheStart() throws Exception {
        for (Path file : List.of(
                dir.resolve("absent"),
                Files.createFile(dir.resolve("empty")),
                Files.write(dir.resolve("zeros"), new byte[4096]))) {
            String message = String.valueOf(assertThrows(StartupException.class, () -> VmClock.open(file))
                    .getMessage());
            assertTrue(message.contains("--vmclock " + file), message);
        }
    }

    private TestServer trainOf(TestServer depot) throws StartupException {
        return new TestServer(
                TestServer.config(dir, "train-1", Role.TRAIN, Security.LOOPBACK_ONLY, depot.listenAddress())
                        .withVmclock(dir.resolve("vmclock")));
    }

    private static String clockOfAWrite(TestServer replica) throws Exception {
        return replica.put(PATH, "{}").expect(200).tag().split(":", -1)[1];
    }

    private void publish(boolean hasGeneration, long disruptions, long generation) throws IOException {
        ByteBuffer page = ByteBuffer.allocate(4096).order(ByteOrder.LITTLE_ENDIAN);
        page.put(new byte[] {'V', 'C', 'L', 'K'}).putInt(page.capacity()).putShort((short) 1);
        // No counter, UTC, and the sequence lock.
        page.put((byte) 0xff).put((byte) 0).putInt(0);
        page.putLong(disruptions).putLong(hasGeneration ? 1 << 8 : 0);
        // Eight bytes of status, four words about the counter, and four about the time.
        page.put(new byte[8 + 4 * Long.BYTES + 4 * Long.BYTES]).putLong(generation);
        Files.write(dir.resolve("vmclock"), page.array(), CREATE, WRITE);
    }
}
