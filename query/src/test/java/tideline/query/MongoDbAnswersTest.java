package tideline.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merged;

/** Paths through nested arrays, and members named by digits, where only MongoDB itself can say what is right. */
class MongoDbAnswersTest {
    @Test
    void selectorsFindTheRecordsThatMongoDbFound() throws IOException {
        List<String> lines = Files.readAllLines(Path.of("src/test/resources/mongodb-answers.txt"));
        List<Document> records = lines.stream()
                .filter(line -> line.startsWith("record"))
                .map(line -> withField(line.substring("record".length()).strip()))
                .toList();
        List<String> answers =
                lines.stream().filter(line -> line.matches("[01]+ .*")).toList();

        assertEquals(500, answers.size());
        for (String answer : answers) {
            String[] parts = answer.split(" ", 2);
            Selector selector = parse("\"selector\":" + parts[1]).selector();
            String found = records.stream()
                    .map(record -> selector.matches(record) ? "1" : "0")
                    .collect(joining());
            assertEquals(parts[0], found, parts[1]);
        }
    }

    @Test
    void aSortByAPositionInAnArrayOfObjectsGoesByThatElementAlone() {
        Sort sort = parse("\"sort\":[{\"t.1.n\":\"asc\"}]").sort();

        assertArrayEquals(
                JsonValue.of("b").key(),
                sort.valuesOf(withField("[{\"n\":\"a\"},{\"n\":\"b\"}]")).getFirst());
    }

    private static Query parse(String members) {
        return Query.parse(("{\"collection\":\"c\"," + members + "}").getBytes(UTF_8));
    }

    private static Document withField(String json) {
        List<Field> body = json.isEmpty() ? List.of() : List.of(Field.of("t", json));
        return new RecordDocument(
                new Merged(new Key("c", "1"), new Tag(1, 1), 0, null, body, List.of()), Set.of("t"), () -> {});
    }
}
