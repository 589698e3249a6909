package tideline.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static tideline.server.TestServer.eventually;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.base.bytes.ByteWriter;
import tideline.base.disk.ChecksummedFile;
import tideline.clock.Lineage;
import tideline.clock.Tag;

/** Release 0.3.0 imported copies at a depot, and noted their originals, which an absent train has. */
class OldCopyNotesTest {
    @TempDir
    Path dir;

    private Path owed;
    private Tag copy;
    private String value;
    private String claim;

    @BeforeEach
    void saveOriginalsAndACopy() throws Exception {
        try (var train = TestServer.train(dir, "train", "127.0.0.1:1");
                var depot = TestServer.depot(dir, "depot")) {
            value = train.put("/v1/records/c/value", "{\"a\":1}").tag();
            claim = train.put("/v1/records/c/claim", "{}").tag();
            copy = Lineage.parse(depot.put("/v1/records/copies/1", "{}").tag());
        }
        owed = Files.createDirectory(dir.resolve("depot/owed"));
    }

    @Test
    void theOriginalsChangeNothingWhenTheyArrive() throws Exception {
        Files.write(owed.resolve("1"), note(copy, "value", value, List.of("a")));
        Path last = Files.write(owed.resolve("record-claims-1"), note(copy, "claim", claim, List.of()));
        try (var depot = TestServer.depot(dir, "depot")) {
            assertEquals(List.of(), idsOnceConverted(last, depot));
        }
    }

    @Test
    void aNoteWhoseCopiesWereNeverLoggedRemovesNothing() throws Exception {
        Files.write(owed.resolve("1"), note(new Tag(7, 1), "value", value, List.of("a")));
        Path last = Files.write(owed.resolve("record-claims-2"), note(copy, "claim", claim, List.of()));
        try (var depot = TestServer.depot(dir, "depot")) {
            assertEquals(List.of("value"), idsOnceConverted(last, depot));
        }
    }

    @Test
    void aNoteThatAStartCouldNotReadCountsOnceItCanBe() throws Exception {
        Path file = Files.createDirectory(owed.resolve("1"));
        Path aside = Files.write(dir.resolve("aside"), note(copy, "value", value, List.of("a")));
        try (var depot = TestServer.depot(dir, "depot")) {
            Thread.sleep(1_000);
            Files.delete(file);
            Files.move(aside, file);
            assertEquals(List.of("claim"), idsOnceConverted(file, depot));
        }
    }

    private List<String> idsOnceConverted(Path note, TestServer depot) throws Exception {
        eventually("the note is converted", () -> Files.notExists(note));
        try (var _ = TestServer.train(dir, "train", depot.listenAddress())) {
            return depot.get("/v1/records/c?timeout=60s&wait_for=" + claim)
                    .expect(200)
                    .json()
                    .findValuesAsText("id");
        }
    }

    private static byte[] note(Tag lastCopy, String id, String original, List<String> fields) {
        var out = new ByteWriter();
        lastCopy.writeTo(out);
        out.varLong(0).varLong(1).string("c").string(id).varLong(1);
        Lineage.parse(original).writeTo(out);
        return ChecksummedFile.toBytes(out.bool(fields.isEmpty()).list(fields, (name, _) -> out.string(name)));
    }
}
