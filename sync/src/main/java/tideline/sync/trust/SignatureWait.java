package tideline.sync.trust;

import java.util.function.BooleanSupplier;
import java.util.function.Function;
import tideline.clock.ClockMap;

/**
 * Tells a lasting wait for signatures, in one direction of a link, from the short waits that honest trains often have. Both
 * ends go by the receiver's requests for those signatures, so they agree. On the loop.
 */
final class SignatureWait {
    private static final long LASTING_MILLIS = 15_000;

    /** The requests pause while a stream begins again. */
    private static final long LONGEST_PAUSE_MILLIS = 5_000;

    private final Function<ClockMap, BooleanSupplier> watch;

    // Whether the unsigned writes that are being watched have arrived, and since when they are watched.
    private BooleanSupplier haveArrived = () -> true;
    private long sinceMillis;

    private long askedMillis;

    /** @param watch is given some writes as they are asked for, and returns what tells whether they have arrived */
    SignatureWait(Function<ClockMap, BooleanSupplier> watch) {
        this.watch = watch;
    }

    void noteAsked(ClockMap unsigned, long nowMillis) {
        if (haveArrived.getAsBoolean()) {
            haveArrived = watch.apply(unsigned);
            sinceMillis = nowMillis;
        }
        askedMillis = nowMillis;
    }

    boolean isLasting(long nowMillis) {
        return askedMillis - sinceMillis >= LASTING_MILLIS
                && nowMillis - askedMillis <= LONGEST_PAUSE_MILLIS
                && !haveArrived.getAsBoolean();
    }
}
