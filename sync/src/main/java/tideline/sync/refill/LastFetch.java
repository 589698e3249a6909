package tideline.sync.refill;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tideline.clock.ClockMap;
import tideline.clock.TickSet;
import tideline.sync.host.Environment;
import tideline.sync.link.Session;

/**
 * What the linked peers hold when an operator accepts a loss. None of that is lost, so the replica fetches it first. A copy
 * of such a write would outlive the deletes that the peer has made of its original. A peer whose link drops is still waited
 * for, since it was there after the operator spoke. That ends only if it is retired, or the operator does without it. On the loop.
 */
final class LastFetch {
    /** A parcel can overtake the live writes that it follows. Within this time they reach the linked depots, or are overdue. */
    private static final long OVERTAKING_MILLIS = 5_000;

    private final Environment env;
    private final TickSet parked;
    private final LaggingStreams streams;
    private final Predicate<String> isRetired;
    private final Map<String, ClockMap> awaited = new LinkedHashMap<>();

    /**
     * @param parked a peer that links later is waited for only if it holds some of these
     * @param arrivedMillis when a peer last brought any parcel
     */
    LastFetch(Environment env, TickSet parked, long arrivedMillis, List<Session> linked, Predicate<String> isRetired) {
        this.isRetired = isRetired;
        this.env = env;
        this.parked = parked;
        streams =
                new LaggingStreams(env, linked, parked.isEmpty() ? Long.MIN_VALUE : arrivedMillis + OVERTAKING_MILLIS);
        linked.forEach(peer -> await(peer, peer.heard().announcement().newest()));
        review(linked);
    }

    /** A repeated command says nothing of a peer that is away for the moment. A linked one has said afresh what it holds. */
    void takeOver(LastFetch earlier, List<Session> linked) {
        streams.takeOver(earlier.streams);
        earlier.awaited.forEach((name, held) -> {
            if (isAway(name, linked)) {
                awaited.put(name, held);
            }
        });
        review(linked);
    }

    /** The names of the peers that have yet to deliver. */
    List<String> holders() {
        return Stream.concat(awaited.keySet().stream(), streams.holders())
                .distinct()
                .toList();
    }

    void review(List<Session> linked) {
        TickSet unlogged = parked.minus(env.logged());
        for (Session peer : linked) {
            if (peer.mayBeUnableToServe()) {
                awaited.remove(peer.name());
            } else if (!unlogged.isEmpty()) {
                await(peer, unlogged.within(peer.copies().writes()).lastTags());
            }
        }
        awaited.values().removeIf(env.logged()::covers);
        awaited.keySet().removeIf(name -> isRetired.test(name) && isAway(name, linked));
        streams.review(linked, isRetired);
        Set<String> holders = new HashSet<>(holders());
        linked.stream()
                .filter(peer -> holders.contains(peer.name()))
                .forEach(peer -> peer.inbound().makeLastResort());
    }

    private static boolean isAway(String name, List<Session> linked) {
        return linked.stream().noneMatch(peer -> peer.name().equals(name));
    }

    private void await(Session peer, ClockMap held) {
        awaited.merge(peer.name(), held.notPlainlyIn(env.newest()), ClockMap::union);
    }
}
