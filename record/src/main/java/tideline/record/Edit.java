package tideline.record;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.clock.Tag;

/**
 * What a client asks for, before its replica makes a {@link Write} of it.
 *
 * @param fields each name at most once
 * @param resolves the conflicting values that this edit settles
 * @param salvaged null unless it is the copy of a stranded write
 * @param sparesHidden whether it must not be written under a clock that has a conflicting value in a field that it sets,
 *     unless it resolves that value
 */
public record Edit(
        Op op,
        Merge merge,
        Key key,
        List<Field> fields,
        List<Tag> resolves,
        Precondition precondition,
        @Nullable Salvaged salvaged,
        boolean sparesHidden) {
    public Edit(
            Op op,
            Merge merge,
            Key key,
            List<Field> fields,
            List<Tag> resolves,
            Precondition precondition,
            @Nullable Salvaged salvaged) {
        this(op, merge, key, fields, resolves, precondition, salvaged, false);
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

    public Edit sparingHidden() {
        return new Edit(op, merge, key, fields, resolves, precondition, salvaged, true);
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
