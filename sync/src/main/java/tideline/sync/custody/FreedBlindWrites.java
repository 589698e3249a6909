package tideline.sync.custody;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.log.outbox.Parcel;
import tideline.sync.host.Environment;

/**
 * This replica's blind writes that it has logged without their needs, on an operator's word. A peer that has those needs
 * would show the replaced values beside them if they came in a stream. So the stream waits while the original parcels go
 * ahead, and the peer removes those values as it admits them. Thread-safe.
 */
public final class FreedBlindWrites {
    /** For a peer that admits no parcel, or cannot settle one. It is less than a peer waits for a silent stream. */
    private static final long LONGEST_WAIT_MILLIS = 20_000;

    private final Environment env;
    private final Map<Long, ClockMap> firstNeedsByClock = new HashMap<>();
    private final Set<Long> freedClocks = new HashSet<>();
    private final Map<String, Long> waitsUntilMillisByPeer = new HashMap<>();
    private ClockMap lastTags = ClockMap.EMPTY;

    FreedBlindWrites(Environment env) {
        this.env = env;
    }

    /** The last writes of every parcel that has lost needs, be it blind or not. A peer may have parked them with those needs. */
    public synchronized ClockMap lastTags() {
        return lastTags;
    }

    synchronized void add(Parcel parcel) {
        lastTags = parcel.lacksNeeds() ? lastTags.union(parcel.lastTags()) : lastTags;
        if (parcel.isBlind() && Clock.isBound(parcel.lastTags().clock(0), env.name())) {
            long clock = parcel.lastTags().clock(0);
            if (parcel.lacksNeeds()) {
                freedClocks.add(clock);
            } else {
                firstNeedsByClock.putIfAbsent(clock, parcel.needs());
            }
        }
    }

    public synchronized boolean isEmpty() {
        return freedClocks.isEmpty();
    }

    /**
     * Whether a stream's next message must wait. On the loop.
     *
     * @param unsettled the last writes of that message, as far as they are unsettled
     */
    public synchronized boolean holdBack(String peer, ClockMap unsettled, Predicate<ClockMap> isHeldByPeer) {
        boolean hasAny = unsettled.heads().stream()
                .anyMatch(last -> freedClocks.contains(last.clock())
                        && firstNeedsByClock.get(last.clock()) instanceof ClockMap needs
                        && isHeldByPeer.test(needs));
        if (hasAny) {
            waitsUntilMillisByPeer.putIfAbsent(peer, env.nowMillis() + LONGEST_WAIT_MILLIS);
        }
        return hasAny && areHeldBackFrom(peer);
    }

    /** If so, that peer must be sent parcels. On the loop. */
    public synchronized boolean areHeldBackFrom(String peer) {
        return env.nowMillis() < waitsUntilMillisByPeer.getOrDefault(peer, Long.MIN_VALUE);
    }
}
