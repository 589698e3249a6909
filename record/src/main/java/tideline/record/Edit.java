package tideline.record;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.clock.Tag;

/**
 * What a client asks for, before its replica makes a {@link Write} of it.
 *
 * @param fields each name at most once
 * @param resolves other writers' conflicting values that this edit settles
 * @param salvaged null unless it is the copy of a stranded write
 * @param author the user who asks, or null for an anonymous token
 * @param removes values with origins that it must name, although it hides them or they are hidden already
 * @param origin null unless another replica may save the same edit
 * @param keeps only with an origin: the writes whose values stay where it sets a field, since its twin had not seen them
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
        List<Replaced> removes,
        @Nullable Origin origin,
        List<Tag> keeps) {
    public Edit(
            Op op,
            Merge merge,
            Key key,
            List<Field> fields,
            List<Tag> resolves,
            Precondition precondition,
            @Nullable Salvaged salvaged,
            @Nullable String author) {
        this(op, merge, key, fields, resolves, precondition, salvaged, author, List.of(), null, List.of());
    }

    public Edit(
            Op op,
            Merge merge,
            Key key,
            List<Field> fields,
            List<Tag> resolves,
            Precondition precondition,
            @Nullable Salvaged salvaged) {
        this(op, merge, key, fields, resolves, precondition, salvaged, null);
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
        return new Edit(op, merge, key, fields, resolves, precondition, salvaged, user, removes, origin, keeps);
    }

    public Edit withFields(List<Field> other) {
        return new Edit(op, merge, key, other, resolves, precondition, salvaged, author, removes, origin, keeps);
    }

    public Edit removing(List<Replaced> values) {
        return new Edit(op, merge, key, fields, resolves, precondition, salvaged, author, values, origin, keeps);
    }

    public Edit withOrigin(@Nullable Origin other) {
        return new Edit(op, merge, key, fields, resolves, precondition, salvaged, author, removes, other, keeps);
    }

    public Edit keeping(List<Tag> writes) {
        return new Edit(op, merge, key, fields, resolves, precondition, salvaged, author, removes, origin, writes);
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
