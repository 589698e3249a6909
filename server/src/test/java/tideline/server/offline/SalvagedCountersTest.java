package tideline.server.offline;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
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
import tideline.record.Write;
import tideline.record.merge.RecordState;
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
        lineage.add(new Clock(7, "train-1", List.of()));
        var key = new Key("stock", "M12");
        List<Field> parts = new ArrayList<>(List.of(
                new PartName("n", PartName.Kind.TOTAL, "7").holding("[1,2,10,4,0]"),
                Operators.add("s", SetElement.of("1"))));
        for (int tablet = 0; tablet < 30_000; tablet++) {
            parts.add(new PartName("n", PartName.Kind.CANCELLED, "@" + tablet).holding("[0,1,500,0,0]"));
        }
        var stranded = new Write(new Tag(7, 2), 5, Op.PATCH, Merge.KEEP, key, parts, List.of());
        var held = new CachedCausalContext(new CausalContext(lineage, ClockMap.EMPTY));
        var lines = new StringWriter();
        var printer = new SalvagePrinter("train", lineage, lines);
        printer.add(new SalvagedEdits(key, RecordState.of(stranded), RecordState.EMPTY, List.of(), held).all());
        printer.flush();

        try (var depot = TestServer.depot(dir, "depot-1")) {
            depot.call("POST", RECORD, "{\"$inc\":{\"n\":{\"$by\":\"3\",\"$seq\":2,\"$total\":501}}}")
                    .expect(200);
            for (int twice = 0; twice < 2; twice++) {
                depot.call("POST", "/v1/batch", lines.toString()).expect(200);
                assertEquals(
                        "{\"n\":11,\"s\":[1]}",
                        depot.get(RECORD).json().get("body").toString());
            }
        }
    }
}
