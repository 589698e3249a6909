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
 * and all the room is given afresh at each revocation and each start. Thread-safe.
 */
public final class MapGrowth {
    public static final String REFUSAL =
            "it brings more new writers than callers may, between one revocation or restart and the next";

    /** Four times the fleet that this was built for, so that an empty replica can take it all from a caller. */
    private static final int SHARED_HEADS = 10_000;

    private static final int HEADS_FOR_A_NAME = 100;

    private final Revocations revocations;
    private final Map<String, Set<Long>> addedByName = new HashMap<>();
    private int mostHeads;
    private int writersAtFirstOffer = Integer.MAX_VALUE;
    private long digest;

    public MapGrowth(Revocations revocations, ClockMap atStart) {
        this.revocations = revocations;
        digest = revocations.digest();
        mostHeads = atStart.size() + SHARED_HEADS;
    }

    /** A snapshot brings its writers' names into the lineage, on the heap and for good, even if it is never finished. */
    public synchronized boolean allowsSnapshot(ClockMap newest, ClockMap offered, int writers) {
        renewIfRevoked(newest);
        writersAtFirstOffer = Math.min(writersAtFirstOffer, writers);
        return offered.size() <= mostHeads + SHARED_HEADS && writers - writersAtFirstOffer <= 2 * SHARED_HEADS;
    }

    /** Whether a caller's writes may take the map from one to the other. Asking again takes no more room. */
    public synchronized boolean allows(String caller, ClockMap before, ClockMap after) {
        renewIfRevoked(before);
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

    private void renewIfRevoked(ClockMap newest) {
        if (digest != revocations.digest()) {
            digest = revocations.digest();
            mostHeads = newest.size() + SHARED_HEADS;
            writersAtFirstOffer = Integer.MAX_VALUE;
            addedByName.clear();
        }
    }
}
