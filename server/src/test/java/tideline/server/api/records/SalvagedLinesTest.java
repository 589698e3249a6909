package tideline.server.api.records;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.base.disk.FileTrees;
import tideline.clock.Lineage;
import tideline.server.Config.Security;
import tideline.server.TestServer;
import tideline.sync.model.Role;

class SalvagedLinesTest {
    private static final String RECORD = "/v1/records/c/1";
    private static final String STRANDED = "train:00000000000000aa:7";

    @TempDir
    Path dir;

    @BeforeEach
    void letTheDepotImport() throws Exception {
        try (var depot = TestServer.depot(dir, "depot")) {
            depot.get("/v1/status?wait_for=current&timeout=60s").expect(200);
        }
        TestServer.giveUpUnknownWrites(dir, "depot");
    }

    @Test
    void onlyAnAdminMayChooseStamps() throws Exception {
        Path tokens = Files.writeString(dir.resolve("tokens"), "write wwwwwwwwwwwwwwww\nadmin aaaaaaaaaaaaaaaa\n");
        var security = new Security(null, false, tokens, false);
        try (var depot = new TestServer(TestServer.config(dir, "depot", Role.DEPOT, security))) {
            String line = line(STRANDED, "");
            depot.call("POST", "/v1/batch", line, "Authorization", "Bearer wwwwwwwwwwwwwwww")
                    .expect(403);
            depot.call("POST", "/v1/batch", line, "Authorization", "Bearer aaaaaaaaaaaaaaaa")
                    .expect(200);
        }
    }

    @Test
    void aLineThatCouldNotDoWhatItsOriginalDidSavesNothing() throws Exception {
        String line = line(STRANDED, "");
        try (var depot = TestServer.depot(dir, "depot")) {
            for (String batch : List.of(
                    line + line,
                    line + "{\"op\":\"delete\",\"collection\":\"c\",\"id\":\"2\"}",
                    line.replace("patch", "put"),
                    line.replace("salvaged-", ""),
                    line.replaceFirst(",\"salvaged\":.*", "}"),
                    line.replace("\"a\":1", "\"a\":null"),
                    line.replace("\"5\"", "\"-5\""),
                    line.replace("\"body\"", "\"if_none_match\":\"*\",\"body\""),
                    line(STRANDED, ",\"only_removes\":true"),
                    line(STRANDED, ",\"replace\":[]"),
                    line(STRANDED, ",\"replaces\":[{\"tag\":\"" + STRANDED + "\",\"fields\":[]}]"))) {
                depot.call("POST", "/v1/batch", batch).expect(400);
            }
            depot.call("POST", "/v1/batch", line(STRANDED, ",\"after\":[\"train:00000000000000aa:1\"]"))
                    .expect(409);
            depot.get(RECORD).expect(404);
        }
    }

    @Test
    void oneWhoseOriginalHasArrivedIsNotCopied() throws Exception {
        try (var depot = TestServer.depot(dir, "depot")) {
            String original = depot.put(RECORD, "{\"a\":1}").tag();
            depot.call("DELETE", RECORD, "").expect(200);

            var answer = depot.call("POST", "/v1/batch", line(original, ""), "Idempotency-Key", "k");

            assertTrue(answer.expect(200).json().get("tags").isEmpty());
            depot.get(RECORD).expect(404);
        }
    }

    @Test
    void noLineRemovesAWriteThatHasYetToArriveOrGivesAStampThatPeersRefuse() throws Exception {
        try (var depot = TestServer.depot(dir, "depot");
                var train = TestServer.train(dir, "train", depot.listenAddress())) {
            String first =
                    train.put("/v1/records/c/0?wait_for=peer&timeout=60s", "{}").tag();
            String line = line(STRANDED, ",\"replaces\":[{\"tag\":\"" + first + "00\"}]");
            depot.call("POST", "/v1/batch", line.replace("\"5\"", "\"" + (Long.MAX_VALUE - 1) + "\""))
                    .expect(200);
            TestServer.eventually("the train has it", () -> train.get(RECORD).status() == 200);

            String second = train.call("PATCH", RECORD, "{\"b\":2}").tag();

            assertEquals(first.replaceFirst("1$", "2"), second);
            assertEquals(
                    "{\"a\":1,\"b\":2}", train.get(RECORD).json().get("body").toString());
        }
    }

    /** Or a crash between the two would leave copies that never remove their originals. */
    @Test
    void noCopyIsSavedBeforeWhatItOwes() throws Exception {
        try (var depot = TestServer.depot(dir, "depot")) {
            Path owed = Files.writeString(dir.resolve("depot/owed"), "in the way");
            depot.call("POST", "/v1/batch", line(STRANDED, "")).expect(503);
            depot.get(RECORD).expect(404);

            Files.delete(owed);

            depot.call("POST", "/v1/batch", line(STRANDED, "")).expect(200);
            depot.call("POST", "/v1/batch", line(STRANDED + "0", "")).expect(200);
            assertEquals(2, FileTrees.children(owed).size());
        }
    }

    /** Or a write that was made between the original's arrival and its removal would replace it, and leave the copy. */
    @Test
    void aCopyOutranksItsOriginal() throws Exception {
        long clock = Long.MAX_VALUE - (1L << 42);
        try (var depot = TestServer.depot(dir, "depot")) {
            var answer = depot.call("POST", "/v1/batch", line("train:%016x:7".formatted(clock), ""));
            assertTrue(Lineage.parse(answer.expect(200).json().at("/tags/0").asText())
                            .clock()
                    > clock);
        }
    }

    private static String line(String tag, String more) {
        return """
                {"op":"salvaged-patch","collection":"c","id":"1","body":{"a":1},"salvaged":{"tag":"%s","stamp":"5"%s}}
                """.formatted(tag, more);
    }
}
