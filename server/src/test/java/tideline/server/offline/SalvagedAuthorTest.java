package tideline.server.offline;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.clock.CachedCausalContext;
import tideline.clock.CausalContext;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Salvaged;
import tideline.record.Write;
import tideline.record.merge.RecordState;
import tideline.server.TestServer;

class SalvagedAuthorTest {
    @Test
    void aStrandedWriteKeepsItsUserThroughSalvageAndImport(@TempDir Path dir) throws Exception {
        var lineage = new Lineage();
        lineage.add(new Clock(7, "train-1", List.of()));
        var key = new Key("defects", "D1");
        var stranded = new Write(
                new Tag(7, 1), 5, Op.PUT, Merge.KEEP, key, List.of(Field.of("a", "1")), List.of(), false, "ann");
        var held = new CachedCausalContext(new CausalContext(lineage, ClockMap.EMPTY));
        var lines = new StringWriter();
        var printer = new SalvagePrinter(lineage, lines, Salvaged.OP_PREFIX);
        printer.add(new SalvagedEdits(key, RecordState.of(stranded), RecordState.EMPTY, List.of(), held).all());
        printer.flush();

        try (var depot = TestServer.depot(dir, "depot-1")) {
            depot.call("POST", "/v1/batch", lines.toString()).expect(200);
            assertEquals(
                    "ann",
                    depot.get("/v1/records/defects/D1")
                            .json()
                            .path("written_by")
                            .asText());
        }
    }
}
