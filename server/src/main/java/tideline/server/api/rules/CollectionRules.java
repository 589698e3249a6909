package tideline.server.api.rules;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tideline.query.InputNode;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Precondition;

/**
 * What a collection demands of writes. The rules are one record in {@link Key#USERS}, so they reach every replica, and only
 * a depot can change them. Each change replaces that record whole.
 */
public record CollectionRules(@Nullable RecordSchema schema, boolean isAppendOnly, boolean keepsHistory) {
    public static final CollectionRules NONE = new CollectionRules(null, false, false);
    public static final String SCHEMA = "schema";
    public static final String APPEND_ONLY = "append_only";
    public static final String HISTORY = "history";

    static final String ID_PREFIX = "rules:";

    public static Key keyOf(String collection) {
        return new Key(Key.USERS, ID_PREFIX + collection);
    }

    public static boolean isKey(Key key) {
        return key.collection().equals(Key.USERS)
                && key.id().startsWith(ID_PREFIX)
                && Key.isCollection(key.id().substring(ID_PREFIX.length()));
    }

    /**
     * Checks what an admin has sent. The edit has a field for each rule that is on.
     *
     * @param members of that JSON
     */
    public static Edit toEdit(String collection, InputNode json, List<Field> members) {
        Map<String, InputNode> given = json.givenMembers(List.of(SCHEMA, APPEND_ONLY, HISTORY));
        List<Field> fields = members.stream()
                .filter(member -> given.get(member.name()) instanceof InputNode value
                        && (member.name().equals(SCHEMA) || value.truth()))
                .toList();
        if (of(fields).schema() instanceof RecordSchema schema) {
            schema.requireSound();
        }
        return new Edit(Op.PUT, Merge.LATEST, keyOf(collection), fields, List.of());
    }

    static CollectionRules of(List<Field> fields) {
        RecordSchema schema = null;
        boolean isAppendOnly = false;
        boolean keepsHistory = false;
        for (Field field : fields) {
            if (field.name().equals(SCHEMA) && field.json() instanceof byte[] json) {
                schema = new RecordSchema(json);
            }
            isAppendOnly |= field.name().equals(APPEND_ONLY);
            keepsHistory |= field.name().equals(HISTORY);
        }
        return new CollectionRules(schema, isAppendOnly, keepsHistory);
    }

    /** Whether the verdict on an edit depends on its record. */
    public boolean readsRecordFor(Edit edit) {
        return isAppendOnly
                || (schema != null
                        && (edit.op() == Op.PATCH
                                || edit.replaces() != null
                                || !(edit.precondition() instanceof Precondition.None)));
    }

    /** Whether it can refuse a write. */
    boolean checks() {
        return schema != null || isAppendOnly;
    }
}
