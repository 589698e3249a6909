package tideline.store;

import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.record.Key;
import tideline.record.Merged;

/** The store at one instant. For one thread at a time; cheap to take, but holds disk space until it is closed. */
public interface View extends AutoCloseable {
    /** Exactly the writes that this view shows. */
    ClockMap applied();

    @Nullable
    Merged get(Key key);

    /**
     * The records of a collection whose ids start with a prefix, in byte order of id.
     *
     * @param afterId exclusive; empty to start at the first
     */
    RecordCursor scan(String collection, String idPrefix, String afterId);

    /** Every record after a key (exclusive; null to start at the first), in order of collection and id. */
    RecordCursor all(@Nullable Key after);

    /** Closes its cursors too. */
    @Override
    void close();
}
