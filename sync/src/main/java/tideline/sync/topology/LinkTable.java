package tideline.sync.topology;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.sync.link.Link;
import tideline.sync.link.Session;
import tideline.sync.wire.Message.Hello;

/** A replica's open links, and the sessions of those that are up. */
final class LinkTable {
    /** Clones share a name, and a tunnel's end lets several attempts through at once. But each link takes memory. */
    private static final int MOST_FOR_A_NAME = 6;

    private final List<Link> links = new ArrayList<>();
    private final Map<Link, Session> byLink = new HashMap<>();

    /** Replaced, never changed, so that a link may close while they are being visited. */
    private List<Session> sessions = List.of();

    private List<Session> depots = List.of();
    private final Map<String, List<Session>> byName = new HashMap<>();

    /** A copy, for the same reason. */
    List<Link> links() {
        return List.copyOf(links);
    }

    /** Oldest first. */
    List<Session> sessions() {
        return sessions;
    }

    /** A neighbour's word says nothing about the fleet, and it sends no snapshots. */
    List<Session> withoutNeighbours() {
        return sessions.stream()
                .filter(session -> !session.link().isNeighbour())
                .toList();
    }

    /** The sessions with depots, oldest first. */
    List<Session> depots() {
        return depots;
    }

    int size() {
        return links.size();
    }

    Session sessionOf(Link link) {
        return Objects.requireNonNull(byLink.get(link));
    }

    boolean isUp(String name) {
        return byName.containsKey(name);
    }

    /** Whether there is a link to such a peer that is up, or is about to be. */
    boolean anyChosen(Predicate<Link> peer) {
        return links.stream().anyMatch(link -> link.hasProceeded() && link.hello() != null && peer.test(link));
    }

    /** Likewise for one boot of one peer. It searches all links only if that one is not up. */
    boolean isChosen(String name, long instance) {
        for (Session session : byName.getOrDefault(name, List.of())) {
            if (session.link().instance() == instance) {
                return true;
            }
        }
        return anyChosen(link -> link.instance() == instance && link.name().equals(name));
    }

    void add(Link link) {
        links.add(link);
    }

    void add(Session session) {
        byLink.put(session.link(), session);
        sessions = Stream.concat(sessions.stream(), Stream.of(session)).toList();
        index(session.link().name());
    }

    void remove(Link link) {
        links.remove(link);
        if (byLink.remove(link) instanceof Session closed) {
            sessions = sessions.stream().filter(session -> session != closed).toList();
            index(link.name());
        }
    }

    /** Ends a link of this one's peer if it has too many: the oldest that has not come up, or else the oldest. */
    void limitLinksOf(Link greeted) {
        List<Link> same = links.stream()
                .filter(link -> link != greeted
                        && link.address() == null
                        && link.hello() != null
                        && link.name().equals(greeted.name()))
                .toList();
        if (same.size() >= MOST_FOR_A_NAME) {
            same.stream()
                    .filter(link -> !link.hasBeenUp())
                    .findFirst()
                    .orElse(same.getFirst())
                    .drop("it has too many links");
        }
    }

    /** Whether an accepted link may go on. Two depots may dial each other at once, and must keep the same link. */
    boolean makeRoomFor(Link accepted, String ownName) {
        for (Link other : links()) {
            if (other != accepted && other.hasProceeded() && isSameInstance(other.hello(), accepted.hello())) {
                if (other.address() != null && ownName.compareTo(accepted.name()) < 0) {
                    return false;
                }
                other.drop("it has dialled again");
            }
        }
        return true;
    }

    private void index(String name) {
        List<Session> namesakes = sessions.stream()
                .filter(session -> session.link().name().equals(name))
                .toList();
        namesakes.forEach(session -> session.supersede(session != namesakes.getLast()));
        byName.compute(name, (_, _) -> namesakes.isEmpty() ? null : namesakes);
        depots = sessions.stream().filter(Session::isDepot).toList();
    }

    private static boolean isSameInstance(@Nullable Hello one, @Nullable Hello other) {
        return one != null
                && other != null
                && one.instance() == other.instance()
                && one.name().equals(other.name());
    }
}
