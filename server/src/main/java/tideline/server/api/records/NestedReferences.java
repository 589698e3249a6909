package tideline.server.api.records;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import tideline.files.content.FileId;
import tideline.files.content.FileReference;
import tideline.record.Field;

/** Finds the references to files in a value, at any depth. */
final class NestedReferences {
    /** It must read to the end of any value that can be stored, or a reference could hide behind a long number. */
    private static final JsonFactory JSON = JsonFactory.builder()
            .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
            .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(Integer.MAX_VALUE)
                    .maxNumberLength(Integer.MAX_VALUE)
                    .maxNameLength(Integer.MAX_VALUE)
                    .build())
            .build();

    private NestedReferences() {}

    static List<FileId> in(Field field) {
        if (!(field.json() instanceof byte[] json)
                || (json[0] != '{' && json[0] != '[')
                || !new String(json, ISO_8859_1).contains(FileReference.HASH_PREFIX)) {
            return List.of();
        }
        List<FileId> found = new ArrayList<>();
        Deque<Integer> starts = new ArrayDeque<>();
        var namesFile = new BitSet();
        // As characters, since the parser of bytes refuses a name with half a surrogate pair, which a body may have.
        String text = new String(json, UTF_8);
        try (JsonParser parser = JSON.createParser(text.toCharArray())) {
            while (parser.nextToken() instanceof JsonToken token) {
                if (token == JsonToken.START_OBJECT) {
                    starts.push(offsetOf(parser));
                } else if (token == JsonToken.FIELD_NAME && parser.currentName().equals("$file")) {
                    namesFile.set(starts.element());
                } else if (token == JsonToken.END_OBJECT) {
                    int start = starts.pop();
                    if (namesFile.get(start)
                            && FileReference.parse(text.substring(start, offsetOf(parser) + 1)
                                            .getBytes(UTF_8))
                                    instanceof FileReference reference) {
                        found.add(reference.id());
                    }
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return found;
    }

    private static int offsetOf(JsonParser parser) {
        return Math.toIntExact(parser.currentTokenLocation().getCharOffset());
    }
}
