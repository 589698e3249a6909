package tideline.record;

import java.util.Set;

/** What an edit asks of its record on the replica that takes it. It is checked there once, and is never logged. */
public sealed interface Precondition {
    Precondition NONE = new None();

    record None() implements Precondition {}

    record Absent() implements Precondition {}

    record Present() implements Precondition {}

    /** The record is there, and has one of these {@link EntityTag}s. */
    record Unchanged(Set<String> entityTags) implements Precondition {}
}
