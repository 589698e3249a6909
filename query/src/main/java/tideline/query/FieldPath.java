package tideline.query;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tideline.budget.Limit;

/** A dotted path into a record's body, such as {@code site.line}. A dot that is part of a name is written {@code \.}. */
public record FieldPath(List<String> names) {
    private static final Pattern SEPARATOR = Pattern.compile("(?<!\\\\)\\.");
    private static final Pattern POSITION = Pattern.compile("0|[1-9][0-9]{0,8}");

    static FieldPath parse(String text, InputNode where) {
        String[] names = SEPARATOR.split(text, Limit.PATH_PARTS.max() + 1);
        where.requireWithin(Limit.PATH_PARTS, names.length);
        return new FieldPath(
                Arrays.stream(names).map(name -> name.replace("\\.", ".")).toList());
    }

    /** The body's own field that it starts in. */
    public String field() {
        return names.getFirst();
    }

    /**
     * The values that it leads to, given the JSON of its {@link #field}. There is one unless it passes through an
     * array, where, as in MongoDB, it goes on into each object, and a number picks an element.
     */
    public List<Value> valuesIn(byte @Nullable [] field) {
        return valuesIn(field == null ? Value.MISSING : Value.parse(field));
    }

    List<Value> valuesIn(Value field) {
        if (names.size() == 1) {
            return List.of(field);
        }
        List<Value> found = new ArrayList<>();
        follow(field, 1, found);
        return found;
    }

    @Override
    public String toString() {
        return String.join(
                ".", names.stream().map(name -> name.replace(".", "\\.")).toList());
    }

    private void follow(Value value, int depth, List<Value> found) {
        if (depth == names.size()) {
            found.add(value);
            return;
        }
        String name = names.get(depth);
        switch (value) {
            case Value.Scalar _ -> found.add(Value.MISSING);
            case Value.Members(var members) -> follow(members.getOrDefault(name, Value.MISSING), depth + 1, found);
            case Value.Array(var elements)
            when POSITION.matcher(name).matches() -> {
                int position = Integer.parseInt(name);
                follow(position < elements.size() ? elements.get(position) : Value.MISSING, depth + 1, found);
            }
            case Value.Array(var elements) -> {
                for (Value element : elements) {
                    if (element instanceof Value.Members) {
                        follow(element, depth, found);
                    }
                }
            }
        }
    }
}
