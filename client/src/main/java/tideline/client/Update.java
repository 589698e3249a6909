package tideline.client;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Changes to a record's top-level fields, which merge with those that other replicas make meanwhile. Start from
 * {@link #EMPTY}, and pass the result to {@link Records#apply} or {@link Edit#update}. Each field may be named once.
 */
public final class Update {
    public static final Update EMPTY = new Update(Map.of());

    private final Map<String, Map<String, Json>> operators;

    private Update(Map<String, Map<String, Json>> operators) {
        this.operators = operators;
    }

    /** Adds to the field's number, or to 0. To retry safely, use {@link Tideline#withIdempotencyKey}. */
    public Update increment(String field, long amount) {
        return with("$inc", field, amount);
    }

    /** @param elements strings, numbers or booleans */
    public Update addToSet(String field, Collection<?> elements) {
        return with("$addToSet", field, Map.of("$each", elements));
    }

    /** An element that another replica adds meanwhile stays. */
    public Update pull(String field, Collection<?> elements) {
        return with("$pull", field, Map.of("$in", elements));
    }

    /** A null is a value here, and does not remove the field. */
    public Update set(String field, @Nullable Object value) {
        return with("$set", field, value);
    }

    public Update unset(String field) {
        return with("$unset", field, "");
    }

    @JsonValue
    public Json toJson() {
        return Json.of(operators);
    }

    private Update with(String operator, String field, @Nullable Object argument) {
        if (operators.values().stream().anyMatch(fields -> fields.containsKey(field))) {
            throw new IllegalArgumentException("this update already changes " + field);
        }
        Map<String, Json> fields = new LinkedHashMap<>(operators.getOrDefault(operator, Map.of()));
        fields.put(field, Json.of(argument));
        Map<String, Map<String, Json>> all = new LinkedHashMap<>(operators);
        all.put(operator, fields);
        return new Update(all);
    }
}
