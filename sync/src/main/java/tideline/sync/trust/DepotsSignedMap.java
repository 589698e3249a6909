package tideline.sync.trust;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.log.LogExtent;
import tideline.sync.host.Environment;
import tideline.sync.host.Signatures;

/** A depot's latest signed map, which all its trains share. It is signed again only when a stream has passed it, or it has lapsed. On the loop. */
final class DepotsSignedMap {
    /**
     * @param number from 1
     * @param ancestors the last ticks of the clocks that have closed since the edition before, which no head names
     * @param lastWithAncestors the number of the latest edition that had any
     */
    record Edition(
            long number, LogExtent log, SignedMap heads, Optional<SignedMap> ancestors, long lastWithAncestors) {}

    private final Environment env;
    private @Nullable Edition latest;

    DepotsSignedMap(Environment env) {
        this.env = env;
    }

    /** One that covers the log before this position, and every snapshot that has been installed. */
    Edition through(long position, Signatures signatures) {
        LogExtent log = env.log().extent();
        Edition last = latest;
        if (last != null
                && last.log().end() >= position
                && last.log().oldest().equals(log.oldest())
                && !last.heads().hasLapsed(signatures)) {
            return last;
        }
        long number = last == null ? 1 : last.number() + 1;
        Optional<SignedMap> ancestors = last == null
                ? Optional.empty()
                : signIfAny(
                        CarriedSignatures.ancestorsBeyond(
                                env.causalContext(last.heads().writes()), log.newest()),
                        signatures);
        long lastWithAncestors = ancestors.isPresent() ? number : last == null ? 0 : last.lastWithAncestors();
        latest = new Edition(number, log, SignedMap.sign(log.newest(), signatures), ancestors, lastWithAncestors);
        return latest;
    }

    static Optional<SignedMap> signIfAny(ClockMap writes, Signatures signatures) {
        return writes.isEmpty() ? Optional.empty() : Optional.of(SignedMap.sign(writes, signatures));
    }
}
