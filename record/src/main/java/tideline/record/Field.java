package tideline.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A top-level field of a write's body.
 *
 * @param json the value as UTF-8 JSON text on one line, never changed; or null where a patch removes the field.
 *     JSON's {@code null} is a value like any other.
 */
public record Field(String name, byte @Nullable [] json) {
    private static final int OVERHEAD_BYTES = 80;

    public static Field of(String name, String json) {
        return new Field(name, json.getBytes(UTF_8));
    }

    public static Field tombstone(String name) {
        return new Field(name, null);
    }

    /** Whether its value is JSON's {@code null}, which is no removal. */
    public boolean holdsNull() {
        return json != null && json[0] == 'n';
    }

    /** Roughly. */
    public int heapBytes() {
        return OVERHEAD_BYTES + name.length() + (json == null ? 0 : json.length);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Field field && name.equals(field.name) && Arrays.equals(json, field.json);
    }

    @Override
    public int hashCode() {
        return 31 * name.hashCode() + Arrays.hashCode(json);
    }

    @Override
    public String toString() {
        return name + "=" + (json == null ? "(removed)" : new String(json, UTF_8));
    }
}
