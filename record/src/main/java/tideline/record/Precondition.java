package tideline.record;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What an edit asks of its record on the replica that takes it. It is checked there once, and is never logged. */
public sealed interface Precondition {
    Precondition NONE = new None();

    record None() implements Precondition {}

    record Absent() implements Precondition {}

    record Present() implements Precondition {}

    /** The record is there, and has one of these {@link EntityTag}s. */
    record Unchanged(Set<String> entityTags) implements Precondition {}

    /** @param record null if it is not there */
    static boolean holds(Precondition condition, @Nullable Merged record) {
        return switch (condition) {
            case None _ -> true;
            case Absent _ -> record == null;
            case Present _ -> record != null;
            case Unchanged(var entityTags) -> record != null && entityTags.contains(EntityTag.of(record));
        };
    }
}
