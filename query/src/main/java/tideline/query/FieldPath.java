package tideline.query;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.Limit;

/**
 * A dotted path into a record's body, such as {@code site.line}. A dot that is part of a name is written {@code \.}.
 *
 * @param names none for the record's id, which is written {@code _id}. A field of that name is written {@code \_id}
 */
public record FieldPath(List<String> names) {
    private static final Pattern SEPARATOR = Pattern.compile("(?<!\\\\)\\.");
    private static final Pattern POSITION = Pattern.compile("0|[1-9][0-9]{0,8}");

    private static final String ID = "_id";

    static FieldPath parse(String text, InputNode where) {
        if (text.equals(ID)) {
            return new FieldPath(List.of());
        }
        String[] names = SEPARATOR.split(text, Limit.PATH_PARTS.max() + 1);
        where.requireWithin(Limit.PATH_PARTS, names.length);
        names[0] = names[0].equals("\\" + ID) ? ID : names[0];
        return new FieldPath(
                Arrays.stream(names).map(name -> name.replace("\\.", ".")).toList());
    }

    public boolean isId() {
        return names.isEmpty();
    }

    /** The body's own field that it starts in, unless it is the id. */
    public String field() {
        return names.getFirst();
    }

    /**
     * The values that it leads to, given the JSON of its {@link #field}. There is one unless it passes through an
     * array, where, as in MongoDB, it goes on into each object, and a number also picks an element.
     *
     * <p>Indexes store these values. If they change, so must the name of the folder of each index that is affected.
     */
    public List<JsonValue> valuesIn(byte @Nullable [] field) {
        return valuesIn(field == null ? JsonValue.MISSING : JsonValue.parse(field));
    }

    List<JsonValue> valuesIn(JsonValue field) {
        if (names.size() == 1) {
            return List.of(field);
        }
        return new PathWalk(this).valuesFrom(field, 1);
    }

    /** The values that it leads to from an element of an array. As in MongoDB, a nested array has only positions. */
    List<JsonValue> valuesWithin(JsonValue element) {
        if (element instanceof JsonValue.Array(var elements)) {
            return valuesIn(Objects.requireNonNullElse(elementAt(field(), elements), JsonValue.MISSING));
        }
        return new PathWalk(this).valuesFrom(element, 0);
    }

    @Override
    public String toString() {
        if (isId() || names.equals(List.of(ID))) {
            return isId() ? ID : "\\" + ID;
        }
        return String.join(
                ".", names.stream().map(name -> name.replace(".", "\\.")).toList());
    }

    /** Whether it may pick an element of an array. */
    public boolean hasPosition() {
        return names.stream().skip(1).anyMatch(name -> POSITION.matcher(name).matches());
    }

    static @Nullable JsonValue elementAt(String name, List<JsonValue> elements) {
        int position = POSITION.matcher(name).matches() ? Integer.parseInt(name) : elements.size();
        return position < elements.size() ? elements.get(position) : null;
    }
}
