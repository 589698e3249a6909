package tideline.sync.link;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tideline.sync.Event;
import tideline.sync.local.Context;
import tideline.sync.receive.Sink;
import tideline.sync.wire.Message.TreePlace;
import tideline.sync.wire.Upstream;

/**
 * Chooses the one peer that a train with neighbours gets the fleet's writes from, and sends its own to: its depot, or
 * a neighbour. So trains that stand together form a tree, and only its root, the <em>fetcher</em>, streams with a
 * depot. A stream never sends back what it brought, so nothing is echoed. A wrong choice, even a loop, costs only time.
 * docs/neighbours.md has the rules.
 */
final class NeighbourTree {
    /** Long enough for the news of a lost parent to cross the yard, so that only the best orphan goes to the depot. */
    private static final long ORPHAN_MILLIS = 300;

    private static final long AVOID_MILLIS = 60_000;

    private sealed interface Phase {}

    /** Streams with its depot, if it has one. */
    private record Root() implements Phase {}

    private record Child(ParentCandidate parent) implements Phase {}

    /** Streams with its depot for a moment, in case that is quicker than this fetcher. */
    private record OnTrial(String fetcher, long untilMillis) implements Phase {}

    /** Streams with its children alone. */
    private record Orphan(long untilMillis) implements Phase {}

    private final Context context;
    private final Sink sink;
    private final Standing standing;
    private final DeliveryWatch watch;
    private final LinkTrial trial;

    /** In the order in which they came, so that it is a newcomer that has to move on. */
    private final List<Session> children = new ArrayList<>();

    /** Fetchers that this train does better without, and until when. */
    private final Map<String, Long> avoided = new HashMap<>();

    private Phase phase = new Root();
    private long lastLogEnd;

    NeighbourTree(Context context, Sink sink, Standing standing) {
        this.context = context;
        this.sink = sink;
        this.standing = standing;
        watch = new DeliveryWatch(context, sink.confirmations());
        trial = new LinkTrial(context);
    }

    static boolean isChild(Session session) {
        return session.link().isNeighbour() && session.isWantedByPeer();
    }

    void choose(List<Session> sessions) {
        var fitness = FetcherFitness.of(sink, sessions, answeringDepot(sessions), standing.isRestoring());
        List<ParentCandidate> candidates =
                candidatesAmong(sessions, fitness.asRoot().reachesDepot());
        phase = switch (phase) {
            case Child(var parent) -> review(parent, candidates);
            case Orphan(long untilMillis) when context.nowMillis() < untilMillis -> phase;
            case OnTrial(var fetcher, long untilMillis) ->
                context.nowMillis() < untilMillis ? phase : endTrial(fetcher);
            case Orphan _, Root _ ->
                best(candidates, candidate -> fitness.yieldsTo(candidate.upstream()))
                        .map(this::follow)
                        .orElseGet(Root::new);
        };
        children.removeIf(child -> !isChild(child) || !sessions.contains(child));
        sessions.stream()
                .filter(session -> isChild(session) && !children.contains(session))
                .forEach(children::add);
        TreePlace place = place(fitness);
        for (Session session : sessions) {
            session.want(
                    phase instanceof Child(var parent)
                            ? session == parent.session()
                            : !(phase instanceof Orphan) && session.isDepot());
            session.neighbouring().tell(place);
        }
    }

    void tick(List<Session> sessions) {
        sessions.stream()
                .filter(Session::isStreaming)
                .forEach(session -> session.neighbouring().tick());
        long logEnd = context.log().extent().end();
        if (logEnd != lastLogEnd) {
            // An idle fleet has no bytes to save, and should stay at rest.
            avoided.values().removeIf(untilMillis -> untilMillis <= context.nowMillis());
            lastLogEnd = logEnd;
        }
        if (!(phase instanceof Child(var parent) && answeringDepot(sessions) instanceof Session depot)) {
            watch.restart();
            trial.restart();
            return;
        }
        if (parent.hasBacklogAhead(context.tuning().liveWrites())) {
            // What this train waits for may be anywhere in that, and the fetcher may be queued at its depot.
            watch.restart();
        }
        if (watch.check(depot.heard().holding().newest()) instanceof String problem) {
            avoid(parent.upstream().root());
            phase = leave(problem);
        } else if (parent.upstream().backlog() == 0 || !parent.isRootWithFirstChild(context.name())) {
            trial.restart();
        } else if (trial.isDue(depot.heard().missingFromMap())) {
            context.report(new Event.Following(null, parent.name() + " is slow, so trying this train's own link"));
            phase = new OnTrial(parent.name(), context.nowMillis() + LinkTrial.TRIAL_MILLIS);
        }
    }

    private Phase endTrial(String fetcher) {
        if (!trial.hasSucceeded()) {
            return leave("this train's own link is no quicker");
        }
        avoid(fetcher);
        return new Root();
    }

    private void avoid(String fetcher) {
        avoided.put(fetcher, context.nowMillis() + AVOID_MILLIS);
    }

    private List<ParentCandidate> candidatesAmong(List<Session> sessions, boolean hasDepot) {
        // Such a depot would not tell a follower its map, and would start a stream to it anyway.
        if (sessions.stream().anyMatch(session -> !session.link().canTake(TreePlace.class))) {
            return List.of();
        }
        return ParentCandidate.among(sessions, context.name()).stream()
                .filter(candidate -> !hasDepot
                        || (candidate.upstream().reachesDepot()
                                && !avoided.containsKey(candidate.upstream().root())))
                .toList();
    }

    /** A fetcher's followers stay with it, however it ranks. Trees with no depot must join up wherever they touch. */
    private Phase review(ParentCandidate before, List<ParentCandidate> candidates) {
        if (!(best(candidates, each -> each.session() == before.session()).orElse(null)
                instanceof ParentCandidate parent)) {
            return leave(before.name() + " can no longer serve this train");
        }
        Upstream upstream = parent.upstream();
        if (!upstream.root().equals(before.upstream().root())) {
            watch.restart();
        }
        Predicate<ParentCandidate> isBetter = each -> each.upstream().root().equals(upstream.root())
                ? each.place().hasRoom() && parent.isTooFullFor(context.name())
                : !upstream.reachesDepot() && each.upstream().outranks(upstream);
        return best(candidates, isBetter).map(this::follow).orElseGet(() -> new Child(parent));
    }

    private Optional<ParentCandidate> best(List<ParentCandidate> candidates, Predicate<ParentCandidate> wanted) {
        return candidates.stream().filter(wanted).min(ParentCandidate.preferenceOf(context.name()));
    }

    private Phase follow(ParentCandidate parent) {
        Upstream upstream = parent.upstream();
        String reason = upstream.reachesDepot() ? upstream.root() + " fetches from a depot" : "it has no depot either";
        context.report(new Event.Following(parent.name(), reason));
        watch.restart();
        trial.restart();
        return new Child(parent);
    }

    /** The wait varies, or two trains that had chosen each other could do so again and again. */
    private Phase leave(String reason) {
        context.report(new Event.Following(null, reason));
        long waitMillis = ORPHAN_MILLIS + context.host().random().nextLong(ORPHAN_MILLIS / 3);
        context.loop().schedule(waitMillis, context::changed);
        return new Orphan(context.nowMillis() + waitMillis);
    }

    private TreePlace place(FetcherFitness fitness) {
        ParentCandidate parent = phase instanceof Child child ? child.parent() : null;
        Upstream upstream = switch (phase) {
            case Child child -> child.parent().upstream().through(context.name());
            // Or it could displace the fetcher by its name alone.
            case OnTrial _ -> fitness.asRoot().notFetching();
            case Root _, Orphan _ -> fitness.asRoot();
        };
        // Trains that are still looking for a place would otherwise find it with each other.
        boolean isPlaced = parent == null || parent.hasTakenOn(context.name());
        int followers = children.stream()
                .mapToInt(child -> 1 + child.link().followers())
                .sum();
        return new TreePlace(
                parent == null ? null : parent.name(),
                fitness.canServe() ? upstream : null,
                children.stream()
                        .limit(TreePlace.FAN_OUT)
                        .map(child -> child.link().name())
                        .toList(),
                isPlaced && children.size() < TreePlace.FAN_OUT,
                Math.min(followers, TreePlace.MOST_FOLLOWERS));
    }

    private static @Nullable Session answeringDepot(List<Session> sessions) {
        return sessions.stream()
                .filter(Session::isDepot)
                .filter(Tree::answers)
                .findFirst()
                .orElse(null);
    }
}
