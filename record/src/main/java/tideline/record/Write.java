package tideline.record;

import java.util.List;
import tideline.clock.Tag;

/** An {@link Edit} as it is logged and replicated: all that any replica needs to apply it without reading. */
public record Write(Tag tag, long stamp, Op op, Merge merge, Key key, List<Field> fields, List<Replaced> replaces) {}
