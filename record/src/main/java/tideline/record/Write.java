package tideline.record;

import java.util.List;
import tideline.clock.Tag;

/** An {@link Edit} as it is logged and replicated: all that any replica needs to apply it without reading. */
public record Write(Tag tag, long stamp, Op op, Merge merge, Key key, List<Field> fields, List<Replaced> replaces) {
    public Write withTag(Tag other) {
        return new Write(other, stamp, op, merge, key, fields, replaces);
    }

    /** Roughly. */
    public long heapBytes() {
        return key.id().length() + fields.stream().mapToLong(Field::heapBytes).sum();
    }
}
