package tideline.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TypedReadsTest {
    enum Side {
        UP,
        DOWN
    }

    record Part(Long count, Short size) {}

    record Defect(int severity, Integer line, Side side, List<Part> parts) {}

    private static final String PAGE = "{\"records\":[%s,%s,%s]}"
            .formatted(
                    record("D1", "{'severity':1}"),
                    record("D2", "{'severity':'high'}"),
                    record("D3", "{'severity':3}"));

    @AutoClose
    private final ScriptedReplica replica;

    private final Records<Defect> defects;

    TypedReadsTest() throws IOException {
        replica = new ScriptedReplica();
        defects = replica.client.records("defects", Defect.class);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {}                                         | at 'severity': it is missing or null
            {'severity':null}                          | at 'severity': it is missing or null
            {'severity':''}                            | at 'severity'
            {'severity':'high'}                        | at 'severity'
            {'severity':2.7}                           | at 'severity': 2.7 is not a whole number
            {'severity':4294967297}                    | at 'severity'
            {'severity':1e10}                          | at 'severity'
            {'severity':1,'line':0.5}                  | at 'line'
            {'severity':1,'side':1}                    | at 'side'
            {'severity':1,'parts':[{},{'count':1.5}]}  | at 'parts.1.count'
            {'severity':1,'parts':[{'size':1.5}]}      | at 'parts.0.size'
            """)
    void aValueThatDoesNotFitIsNamedAndNotMadeUp(String body, String reason) {
        replica.answers(200, record("D2", body));

        String message = assertThrows(MistypedRecordException.class, () -> defects.get("D2"))
                .getMessage();

        assertTrue(message.startsWith("the record defects/D2 is not a Defect: unusable JSON " + reason), message);
    }

    @Test
    void aWholeNumberMayHaveAPointAndABoxedOneMayBeMissing() {
        replica.answers(200, record("D1", "{'severity':4.0}"));

        assertEquals(
                new Defect(4, null, null, null), defects.get("D1").orElseThrow().body());
    }

    @Test
    void everyReadOfManyRecordsNamesTheOneThatIsMistyped() {
        List<Executable> reads = List.of(
                () -> defects.scan(Range.ALL).forEach(_ -> {}),
                () -> defects.query(Query.ALL).forEach(_ -> {}),
                () -> defects.page(Query.ALL),
                () -> defects.conflicts().forEach(_ -> {}),
                () -> defects.watch(Query.ALL).forEach(_ -> {}));
        for (Executable read : reads) {
            replica.answers(200, read == reads.getLast() ? "data:" + PAGE + "\n" : PAGE);

            Stored<Json> record =
                    assertThrows(MistypedRecordException.class, read).record();

            assertEquals("D2 {\"severity\":\"high\"}", record.id() + " " + record.body());
        }
    }

    @Test
    void aQueryCanReportAMistypedRecordAndGoOn() {
        replica.answers(200, PAGE);
        List<String> skipped = new ArrayList<>();

        List<String> read = defects.skippingMistyped(
                        mistyped -> skipped.add(mistyped.record().id()))
                .query(Query.ALL)
                .map(Stored::id)
                .toList();

        assertEquals(List.of("D1", "D3"), read);
        assertEquals(List.of("D2"), skipped);
    }

    private static String record(String id, String body) {
        return "{'collection':'defects','id':'%s','body':%s,'tag':'a:1:1','conflicts':{}}"
                .formatted(id, body)
                .replace('\'', '"');
    }
}
