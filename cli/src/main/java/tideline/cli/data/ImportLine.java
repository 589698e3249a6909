package tideline.cli.data;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tideline.client.Edit;
import tideline.client.Json;
import tideline.client.Tag;

/**
 * A batch line, or a record as an export or {@code --json} prints it, which has no operation. It is read as strictly as
 * a replica reads a batch, since a condition that is misspelt would otherwise be no condition.
 *
 * @param isRecord whether it has nothing that only a batch line has
 */
record ImportLine(Edit edit, boolean isRecord, boolean hasConflicts, boolean isSalvaged) {
    static final String INDEXES = "tideline-indexes";

    private static final List<String> OF_A_WRITE = List.of(
            "op",
            "collection",
            "id",
            "body",
            "nulls",
            "merge",
            "resolves",
            "replaces",
            "if_match",
            "if_none_match",
            "salvaged");

    private static final List<String> OF_BOTH = List.of("collection", "id", "body");

    /** These tell of the record that was read, and ask nothing of the new write. */
    private static final List<String> OF_A_RECORD =
            List.of("tag", "tags", "conflicts", "winners", "written_at_millis", "written_by", "etag");

    private static final Json NULL = Json.parse("null");

    /** @throws IllegalArgumentException if any of it is not understood */
    static ImportLine parse(String text) {
        Map<String, Json> members = Json.parse(text).members();
        for (String name : members.keySet()) {
            if (!OF_A_WRITE.contains(name) && !OF_A_RECORD.contains(name)) {
                throw new IllegalArgumentException("leave out \"" + name + "\": a line may have " + OF_A_WRITE);
            }
        }
        if (members.get("if_match") instanceof Json condition && condition.equals(NULL)) {
            throw new IllegalArgumentException("\"if_match\" is null. Only `get` gives a record's ETag");
        }
        if (members.get("op") instanceof Json op && op.equals(NULL)) {
            throw new IllegalArgumentException("\"op\" is null. Leave it out for a put");
        }
        members.values().removeIf(NULL::equals);
        if (!(string(members, "collection") instanceof String collection)
                || !(string(members, "id") instanceof String id)) {
            throw new IllegalArgumentException("it needs a \"collection\" and an \"id\"");
        }
        boolean isSalvaged = members.containsKey("salvaged");
        if (isSalvaged && string(members, "op") instanceof String op) {
            if (op.startsWith("doubtful-")) {
                throw new IllegalArgumentException(
                        "'tideline salvage' left this line for review, since it may undo a removal"
                                + " or remove a live value. If it is right, change \"doubtful-\" in its op to \"salvaged-\"");
            }
            // The replica is given the line as it is, and checks the rest.
            members.put("op", Json.of(op.replaceFirst("^salvaged-", "")));
        }
        var edit = new Edit(
                choice(members, "op", Edit.Op.class, Edit.Op.PUT),
                collection,
                id,
                members.get("body"),
                members.get("nulls") instanceof Json names ? listOf(names, String[].class, "nulls") : List.of(),
                choice(members, "merge", Edit.Merge.class, Edit.Merge.KEEP),
                members.get("resolves") instanceof Json tags ? listOf(tags, Tag[].class, "resolves") : List.of(),
                string(members, "if_match"),
                string(members, "if_none_match"),
                members.get("replaces") instanceof Json seen ? listOf(seen, Tag[].class, "replaces") : null);
        boolean isPlain = edit.op() == Edit.Op.PUT && edit.ifMatch() == null && edit.ifNoneMatch() == null;
        if (collection.equals(INDEXES) && !isPlain && !isSalvaged) {
            throw new IllegalArgumentException("an index can only be put, and without a condition");
        }
        return new ImportLine(
                edit,
                members.keySet().stream().allMatch(name -> OF_BOTH.contains(name) || OF_A_RECORD.contains(name)),
                members.get("conflicts") instanceof Json all && !all.members().isEmpty(),
                isSalvaged);
    }

    private static <T> List<T> listOf(Json array, Class<T[]> type, String name) {
        T[] elements = array.as(type);
        if (Arrays.stream(elements).anyMatch(Objects::isNull)) {
            throw new IllegalArgumentException("give \"" + name + "\" as an array of strings");
        }
        return List.of(elements);
    }

    /** By its exact name, where Jackson would also take a number for its place in the list. */
    private static <E extends Enum<E>> E choice(Map<String, Json> members, String name, Class<E> type, E usual) {
        if (!(members.get(name) instanceof Json given)) {
            return usual;
        }
        for (E each : type.getEnumConstants()) {
            if (Json.of(each).equals(given)) {
                return each;
            }
        }
        throw new IllegalArgumentException("\"" + name + "\" must be one of " + Json.of(type.getEnumConstants()));
    }

    private static @Nullable String string(Map<String, Json> members, String name) {
        Json value = members.get(name);
        if (value != null && !value.toString().startsWith("\"")) {
            throw new IllegalArgumentException("give \"" + name + "\" as a string");
        }
        return value == null ? null : value.as(String.class);
    }
}
