package tideline.record;

import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What an edit asks of its record on the replica that takes it. It is checked there once, and is never logged. */
public sealed interface Precondition {
    Precondition NONE = new None();

    record None() implements Precondition {}

    record Absent() implements Precondition {}

    record Present() implements Precondition {}

    /** The record is there, and has one of these {@link EntityTag}s. */
    record Unchanged(Set<String> entityTags) implements Precondition {}

    /** @param record gives null if it is not there */
    static boolean holds(Precondition condition, Supplier<@Nullable Merged> record) {
        return switch (condition) {
            case None _ -> true;
            case Absent _ -> record.get() == null;
            case Present _ -> record.get() != null;
            case Unchanged(var entityTags) ->
                record.get() instanceof Merged found && entityTags.contains(EntityTag.of(found));
        };
    }
}
