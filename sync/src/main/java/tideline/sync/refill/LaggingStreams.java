package tideline.sync.refill;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tideline.sync.host.Environment;
import tideline.sync.link.Session;

/**
 * The part of a {@link LastFetch} that no map names. A streaming peer sends its map only as the link comes up, and announces
 * later writes by positions in its log. Those mean nothing once the link has ended, so if it was a depot's, whichever depots
 * are linked next must deliver in its place. On the loop.
 */
final class LaggingStreams {
    private final Environment env;
    private final long depotsAsOfMillis;
    private final Map<Session, Long> awaitedSinceMillis = new LinkedHashMap<>();
    private final Set<String> cutDepots = new LinkedHashSet<>();

    /** @param depotsAsOfMillis depots must also deliver what they come to hold until then */
    LaggingStreams(Environment env, List<Session> linked, long depotsAsOfMillis) {
        this.env = env;
        this.depotsAsOfMillis = depotsAsOfMillis;
        linked.forEach(this::await);
    }

    void takeOver(LaggingStreams earlier) {
        earlier.awaitedSinceMillis.keySet().forEach(this::await);
        cutDepots.addAll(earlier.cutDepots);
    }

    Stream<String> holders() {
        return Stream.concat(awaitedSinceMillis.keySet().stream().map(Session::name), cutDepots.stream());
    }

    void review(List<Session> linked, Predicate<String> isRetired) {
        Set<Session> up = new LinkedHashSet<>(linked);
        awaitedSinceMillis.entrySet().removeIf(each -> hasDelivered(each.getKey(), each.getValue()));
        awaitedSinceMillis.keySet().stream()
                .filter(peer -> peer.isDepot() && !up.contains(peer))
                .forEach(peer -> cutDepots.add(peer.name()));
        awaitedSinceMillis.keySet().retainAll(up);
        cutDepots.removeIf(isRetired);
        if (!cutDepots.isEmpty() && linked.stream().anyMatch(Session::isDepot)) {
            cutDepots.clear();
            linked.stream().filter(Session::isDepot).forEach(this::await);
        }
    }

    private boolean hasDelivered(Session peer, long sinceMillis) {
        return (env.nowMillis() >= sinceMillis && peer.heard().hasDeliveredAsOf(sinceMillis))
                || peer.mayBeUnableToServe();
    }

    private void await(Session peer) {
        awaitedSinceMillis.putIfAbsent(
                peer, peer.isDepot() ? Math.max(env.nowMillis(), depotsAsOfMillis) : env.nowMillis());
    }
}
