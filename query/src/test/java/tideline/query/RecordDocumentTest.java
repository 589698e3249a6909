package tideline.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merged;

class RecordDocumentTest {
    private int conditionsBegun;

    @Test
    void aSelectorCanBeGivenUpBetweenTheConditionsOnOneRecord() {
        Query query = query("{\"$or\":[" + "{\"a\":0},".repeat(99) + "{\"a\":0}]}");
        var document = new RecordDocument(record(List.of(Field.of("a", "[1,2]"))), query.fieldsRead(), () -> {
            if (++conditionsBegun == 3) {
                throw new CancellationException();
            }
        });

        assertThrows(CancellationException.class, () -> query.selector().matches(document));
    }

    @Test
    void fieldsThatAreTooLargeToKeepAreStillFound() {
        String megabyte = '"' + "x".repeat(1 << 20) + '"';
        List<Field> body = IntStream.range(10, 22)
                .mapToObj(i -> Field.of("f" + i, megabyte))
                .toList();
        String all = String.join(
                ",",
                body.stream()
                        .map(field -> '"' + field.name() + "\":{\"$gt\":\"x\"}")
                        .toList());
        Query query = query("{" + all + ",\"other\":{\"$exists\":false}}");

        assertTrue(query.selector().matches(new RecordDocument(record(body), query.fieldsRead(), () -> {})));
    }

    private static Query query(String selector) {
        return Query.parse(("{\"collection\":\"c\",\"selector\":" + selector + "}").getBytes(UTF_8));
    }

    private static Merged record(List<Field> body) {
        return new Merged(new Key("c", "1"), new Tag(1, 1), 0, null, body, List.of());
    }
}
