package tideline.server.offline;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.api.Test;
import tideline.clock.CachedCausalContext;
import tideline.clock.CausalContext;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Salvaged;
import tideline.record.Write;
import tideline.record.merge.RecordState;
import tideline.record.origin.SalvagedCopies;
import tideline.server.TestServer;

class SalvagedAuthorTest {
    @Test
    void aStrandedWriteKeepsItsUserInItsPrintedLineAndInItsCopy() throws Exception {
        var lineage = new Lineage();
        lineage.add(new Clock(7, "train-1", List.of()));
        var key = new Key("defects", "D1");
        var stranded = new Write(
                new Tag(7, 1), 5, Op.PUT, Merge.KEEP, key, List.of(Field.of("a", "1")), List.of(), false, "ann");
        var nothing = new CausalContext(lineage, ClockMap.EMPTY);
        var lines = new StringWriter();
        var printer = new SalvagePrinter(lineage, lines, Salvaged.OP_PREFIX);
        List<Edit> edits = new SalvagedEdits(
                        key, RecordState.of(stranded), RecordState.EMPTY, List.of(), new CachedCausalContext(nothing))
                .all();
        printer.add(edits);
        printer.flush();

        assertEquals(
                "ann",
                TestServer.JSON.readTree(lines.toString()).path("written_by").asText());
        assertEquals("ann", SalvagedCopies.of(edits, 8, nothing, 0).getFirst().author());
    }
}
