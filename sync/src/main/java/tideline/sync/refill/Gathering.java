package tideline.sync.refill;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.sync.host.Environment;
import tideline.sync.link.Session;
import tideline.sync.wire.GatherMessage.Gather;
import tideline.sync.wire.GatherMessage.Gathered;
import tideline.sync.wire.GatherMessage.Heard;

/**
 * One replica's part in collecting the writes in reach: it passes the request on to its peers, and logs what they answer with.
 * Some train in a large fleet is always leaving or stuck, so unlike {@link LastFetch} it stops waiting for a peer that
 * delivers nothing. On the loop.
 *
 * <p>The writes in a log that was {@linkplain SetAsideLogs set aside} can be logged only after those that they follow. So a
 * replica with such writes first catches up with its asker. So does a depot that is being filled, for those beyond it.
 *
 * <pre>
 * Refilling -> Asking    the asker has delivered
 * Asking    -> Placing   so have the other peers</pre>
 */
final class Gathering {
    /** Enough for a train to change depots, and for the new one to settle for its snapshot. */
    static final long PATIENCE_MILLIS = 20_000;

    /**
     * A depot does not believe what a train says of other depots. So a request that a neighbour brings must not reach them
     * before the one that they pass on among themselves.
     */
    private static final long DEPOTS_LEAD_MILLIS = 2_000;

    private static final class Source {
        ClockMap writes;
        long activeMillis;
        boolean wasAsked;
        boolean hasAnswered;
        List<Heard> heard = List.of();

        Source(ClockMap writes, long activeMillis) {
            this.writes = writes;
            this.activeMillis = activeMillis;
        }
    }

    private sealed interface Phase {}

    private record Refilling(ClockMap writes, long activeMillis) implements Phase {}

    private record Asking() implements Phase {}

    private record Placing(long sinceMillis) implements Phase {}

    private final Environment env;
    private final SetAsideLogs setAside;
    private final Gather request;
    private final Set<Session> met = new LinkedHashSet<>();
    private final Map<Session, Source> awaited = new LinkedHashMap<>();
    private final List<Heard> heard = new ArrayList<>();
    private final long openedMillis;
    private final long depotsAskedFromMillis;
    private final ClockMap loggedAtFirst;
    private Phase phase;
    private boolean isSalvageLeftBeyond;
    private boolean hasBegun;

    /** @param asker null at the replica that has the command */
    Gathering(Environment env, SetAsideLogs setAside, Gather request, @Nullable Session asker) {
        this.env = env;
        this.setAside = setAside;
        this.request = request;
        openedMillis = env.nowMillis();
        boolean isFromNeighbour = asker != null && !asker.isDepot() && !env.isDepot();
        depotsAskedFromMillis = openedMillis + (isFromNeighbour ? DEPOTS_LEAD_MILLIS : 0);
        loggedAtFirst = env.newest();
        phase = asker != null
                        && !asker.mayBeUnableToServe()
                        && (setAside.holdWaitingWrites()
                                || (env.isDepot() && asker.state().isMapIncomplete()))
                ? new Refilling(asker.heard().announcement().newest(), env.nowMillis())
                : new Asking();
    }

    boolean isRecent() {
        return !hasLostPatience(openedMillis);
    }

    /** Whether set-aside writes are still waiting, here or at a replica that has answered. */
    boolean leavesSalvage() {
        return isSalvageLeftBeyond || setAside.holdWaitingWrites();
    }

    /** Whether the writes that have come meanwhile may let another replica log some that it has set aside. */
    boolean isWorthRepeating() {
        return isSalvageLeftBeyond && !env.newest().equals(loggedAtFirst);
    }

    /** The members beyond this replica whose writes have all been logged here. */
    List<Heard> heard() {
        return heard;
    }

    /** @param vouchedFor the members that count as heard once the answer's writes are logged */
    void onAnswer(Session peer, Gathered answer, List<Heard> vouchedFor) {
        isSalvageLeftBeyond |= answer.leavesSalvage();
        if (awaited.get(peer) instanceof Source source && !source.hasAnswered) {
            source.hasAnswered = true;
            source.heard = vouchedFor;
            source.writes = answer.writes().notPlainlyIn(env.newest());
            source.activeMillis = env.nowMillis();
        }
    }

    /**
     * Returns whether it is over.
     *
     * @param asker null at the replica that has the command.
     * @param canBeAsked whether a peer has sent its standing yet
     */
    boolean advance(
            List<Session> linked, @Nullable Session asker, Predicate<Session> canBeAsked, boolean isInstalling) {
        if (phase instanceof Refilling(ClockMap writes, long activeMillis)) {
            if (env.logged().covers(writes) || hasLostPatience(activeMillis)) {
                phase = new Asking();
            } else if (isInstalling
                    || linked.stream()
                            .anyMatch(peer -> (peer.isDepot() || isSameProcess(peer, asker)) && isDelivering(peer))) {
                phase = new Refilling(writes, env.nowMillis());
            }
        }
        List<Session> sources =
                linked.stream().filter(peer -> !isSameProcess(peer, asker)).toList();
        if (phase instanceof Asking && ask(sources, canBeAsked, isInstalling)) {
            phase = new Placing(env.nowMillis());
        }
        return phase instanceof Placing(long sinceMillis) && setAside.isDoneAsOf(sinceMillis);
    }

    /** An asker may link again, and a copy of its machine may have other members behind it. */
    static boolean isSameProcess(Session peer, @Nullable Session asker) {
        return asker != null
                && peer.name().equals(asker.name())
                && peer.link().instance() == asker.link().instance();
    }

    /** Returns whether no peer is awaited any more. */
    private boolean ask(List<Session> linked, Predicate<Session> canBeAsked, boolean isInstalling) {
        boolean isFetchingFromDepot = linked.stream().anyMatch(peer -> peer.isDepot() && isDelivering(peer));
        for (Session peer : linked) {
            if (met.add(peer) && (!hasBegun || peer.isDepot() || isAwaited(peer.name()))) {
                ClockMap announced = peer.heard().announcement().newest();
                awaited.put(peer, new Source(announced.notPlainlyIn(env.newest()), env.nowMillis()));
            }
            if (awaited.get(peer) instanceof Source source) {
                if (!source.wasAsked && canBeAsked.test(peer) && !isTooEarlyToAsk(peer)) {
                    source.wasAsked = true;
                    if (peer.heard().announcement().restoring() && !peer.told().isMapCurrent()) {
                        peer.told().sendMap(false);
                    }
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
        awaited.entrySet().removeIf(each -> {
            boolean isOver = isOver(each.getKey(), each.getValue(), up);
            if (isOver && hasDelivered(each.getKey(), each.getValue())) {
                heard.addAll(each.getValue().heard);
            }
            return isOver;
        });
        return awaited.isEmpty();
    }

    private boolean isOver(Session peer, Source source, Set<Session> up) {
        // A depot stands for all the replicas behind it, so it gets time to link again, and is then asked afresh.
        boolean isExpected = up.contains(peer)
                || (peer.isDepot()
                        && up.stream().noneMatch(other -> other.name().equals(peer.name())));
        boolean maySayMore = isExpected
                && (owesAnswer(source) || isTooEarlyToAsk(peer) || !peer.state().isBriefed());
        return hasLostPatience(source.activeMillis) || (!maySayMore && hasDelivered(peer, source));
    }

    /** A stranded train has handed over its parcels, and can give nothing else. */
    private boolean hasDelivered(Session peer, Source source) {
        return env.logged().covers(source.writes) || peer.inbound().isStranded();
    }

    private boolean isTooEarlyToAsk(Session peer) {
        return peer.isDepot() && env.nowMillis() < depotsAskedFromMillis;
    }

    private boolean hasLostPatience(long activeMillis) {
        return env.nowMillis() - activeMillis >= PATIENCE_MILLIS;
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
