package tideline.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import tideline.client.TidelineException.NoAnswer;

/** Writes with an idempotency key, at a replica whose disk may lack keys. */
class KeyedWriteTest {
    private static final long AN_HOUR = Duration.ofHours(1).toMillis();
    private static final String SAVED = "{\"tags\":[\"a:1:1\"]}";
    private static final String UPLOADED = """
            {"tag":"a:1:1","file":{"$file":"sha256:00","bytes":0,"type":"a/b","root":"00"}}""";

    private final ScriptedReplica replica = new ScriptedReplica();
    private final String key = UUID.randomUUID().toString();

    KeyedWriteTest() throws IOException {}

    @AfterEach
    void close() {
        replica.close();
    }

    @Test
    void aNewKeyIsSentAgainWithTheDisksIdEvenIfTheFirstAnswerWasSlow() {
        replica.doubtsTheKey("new", 0);
        replica.doubtsTheKey("new", AN_HOUR);
        replica.answers(200, SAVED);

        assertEquals(new Tag("a:1:1"), write(replica.client));
        assertEquals(List.of("none", "none", "new"), namedDisks());
    }

    @Test
    void aKeyThatIsOlderThanTheDiskIsNotEvenIfAnotherClientSentIt() throws Exception {
        try (var oldDisk = new ScriptedReplica()) {
            oldDisk.aProxyAnswers(502);
            assertThrows(NoAnswer.class, () -> write(oldDisk.client));
        }
        Thread.sleep(20);
        replica.doubtsTheKey("new", 10);

        assertThrows(NoAnswer.class, () -> write(replica.client));
        assertEquals(List.of("unknown"), namedDisks());
    }

    @Test
    void norIsOneThatAnotherProcessMayHaveSent() {
        replica.doubtsTheKey("new", AN_HOUR);
        Tideline keyed = replica.client.withIdempotencyKey(key, Instant.now().minusMillis(2 * AN_HOUR));

        assertThrows(NoAnswer.class, () -> keyed.write(Edit.delete("c", "1")));
        assertEquals(List.of("unknown"), namedDisks());
    }

    @Test
    void aRetryNamesTheDiskThatItsKeyWasNewTo() {
        replica.doubtsTheKey("new", AN_HOUR);
        replica.aProxyAnswers(502);
        replica.answers(200, SAVED);

        assertThrows(NoAnswer.class, () -> write(replica.client));
        write(replica.client);
        assertEquals(List.of("none", "new", "new"), namedDisks());
    }

    @Test
    void laterKeysNameThatDiskAtOnce() {
        replica.doubtsTheKey("new", AN_HOUR);
        replica.answers(200, SAVED);
        replica.answers(200, SAVED);

        write(replica.client);
        replica.client.withIdempotencyKey(key + "-next").write(Edit.delete("c", "2"));
        assertEquals(List.of("none", "new", "new"), namedDisks());
    }

    @Test
    void aKeyThatFoundNoConnectionIsStillNew() {
        try (var nobody = Tideline.connect(Endpoint.at("127.0.0.1:1"))) {
            assertThrows(NoAnswer.class, () -> write(nobody));
        }
        replica.answers(200, SAVED);

        write(replica.client);
        assertEquals(List.of("none"), namedDisks());
    }

    @Test
    void aRetryIsRefusedOnlyIfTheReplicasKeysReachBackToItsFirstAttempt() {
        Tideline keyed = replica.client.withIdempotencyKey(key, Instant.now().minusMillis(2 * AN_HOUR));
        replica.refuses(412, AN_HOUR);
        replica.refuses(412, 3 * AN_HOUR);

        assertThrows(NoAnswer.class, () -> keyed.write(Edit.delete("c", "1")));
        assertThrows(TidelineException.Refused.class, () -> keyed.write(Edit.delete("c", "1")));
    }

    @Test
    void anUploadWhoseStreamIsSpentIsNotSentAgainAsAnEmptyFile() {
        var stream = new ByteArrayInputStream(new byte[100_000]);
        replica.doubtsTheKey("new", AN_HOUR);
        replica.answers(200, UPLOADED);

        assertThrows(UncheckedIOException.class, () -> upload(Upload.of(() -> stream, -1, "a/b")));
        assertEquals(1, replica.requests.size());
    }

    @Test
    void anUploadWhoseSourceRepeatsItselfIsSentAgain() {
        replica.doubtsTheKey("new", AN_HOUR);
        replica.answers(200, UPLOADED);

        upload(Upload.of(() -> new ByteArrayInputStream(new byte[100_000]), -1, "a/b"));
        assertEquals(100_000, replica.requests.getLast().body().length());
    }

    @Test
    void whatIsNoRegularFileIsReadOnlyOnce() throws IOException {
        Upload device = Upload.of(Path.of("/dev/null"), "a/b");
        replica.aProxyAnswers(502);
        replica.answers(200, UPLOADED);

        assertThrows(NoAnswer.class, () -> upload(device));
        assertThrows(UncheckedIOException.class, () -> upload(device));
    }

    private void upload(Upload file) {
        replica.client
                .withIdempotencyKey(key)
                .records("c", Json.class)
                .file("1", "photo")
                .put(file);
    }

    private Tag write(Tideline client) {
        return client.withIdempotencyKey(key).write(Edit.delete("c", "1"));
    }

    private List<String> namedDisks() {
        return replica.requests.stream()
                .map(request -> Objects.toString(request.headers().getFirst("Tideline-Disk-Id"), "none"))
                .toList();
    }
}
