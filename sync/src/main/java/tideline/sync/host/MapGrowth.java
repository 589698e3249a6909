package tideline.sync.host;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import tideline.clock.ClockMap;
import tideline.clock.Tag;

/**
 * Bounds how many heads callers may add to this replica's map. Every link carries the whole map and nothing ever takes
 * a made-up writer out of it, so a thief could otherwise make it too large for any link, for good.
 *
 * <p>A peer that the operator named is not counted, since it has made this check itself. A caller may be a thief, or an
 * honest replica that passes on what a thief gave it. So each has a little room of its own, which a thief cannot use up.
 * For an hour after a revocation, the depots that were known before it have room for all that a thief can have left at 60
 * depots. Other callers have far less, or a second thief could give that much to each. Thread-safe.
 */
public final class MapGrowth {
    public static final String REFUSAL =
            "it brings more new writers than callers may in a day. A revocation or a restart makes more room";

    /** A replica with fewer heads may be about to take a whole fleet from a caller. */
    private static final int NEARLY_EMPTY = 100;

    /** Four times the fleet that this was built for. */
    private static final int HEADS_OF_A_FLEET = 10_000;

    private static final int LEAST_LIMIT = 3_000;
    private static final int HEADS_A_DAY = 1_000;
    private static final int HEADS_FOR_A_NAME = 100;

    /** From here on there is no more room for callers together, or a patient thief could add any number. */
    private static final int HIGHEST_DAILY_LIMIT = 2 * HEADS_OF_A_FLEET;

    private static final int HEADS_AFTER_REVOCATION = 4_000;
    private static final int FELLOWS_HEADS_AFTER_REVOCATION = 80_000;
    private static final long HOUR_MILLIS = 60 * 60_000;

    private final LongSupplier nowMillis;
    private final LongSupplier revocationsDigest;
    private final Map<String, Set<Long>> addedByName = new HashMap<>();
    private List<String> knownDepots = List.of();
    private List<String> fellowsAtRevocation = List.of();
    private int mostHeads;
    private int mostHeadsFromFellows;
    private int writersAtFirstOffer;
    private long renewMillis;
    private long digest;

    public MapGrowth(LongSupplier nowMillis, LongSupplier revocationsDigest, ClockMap atStart) {
        this.nowMillis = nowMillis;
        this.revocationsDigest = revocationsDigest;
        digest = revocationsDigest.getAsLong();
        renew(atStart);
    }

    /** A snapshot brings its writers' names into the lineage, on the heap and for good, even if it is never finished. */
    public synchronized boolean allowsSnapshot(String caller, ClockMap newest, ClockMap offered, int writers) {
        review(newest);
        writersAtFirstOffer = Math.min(writersAtFirstOffer, writers);
        return offered.size() <= Math.max(mostHeadsFrom(caller), newest.size()) + HEADS_A_DAY
                && writers - writersAtFirstOffer <= 2 * HEADS_OF_A_FLEET;
    }

    /** Whether a caller's writes may take the map from one to the other. Asking again takes no more room. */
    public synchronized boolean allows(String caller, ClockMap before, ClockMap after) {
        review(before);
        if (after.size() <= Math.max(mostHeadsFrom(caller), before.size())) {
            return true;
        }
        Set<Long> added = new HashSet<>(addedByName.getOrDefault(caller, Set.of()));
        after.heads().stream()
                .map(Tag::clock)
                .filter(clock -> before.headTick(clock) == 0)
                .forEach(added::add);
        if (added.size() > HEADS_FOR_A_NAME) {
            return false;
        }
        addedByName.put(caller, added);
        return true;
    }

    /** Called now and then besides, so that the hour starts with the revocation, and not with a thief's next try. */
    public synchronized void review(ClockMap newest, List<String> depots) {
        review(newest);
        knownDepots = depots;
    }

    private void review(ClockMap newest) {
        if (digest != revocationsDigest.getAsLong()) {
            digest = revocationsDigest.getAsLong();
            renew(newest);
            mostHeads = Math.max(mostHeads, newest.size() + HEADS_AFTER_REVOCATION);
            mostHeadsFromFellows = newest.size() + FELLOWS_HEADS_AFTER_REVOCATION;
            fellowsAtRevocation = knownDepots;
            renewMillis = nowMillis.getAsLong() + HOUR_MILLIS;
        } else if (nowMillis.getAsLong() >= renewMillis) {
            renew(newest);
        }
    }

    private int mostHeadsFrom(String caller) {
        return fellowsAtRevocation.contains(caller) ? mostHeadsFromFellows : mostHeads;
    }

    private void renew(ClockMap newest) {
        mostHeads = newest.size() < NEARLY_EMPTY
                ? HEADS_OF_A_FLEET
                : Math.clamp(newest.size() + HEADS_A_DAY, LEAST_LIMIT, HIGHEST_DAILY_LIMIT);
        fellowsAtRevocation = List.of();
        writersAtFirstOffer = Integer.MAX_VALUE;
        addedByName.clear();
        renewMillis = nowMillis.getAsLong() + 24 * HOUR_MILLIS;
    }
}
