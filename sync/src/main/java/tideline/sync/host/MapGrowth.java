package tideline.sync.host;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import tideline.clock.ClockMap;
import tideline.clock.Tag;

/**
 * Bounds how many heads callers may add to this replica's map. Every link carries the whole map and nothing ever takes
 * a made-up writer out of it, so a thief could otherwise make it too large for any link, for good.
 *
 * <p>A peer that the operator named is not counted, since it has made this check itself. A caller may be a thief, or an
 * honest replica that passes on what a thief gave it. So each has a little room of its own, which a thief cannot use up,
 * and for an hour after a revocation there is room for all that a thief can have left at 60 depots. Thread-safe.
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
    private static final int LIMIT_AFTER_REVOCATION = 80_000;
    private static final long HOUR_MILLIS = 60 * 60_000;

    private final Host host;
    private final Map<String, Set<Long>> addedByName = new HashMap<>();
    private int mostHeads;
    private int writersAtFirstOffer;
    private long renewMillis;
    private long digest;

    public MapGrowth(Host host, ClockMap atStart) {
        this.host = host;
        digest = host.revocations().digest();
        renew(atStart);
    }

    /** A snapshot brings its writers' names into the lineage, on the heap and for good, even if it is never finished. */
    public synchronized boolean allowsSnapshot(ClockMap newest, ClockMap offered, int writers) {
        review(newest);
        writersAtFirstOffer = Math.min(writersAtFirstOffer, writers);
        return offered.size() <= Math.max(mostHeads, newest.size()) + HEADS_A_DAY
                && writers - writersAtFirstOffer <= 2 * HEADS_OF_A_FLEET;
    }

    /** Whether a caller's writes may take the map from one to the other. Asking again takes no more room. */
    public synchronized boolean allows(String caller, ClockMap before, ClockMap after) {
        review(before);
        if (after.size() <= Math.max(mostHeads, before.size())) {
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
    public synchronized void review(ClockMap newest) {
        if (digest != host.revocations().digest()) {
            digest = host.revocations().digest();
            renew(newest);
            mostHeads = Math.max(mostHeads, LIMIT_AFTER_REVOCATION);
            renewMillis = host.loop().nowMillis() + HOUR_MILLIS;
        } else if (host.loop().nowMillis() >= renewMillis) {
            renew(newest);
        }
    }

    private void renew(ClockMap newest) {
        mostHeads =
                newest.size() < NEARLY_EMPTY ? HEADS_OF_A_FLEET : Math.max(LEAST_LIMIT, newest.size() + HEADS_A_DAY);
        writersAtFirstOffer = Integer.MAX_VALUE;
        addedByName.clear();
        renewMillis = host.loop().nowMillis() + 24 * HOUR_MILLIS;
    }
}
