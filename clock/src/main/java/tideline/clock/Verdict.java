package tideline.clock;

import java.util.List;
import java.util.Locale;

/**
 * What a source says about the map that a requester sent.
 *
 * <p>Maps are only partially ordered, so a requester can be ahead on one clock and behind on another. Whatever the
 * kind, short of {@link Kind#BELOW_CUTOFF}, the source goes on to serve the {@code missingWrites}.
 */
public record Verdict(Kind kind, long missingWrites) {
    public enum Kind {
        /** The two hold the same writes. */
        CURRENT,
        /** The requester lacks writes, all of which are in the source's log. */
        DELTA,
        /** The requester holds writes of a clock that the source holds none of. The source needs a delta back. */
        UNKNOWN,
        /** The requester holds later writes of a clock than the source does. The source needs a delta back. */
        AHEAD,
        /** The requester lacks writes that are no longer in the source's log. Only a snapshot can help. */
        BELOW_CUTOFF;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT).replace('_', '-');
        }
    }

    /**
     * Judges a requester from the maps alone. No log is read, so a refusal is as quick as a consent.
     *
     * @param heads the requester's newest map
     * @param held the same, with whatever else the requester is known to hold
     */
    public static Verdict of(ClockMap heads, CausalContext held, ClockMap oldest, ClockMap newest) {
        return of(heads, held, oldest, newest, new CausalContext(held.lineage(), newest));
    }

    /** @param source all that the source holds */
    public static Verdict of(
            ClockMap heads, CausalContext held, ClockMap oldest, ClockMap newest, CausalContext source) {
        long missing = held.countMissing(newest);
        if (!held.covers(oldest)) {
            return new Verdict(Kind.BELOW_CUTOFF, missing);
        }

        Kind kind = missing > 0 ? Kind.DELTA : Kind.CURRENT;
        List<Tag> doubtful = heads.notPlainlyIn(newest).heads();

        for (Tag head : doubtful) {
            if (!source.covers(head)) {
                if (source.tickOf(head.clock()) == 0) {
                    return new Verdict(Kind.UNKNOWN, missing);
                }
                kind = Kind.AHEAD;
            }
        }
        return new Verdict(kind, missing);
    }
}
