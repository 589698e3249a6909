package tideline.sync.trust;

import java.util.function.Predicate;
import tideline.clock.ClockMap;

/**
 * Tells a lasting wait for signatures, in one direction of a link, from the short waits that honest trains often have. Both
 * ends go by the receiver's requests for those signatures, so they agree. On the loop.
 */
final class SignatureWait {
    private static final long LASTING_MILLIS = 15_000;

    /** The requests pause while a stream begins again. */
    private static final long LONGEST_PAUSE_MILLIS = 5_000;

    private final Predicate<ClockMap> haveArrived;

    // The first unsigned writes that have yet to arrive, and since when.
    private ClockMap watched = ClockMap.EMPTY;
    private long sinceMillis;

    private long askedMillis;

    SignatureWait(Predicate<ClockMap> haveArrived) {
        this.haveArrived = haveArrived;
    }

    void noteAsked(ClockMap unsigned, long nowMillis) {
        if (haveArrived.test(watched)) {
            watched = unsigned;
            sinceMillis = nowMillis;
        }
        askedMillis = nowMillis;
    }

    boolean isLasting(long nowMillis) {
        return askedMillis - sinceMillis >= LASTING_MILLIS
                && nowMillis - askedMillis <= LONGEST_PAUSE_MILLIS
                && !haveArrived.test(watched);
    }
}
