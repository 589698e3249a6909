package tideline.sync.model;

import java.util.Locale;

/** The way in which missing writes are coming. */
public enum CatchUpMethod {
    /** Write by write, from the log. */
    DELTA,
    /** As a snapshot of what changed, although the log covers the gap. */
    COMPACTED,
    /** As a snapshot of what changed, because the log does not cover the gap. */
    SNAPSHOT;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
