package tideline.record;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What a {@link Merged} has, for a reader who wants only a few fields of each of millions of records. */
public interface FieldLookup {
    /** The JSON that the body shows, or null if it has no such field. */
    byte @Nullable [] jsonOf(String name);

    /** Whether the JSON of any value that lost in a field passes a test. */
    boolean anyConflict(String name, Predicate<byte[]> test);
}
