package tideline.query;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tideline.record.Field;
import tideline.record.Merged;

/** What a selector looks at: a record's body, or as much of it as an index entry has. */
public interface Document {
    /** See {@link FieldPath#valuesIn}. */
    List<Value> at(FieldPath path);

    /** Keeps only the fields that will be asked about, since the rest of a record may be larger than the heap. */
    static Document of(Merged record, Set<String> fields) {
        Map<String, byte[]> kept = new HashMap<>();
        for (var body = record.body().iterator(); kept.size() < fields.size() && body.hasNext(); ) {
            Field field = body.next();
            if (fields.contains(field.name())) {
                kept.put(field.name(), field.json());
            }
        }
        return path -> path.valuesIn(kept.get(path.field()));
    }

    /** The one value that a record sorts by. A path that leads to several sorts as an array of them. */
    default Value sortValue(FieldPath path) {
        List<Value> values = at(path);
        return values.isEmpty() ? Value.MISSING : values.size() == 1 ? values.getFirst() : new Value.Array(values);
    }
}
