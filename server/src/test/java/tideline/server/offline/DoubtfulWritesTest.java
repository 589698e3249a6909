package tideline.server.offline;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.base.disk.FileDisk;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Write;
import tideline.server.DataFolder;
import tideline.server.TestServer;
import tideline.sync.commit.DoubtfulWrites;

class DoubtfulWritesTest {
    @Test
    void salvagePrintsAWriteThatWasTakenForDeliveredOnlyWhenAskedAndItCanBeImported(@TempDir Path dir)
            throws Exception {
        TestServer.depot(dir, "depot-1").close();
        var write = new Write(
                new Tag(7, 1),
                5,
                Op.PUT,
                Merge.KEEP,
                new Key("defects", "D1"),
                List.of(Field.of("a", "1")),
                List.of(),
                "ann");
        var lines = new StringWriter();
        var doubtful = new StringWriter();
        try (var folder = DataFolder.open(dir.resolve("depot-1"), "depot-1")) {
            new DoubtfulWrites(new FileDisk(folder.outbox())).keep(List.of(write));

            UnplacedWrites.print(folder, lines);
            UnplacedWrites.print(folder, lines, doubtful);
        }

        assertEquals("", lines.toString());
        try (var depot = TestServer.depot(dir, "depot-1")) {
            depot.call("POST", "/v1/batch", doubtful.toString()).expect(200);
            assertEquals(
                    1, depot.get("/v1/records/defects/D1").json().at("/body/a").asInt());
        }
    }
}
