package tideline.sync.model;

import java.util.Locale;

/** Whether a gap that a peer's log covers must arrive write by write. */
public enum CatchUpMode {
    /** It comes compacted if the link is too slow for that, which leaves the replaced writes out of this log and its feed. */
    AUTO,
    EXACT;

    /** A depot that skipped writes could no longer give them to its trains. */
    public static CatchUpMode defaultFor(Role role) {
        return role == Role.DEPOT ? EXACT : AUTO;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
