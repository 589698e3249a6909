package tideline.query.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.Limit;
import tideline.base.bytes.ByteWriter;
import tideline.query.BadQueryException;
import tideline.query.Collation;
import tideline.query.FieldPath;
import tideline.query.InputNode;
import tideline.query.Query;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Merged;
import tideline.record.Op;
import tideline.record.merge.RecordState;
import tideline.store.api.RecordCursor;
import tideline.store.api.View;

/**
 * An index that a client has asked for. It is saved as an ordinary record in a reserved collection, so it reaches the
 * fleet by the same means as any write, through replicas that know nothing of indexes too.
 */
public record IndexDefinition(String collection, String name, List<FieldPath> fields) {
    public static final String COLLECTION = Key.INDEXES;

    private static final String FIELDS = "fields";

    /** The version of what a number in a path means. Files that were made under other rules hold other values. */
    private static final int POSITION_RULES = 2;

    public static Key keyOf(String collection, String name) {
        if (!Key.isCollection(collection) || !Key.isCollection(name)) {
            throw new BadQueryException("the path", "a collection's and an index's name match [a-z][a-z0-9_-]{0,63}.");
        }
        return new Key(COLLECTION, collection + "/" + name);
    }

    /**
     * The write that defines an index. The newest wins, since two definitions cannot be merged.
     *
     * @param json such as {@code {"fields":["line","status"]}}
     */
    public static Edit toEdit(Key key, byte[] json) {
        InputNode whole = InputNode.parse(json, "the definition");
        whole.require(whole.members().size() == 1, "give just 'fields', as {\"fields\":[\"line\",\"status\"]}.");
        InputNode list = whole.members().getFirst();
        list.require(list.name().equals(FIELDS), "leave this out. A definition has only 'fields'.");
        paths(list);
        String text = list.elements().stream().map(InputNode::quoted).collect(joining(",", "[", "]"));
        Limit.INDEX_DEFINITION_BYTES.require(text.getBytes(UTF_8).length);
        return new Edit(Op.PUT, Merge.LATEST, key, List.of(Field.of(FIELDS, text)), List.of());
    }

    /** The first {@link Limit#INDEXES} by name. Admins who are cut off from each other can define more between them. */
    static List<IndexDefinition> readAll(View view) {
        List<IndexDefinition> found = new ArrayList<>();
        try (RecordCursor records = view.scan(COLLECTION, "", "")) {
            while (found.size() < Limit.INDEXES.max() && records.next()) {
                if (records.stored() instanceof RecordState small
                        && small.visible(records.key()) instanceof Merged record
                        && from(record) instanceof IndexDefinition definition) {
                    found.add(definition);
                }
            }
        }
        return List.copyOf(found);
    }

    /** Null if the record is no definition. The previous release lets any client write anything there. */
    private static @Nullable IndexDefinition from(Merged record) {
        String[] names = record.key().id().split("/", -1);
        Field field = record.body().size() == 1 ? record.body().getFirst() : null;
        if (names.length != 2 || field == null || !field.name().equals(FIELDS)) {
            return null;
        }
        if (!(field.json() instanceof byte[] json) || json.length > Limit.INDEX_DEFINITION_BYTES.max()) {
            return null;
        }
        try {
            keyOf(names[0], names[1]);
            byte[] whole = ("{\"fields\":" + new String(json, UTF_8) + "}").getBytes(UTF_8);
            return new IndexDefinition(
                    names[0],
                    names[1],
                    paths(InputNode.parse(whole, "").members().getFirst()));
        } catch (BadQueryException _) {
            return null;
        }
    }

    public Key key() {
        return keyOf(collection, name);
    }

    /** Its fields other than the id, which ends every entry anyway. */
    List<FieldPath> columns() {
        return fields.stream().filter(path -> !path.isId()).toList();
    }

    /** A change of fields makes it another index. */
    String folderName() {
        ByteWriter out = new ByteWriter().string(collection).string(name);
        fields.forEach(path -> out.list(path.names(), (part, _) -> Collation.writeString(part, out)));
        if (fields.stream().anyMatch(FieldPath::hasPosition)) {
            out.varLong(POSITION_RULES);
        }
        return "%s.%s.%016x"
                .formatted(
                        collection, name, UUID.nameUUIDFromBytes(out.toBytes()).getMostSignificantBits());
    }

    private static List<FieldPath> paths(InputNode list) {
        List<FieldPath> paths = Query.paths(list);
        list.require(!paths.isEmpty(), "give at least one field.");
        list.requireWithin(Limit.INDEX_FIELDS, paths.size());
        list.require(Set.copyOf(paths).size() == paths.size(), "give each field once.");
        return paths;
    }
}
