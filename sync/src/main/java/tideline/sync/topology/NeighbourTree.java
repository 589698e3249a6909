package tideline.sync.topology;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tideline.sync.custody.Confirmations;
import tideline.sync.host.Environment;
import tideline.sync.link.Session;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.state.ReplicaStateTracker;
import tideline.sync.wire.Message.TreePlace;
import tideline.sync.wire.Upstream;

/**
 * Chooses the one peer that a train with neighbours gets the fleet's writes from, and sends its own to: its depot, or
 * a neighbour. So trains that stand together form a tree, and only its root, the <em>fetcher</em>, streams with a
 * depot. A stream never sends back what it brought, so nothing is echoed. A wrong choice, even a loop, costs only time.
 * docs/neighbours.md has the rules.
 */
public final class NeighbourTree implements StreamTree {
    /** Long enough for the news of a lost parent to cross the yard, so that only the best orphan goes to the depot. */
    private static final long ORPHAN_MILLIS = 300;

    /** Long enough for a crowd to spread down a tree. A child that is left over after it has nowhere else to go. */
    private static final long CROWDED_MILLIS = 1_000;

    private sealed interface Phase {}

    /** Streams with its depot, if it has one. */
    private record Root() implements Phase {}

    /** @param streams false while it waits to be taken on, since all that look for a place at once find the same one */
    private record Child(ParentCandidate parent, long sinceMillis, boolean streams) implements Phase {}

    /** Streams with its depot for a moment, in case that is quicker than this fetcher. */
    private record OnTrial(ParentCandidate fetcher, long untilMillis) implements Phase {}

    /** Streams with its children alone. */
    private record Orphan(long untilMillis) implements Phase {}

    private final Environment env;
    private final BooleanSupplier canLog;
    private final ReplicaStateTracker stateTracker;
    private final FollowerWatchdog watch;
    private final OwnLinkTrial trial;
    private final FetcherBlocklist blocklist;

    /** In the order in which they came, so that it is a newcomer that has to move on. */
    private final List<Session> children = new ArrayList<>();

    private Phase phase = new Root();

    /** @param canLog false while the disk is full, or a snapshot is being installed */
    public NeighbourTree(
            Environment env, Confirmations confirmations, BooleanSupplier canLog, ReplicaStateTracker stateTracker) {
        this.env = env;
        this.canLog = canLog;
        this.stateTracker = stateTracker;
        watch = new FollowerWatchdog(env, confirmations);
        trial = new OwnLinkTrial(env, confirmations);
        blocklist = new FetcherBlocklist(env);
    }

    /** Whether the peer has chosen this train for its parent. It may not have asked for a stream yet. */
    static boolean isChild(Session session, String self) {
        return session.neighbouring().peerPlace() instanceof TreePlace place && self.equals(place.parent());
    }

    @Override
    public void choose(List<Session> sessions) {
        var fitness = FetcherFitness.of(
                env,
                canLog.getAsBoolean(),
                sessions,
                answeringDepot(sessions),
                !stateTracker.memory().own().isBootstrapped());
        List<ParentCandidate> candidates =
                candidatesAmong(sessions, fitness.asRoot().reachesDepot());
        phase = switch (phase) {
            case Child child -> review(child, candidates);
            case Orphan(long untilMillis) when env.nowMillis() < untilMillis -> phase;
            case OnTrial(var fetcher, long untilMillis) ->
                env.nowMillis() < untilMillis ? phase : endTrial(fetcher.name());
            case Orphan _, Root _ ->
                best(candidates, candidate -> fitness.yieldsTo(candidate.upstream()))
                        .map(this::follow)
                        .orElseGet(Root::new);
        };
        children.removeIf(child -> !isChild(child, env.name()) || !sessions.contains(child));
        sessions.stream()
                .filter(session -> isChild(session, env.name()) && !children.contains(session))
                .forEach(children::add);
        TreePlace place = place(fitness);
        for (Session session : sessions) {
            session.want(
                    phase instanceof Child child
                            ? child.streams() && session == child.parent().session()
                            : !(phase instanceof Orphan) && session.isDepot());
            session.neighbouring().tell(place);
        }
    }

    @Override
    public void onTimer(List<Session> sessions) {
        sessions.stream()
                .filter(Session::isStreaming)
                .forEach(session -> session.neighbouring().shareHeldByDepots());
        blocklist.onTimer();
        if (phase instanceof OnTrial) {
            return;
        }
        if (!(phase instanceof Child(var parent, var _, var _) && answeringDepot(sessions) instanceof Session depot)) {
            watch.restart();
            trial.restart();
            return;
        }
        // What this train waits for may be anywhere in a backlog, and the fetcher may be queued at its depot.
        long liveWrites = env.tuning().liveWrites();
        if (parent.hasDownloadAhead(liveWrites)) {
            watch.restart();
        } else if (parent.hasUploadAhead(liveWrites)) {
            watch.restartUpload();
        }
        if (watch.check(depot.heard().announcement().newest()) instanceof String problem) {
            blocklist.avoid(parent.upstream().root());
            phase = leave(problem);
        } else if (!parent.mayBeBottleneckOf(env, depot.heard().deadlines().overdueWrite(env.nowMillis()) != null)) {
            trial.restart();
        } else if (trial.isDue(depot.heard().missingFromMap())) {
            env.report(new ReplicaEvent.Following(null, parent.name() + " is slow, so trying this train's own link"));
            phase = new OnTrial(parent, env.nowMillis() + OwnLinkTrial.TRIAL_MILLIS);
        }
    }

    private Phase endTrial(String fetcher) {
        if (!trial.hasSucceeded()) {
            return leave("this train's own link is no quicker");
        }
        blocklist.avoid(fetcher);
        return new Root();
    }

    private List<ParentCandidate> candidatesAmong(List<Session> sessions, boolean hasDepot) {
        return ParentCandidate.among(
                        sessions, env.name(), env.settings().peers().isEmpty())
                .stream()
                .filter(candidate -> !hasDepot
                        || (candidate.upstream().reachesDepot()
                                && !blocklist.avoids(candidate.upstream().root())))
                .toList();
    }

    private Phase review(Child child, List<ParentCandidate> candidates) {
        ParentCandidate before = child.parent();
        if (!(best(candidates, each -> each.session() == before.session()).orElse(null)
                instanceof ParentCandidate parent)) {
            return leave(before.name() + " can no longer serve this train");
        }
        if (!parent.upstream().root().equals(before.upstream().root())) {
            watch.restart();
        }
        boolean isLeftOver = parent.crowdsOut(env.name()) && env.nowMillis() - child.sinceMillis() >= CROWDED_MILLIS;
        boolean streams = child.streams() || parent.hasTakenOn(env.name()) || isLeftOver;
        return best(candidates, each -> each.isBetterThan(parent, env))
                .map(this::follow)
                .orElseGet(() -> new Child(parent, child.sinceMillis(), streams));
    }

    private Optional<ParentCandidate> best(List<ParentCandidate> candidates, Predicate<ParentCandidate> wanted) {
        return candidates.stream().filter(wanted).min(ParentCandidate.preferenceOf(env.name()));
    }

    private Phase follow(ParentCandidate parent) {
        Upstream upstream = parent.upstream();
        String reason = upstream.reachesDepot() ? upstream.root() + " fetches from a depot" : "it has no depot either";
        env.report(new ReplicaEvent.Following(parent.name(), reason));
        watch.restart();
        trial.restart();
        return new Child(parent, env.nowMillis(), false);
    }

    /** The wait varies, or two trains that had chosen each other could do so again and again. */
    private Phase leave(String reason) {
        env.report(new ReplicaEvent.Following(null, reason));
        blocklist.noteParentLost();
        long waitMillis = ORPHAN_MILLIS + env.host().random().nextLong(ORPHAN_MILLIS / 3);
        env.loop().schedule(waitMillis, env::changed);
        return new Orphan(env.nowMillis() + waitMillis);
    }

    private TreePlace place(FetcherFitness fitness) {
        ParentCandidate parent = phase instanceof Child child ? child.parent() : null;
        Upstream upstream = switch (phase) {
            case Child child -> child.parent().upstream().through(env.name());
            // Or it could displace the fetcher by its name alone.
            case OnTrial _ -> fitness.asRoot().notFetching();
            case Root _, Orphan _ -> fitness.asRoot();
        };
        // Trains that are still looking for a place would otherwise find it with each other.
        boolean isPlaced = parent == null || parent.hasTakenOn(env.name());
        // A trial is made on behalf of the whole tree, so that the depot does not compact it.
        int followers = phase instanceof OnTrial(var fetcher, var _)
                ? fetcher.place().followers()
                : children.stream()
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
                .filter(session -> session.link().isAnswering())
                .findFirst()
                .orElse(null);
    }
}
