package tideline.server.api.feeds;

import tideline.clock.ClockMap;
import tideline.record.Write;
import tideline.record.block.Block;

/** The writes that come before a subscriber's position in the log, as a fingerprint that goes into the feed's ids. */
sealed interface PassedWrites permits LogPrefix, SparsePrefix {
    long position();

    /** Of 40 bits. */
    long fingerprint();

    /** Whether a fingerprint was taken of these same writes. */
    boolean matches(long earlier);

    /** Whether a fingerprint may differ from this one only because the log has been cut since. */
    boolean mayDifferByCut();

    /** Moves past the next write, which is in this block. */
    void add(Write write, Block block);

    /** Moves past the writes that a sparse block leaves out. */
    void skipTo(long position);

    default void noteConfirmed(ClockMap confirmed) {}

    default void forgetUpTo(ClockMap oldest) {}
}
