package tideline.cli.formats;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A record as a file has it.
 *
 * @param place where a person would find it, such as {@code line 7}
 * @param collection null unless the file names one
 * @param fields each value is one that Jackson can write. The reader of this record may change the map
 * @param idCandidates gives a field's text exactly as the file has it, or null if it has none
 */
record SourceRecord(String place, @Nullable String collection, Map<String, Object> fields, FieldText idCandidates) {
    interface FieldText {
        @Nullable
        String of(String field);
    }
}
