package tideline.sync.refill;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import tideline.clock.ClockMap;
import tideline.sync.host.Environment;
import tideline.sync.link.Session;
import tideline.sync.wire.GatherMessage.Gather;

/**
 * One replica's part in collecting the writes in reach: it passes the request on to its peers, and logs what they answer with.
 * Some train in a large fleet is always leaving or stuck, so unlike {@link LastFetch} it stops waiting for a peer that
 * delivers nothing. On the loop.
 */
final class Gathering {
    /** Enough for a train to change depots, and for the new one to settle for its snapshot. */
    static final long PATIENCE_MILLIS = 20_000;

    private static final class Source {
        ClockMap writes;
        long activeMillis;
        boolean wasAsked;
        boolean hasAnswered;

        Source(ClockMap writes, long activeMillis) {
            this.writes = writes;
            this.activeMillis = activeMillis;
        }
    }

    private final Environment env;
    private final Gather request;
    private final Set<Session> met = new LinkedHashSet<>();
    private final Map<Session, Source> awaited = new LinkedHashMap<>();
    private final long openedMillis;
    private boolean hasBegun;

    Gathering(Environment env, Gather request) {
        this.env = env;
        this.request = request;
        openedMillis = env.nowMillis();
    }

    boolean isRecent() {
        return env.nowMillis() - openedMillis < PATIENCE_MILLIS;
    }

    void onAnswer(Session peer, ClockMap writes) {
        if (awaited.get(peer) instanceof Source source && !source.hasAnswered) {
            source.hasAnswered = true;
            source.writes = writes.notPlainlyIn(env.newest());
            source.activeMillis = env.nowMillis();
        }
    }

    /**
     * Returns whether it is over.
     *
     * @param canBeAsked an earlier release cannot, and is awaited only for what it has announced
     */
    boolean advance(List<Session> linked, Predicate<Session> canBeAsked, boolean isInstalling) {
        boolean isFetchingFromDepot = linked.stream().anyMatch(peer -> peer.isDepot() && isDelivering(peer));
        for (Session peer : linked) {
            if (met.add(peer) && (!hasBegun || peer.isDepot() || isAwaited(peer.name()))) {
                ClockMap announced = peer.heard().announcement().newest();
                awaited.put(peer, new Source(announced.notPlainlyIn(env.newest()), env.nowMillis()));
            }
            if (awaited.get(peer) instanceof Source source) {
                if (!source.wasAsked && canBeAsked.test(peer)) {
                    source.wasAsked = true;
                    peer.link().send(request);
                }
                // A depot's writes may come through any other depot.
                if (isInstalling
                        || isDelivering(peer)
                        || (peer.isDepot() && (owesAnswer(source) || isFetchingFromDepot))) {
                    source.activeMillis = env.nowMillis();
                }
                if (request.isFromDepot() && !env.logged().covers(source.writes)) {
                    peer.inbound().makeLastResort();
                }
            }
        }
        hasBegun = true;
        Set<Session> up = new LinkedHashSet<>(linked);
        awaited.entrySet().removeIf(each -> isOver(each.getKey(), each.getValue(), up));
        return awaited.isEmpty();
    }

    private boolean isOver(Session peer, Source source, Set<Session> up) {
        // A depot stands for all the replicas behind it, so it gets time to link again, and is then asked afresh.
        boolean isExpected = up.contains(peer)
                || (peer.isDepot()
                        && up.stream().noneMatch(other -> other.name().equals(peer.name())));
        boolean maySayMore = isExpected && (owesAnswer(source) || !peer.state().isBriefed());
        return env.nowMillis() - source.activeMillis >= PATIENCE_MILLIS
                || (!maySayMore && env.logged().covers(source.writes));
    }

    private boolean isAwaited(String name) {
        return awaited.keySet().stream().anyMatch(peer -> peer.name().equals(name));
    }

    private static boolean owesAnswer(Source source) {
        return source.wasAsked && !source.hasAnswered;
    }

    private static boolean isDelivering(Session peer) {
        return peer.inbound().missingWrites() > 0
                && !peer.inbound().hasFailed()
                && !peer.mayBeUnableToServe()
                && (peer.inbound().hasLoggedWithin(PATIENCE_MILLIS)
                        || peer.isInLongFrame()
                        || !peer.inbound().hasNothingStaged());
    }
}
