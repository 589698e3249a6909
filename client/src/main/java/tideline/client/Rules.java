package tideline.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import org.jspecify.annotations.Nullable;

/**
 * What a collection demands of writes.
 *
 * @param schema a JSON Schema 2020-12, which each record must match as a write leaves it
 * @param appendOnly whether a record that exists may only have its conflicts resolved
 * @param history whether every write is kept in its record's history
 */
public record Rules(
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Json schema,
        @JsonProperty("append_only") boolean appendOnly,
        boolean history) {
    public static final Rules NONE = new Rules(null, false, false);
}
