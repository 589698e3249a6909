package tideline.record;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tideline.clock.Tag;

/**
 * What a client asks for, before its replica makes a {@link Write} of it.
 *
 * @param fields each name at most once
 * @param resolves the conflicting values that this edit settles
 * @param salvaged null unless it is the copy of a stranded write
 * @param author the user who asks, or null for an anonymous token
 * @param replaces unless it is null, the only writes whose values a {@code keep} edit replaces or removes
 * @param sparedParts the names of the parts of counters and sets that a put or a delete leaves, which its replica works out
 * @param unheld what its replica knows of the record, if that is outside its scope
 */
public record Edit(
        Op op,
        Merge merge,
        Key key,
        List<Field> fields,
        List<Tag> resolves,
        Precondition precondition,
        @Nullable Salvaged salvaged,
        @Nullable String author,
        @Nullable NamedValues replaces,
        Set<String> sparedParts,
        Unheld unheld) {
    public Edit(
            Op op,
            Merge merge,
            Key key,
            List<Field> fields,
            List<Tag> resolves,
            Precondition precondition,
            @Nullable Salvaged salvaged) {
        this(op, merge, key, fields, resolves, precondition, salvaged, null, null, Set.of(), Unheld.NOTHING);
    }

    public Edit(Op op, Merge merge, Key key, List<Field> fields, List<Tag> resolves, Precondition precondition) {
        this(op, merge, key, fields, resolves, precondition, null);
    }

    public Edit(Op op, Merge merge, Key key, List<Field> fields, Salvaged salvaged) {
        this(op, merge, key, fields, List.of(), Precondition.NONE, salvaged);
    }

    public Edit(Op op, Merge merge, Key key, List<Field> fields, List<Tag> resolves) {
        this(op, merge, key, fields, resolves, Precondition.NONE);
    }

    public Edit withAuthor(@Nullable String user) {
        return new Edit(op, merge, key, fields, resolves, precondition, salvaged, user, replaces, sparedParts, unheld);
    }

    public Edit withFields(List<Field> others) {
        return new Edit(
                op, merge, key, others, resolves, precondition, salvaged, author, replaces, sparedParts, unheld);
    }

    public Edit replacing(Set<Tag> tags) {
        return replacing(new NamedValues(tags));
    }

    public Edit replacing(@Nullable NamedValues named) {
        return new Edit(op, merge, key, fields, resolves, precondition, salvaged, author, named, sparedParts, unheld);
    }

    public Edit knowing(Unheld known) {
        return new Edit(op, merge, key, fields, resolves, precondition, salvaged, author, replaces, sparedParts, known);
    }

    public Edit expanded(List<Field> withParts, Set<String> spared) {
        return new Edit(op, merge, key, withParts, resolves, precondition, salvaged, author, replaces, spared, unheld);
    }

    /** Roughly. */
    public long heapBytes() {
        long bytes = salvaged == null ? 0 : salvaged.heapBytes();
        for (Field field : fields) {
            bytes += field.heapBytes();
        }
        return bytes;
    }
}
