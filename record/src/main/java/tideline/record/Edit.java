package tideline.record;

import java.util.List;
import tideline.clock.Tag;

/**
 * What a client asks for, before its replica makes a {@link Write} of it.
 *
 * @param fields each name at most once
 * @param resolves other writers' conflicting values that this edit settles
 */
public record Edit(Op op, Merge merge, Key key, List<Field> fields, List<Tag> resolves, Precondition precondition) {
    public Edit(Op op, Merge merge, Key key, List<Field> fields, List<Tag> resolves) {
        this(op, merge, key, fields, resolves, Precondition.NONE);
    }

    /** Roughly, of its fields. */
    public long heapBytes() {
        long bytes = 0;
        for (Field field : fields) {
            bytes += field.heapBytes();
        }
        return bytes;
    }
}
