package tideline.query;

import java.util.List;
import java.util.Set;
import tideline.record.Merged;

/** What a selector looks at: a record's body, or as much of it as an index entry has. */
public interface Document {
    /** See {@link FieldPath#valuesIn}. */
    List<Value> at(FieldPath path);

    /** @param fields all the top-level fields that will be asked about */
    static Document of(Merged record, Set<String> fields) {
        return new RecordDocument(record, fields, () -> {});
    }

    /** The one value that a record sorts by. A path that leads to several sorts as an array of them. */
    default Value sortValue(FieldPath path) {
        List<Value> values = at(path);
        return values.isEmpty() ? Value.MISSING : values.size() == 1 ? values.getFirst() : new Value.Array(values);
    }
}
