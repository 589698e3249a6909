package tideline.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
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

    static class Wagon {
        public int axles;
        public double load = 1.5;
        public String note;
        public List<Wagon> coupled;
        private boolean braked;

        public boolean isBraked() {
            return braked;
        }

        @JsonAlias("stopped")
        public void setBraked(boolean braked) {
            this.braked = braked;
        }
    }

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

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'braked':true}                                        | axles
            {'axles':2}                                            | braked
            {'axles':2,'braked':true,'coupled':[{'braked':true}]}  | coupled.0.axles
            {'braked':true,'coupled':[{'axles':2,'braked':true}]}  | axles
            """)
    void aPrimitiveOfAnOrdinaryClassIsNotReadAsZeroWhenItIsMissing(String body, String field) {
        replica.answers(200, record("W1", body));

        String message = assertThrows(
                        MistypedRecordException.class,
                        () -> replica.client.records("defects", Wagon.class).get("W1"))
                .getMessage();

        assertTrue(message.contains("at '" + field + "': it is missing"), message);
    }

    @Test
    void anOrdinaryClassTakesStoredZerosAndKeepsItsOwnDefaults() {
        Wagon wagon = Json.parse("{\"axles\":0,\"stopped\":false}").as(Wagon.class);

        assertEquals("0 false 1.5 null", wagon.axles + " " + wagon.isBraked() + " " + wagon.load + " " + wagon.note);
    }

    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
    @JsonSubTypes(@JsonSubTypes.Type(value = Engine.class, name = "engine"))
    interface Vehicle {}

    static class Engine implements Vehicle {
        public int power;

        @JsonUnwrapped(prefix = "tender_")
        public Wagon tender;
    }

    @Test
    void primitivesAreFoundPastUnknownMembersInSubclassesAndUnderPrefixes() {
        String engine =
                "{'power':0,'type':'engine','x':{'y':[{}]},'tender_axles':0,'tender_braked':false}".replace('\'', '"');

        assertEquals(1.5, ((Engine) Json.parse(engine).as(Vehicle.class)).tender.load);
        for (String field : List.of("power", "axles")) {
            Json lacking = Json.parse(engine.replace(field, "other"));
            assertThrows(IllegalArgumentException.class, () -> lacking.as(Vehicle.class));
        }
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
