package tideline.server.offline;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Salvaged;
import tideline.record.update.Operators;
import tideline.record.update.PartName;
import tideline.record.update.SetElement;
import tideline.server.TestServer;

class SalvagedCountersTest {
    private static final String RECORD = "/v1/records/stock/M12";

    /** The marks of so many sources are more than an ordinary body may hold. */
    @Test
    void strandedTotalsAndMarksCountOnceHoweverOftenTheyAreImported(@TempDir Path dir) throws Exception {
        var lineage = new Lineage();
        var key = new Key("stock", "M12");
        List<Field> parts = new ArrayList<>(List.of(
                new PartName("n", PartName.Kind.TOTAL, "7").holding("[1,2,10,4,0]"),
                Operators.add("s", SetElement.of("1"))));
        parts.add(new PartName("n", PartName.Kind.TOTAL, "a3").holding("[0,2,501,1,0]"));
        for (int source = 0; source < 30_000; source++) {
            parts.add(new PartName("n", PartName.Kind.CANCELLED, "a" + source).holding("[0,1,500,0,0]"));
        }
        var stranded = new Salvaged(new Tag(0xaaL, 7), 5, List.of(), List.of(), false);
        var lines = new StringWriter();
        var printer = new SalvagePrinter(lineage, lines, Salvaged.OP_PREFIX);
        printer.add(List.of(new Edit(Op.PATCH, Merge.KEEP, key, parts, stranded)));
        printer.flush();

        try (var depot = TestServer.depot(dir, "depot-1")) {
            depot.get("/v1/status?wait_for=current&timeout=60s").expect(200);
        }
        TestServer.giveUpUnknownWrites(dir, "depot-1");
        try (var depot = TestServer.depot(dir, "depot-1")) {
            for (int twice = 0; twice < 2; twice++) {
                depot.call("POST", "/v1/batch", lines.toString()).expect(200);
                assertEquals(
                        "{\"n\":11,\"s\":[1]}",
                        depot.get(RECORD).json().get("body").toString());
            }
        }
    }
}
