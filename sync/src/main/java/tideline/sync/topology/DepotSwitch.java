package tideline.sync.topology;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.sync.host.Environment;
import tideline.sync.host.FeatureLevel;
import tideline.sync.link.Link;
import tideline.sync.link.Session;
import tideline.sync.model.CatchUpMethod;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.wire.Message.Heartbeat;
import tideline.sync.wire.Message.Queued;
import tideline.sync.wire.Message.WaitQuoted;
import tideline.sync.wire.Message.WaitWanted;

/**
 * Takes a train to another depot, if that would serve it clearly sooner, or with a delta in place of a snapshot, or over a
 * {@linkplain SpeedTrials much faster route}, or if its own depot is restoring, has fallen silent or is too old
 * to carry files.
 * The train keeps its link and its place while it asks, so a depot that is out of reach costs it little.
 * A train in a queue asks only when its depot invites it to, which is one train at a time, and it moves at most once a minute.
 */
final class DepotSwitch {
    static final long ENQUIRY_MILLIS = 5_000;

    private static final long HANDOVER_MILLIS = 1_000;
    private static final long STAY_MILLIS = 60_000;
    private static final double MOST_SHARE_OF_WAIT = 0.9;

    /** A snapshot waits no longer for a depot that has not answered at all. */
    private static final long ANSWER_MILLIS = 1_500;

    /** Three missed heartbeats. */
    private static final long FROZEN_MILLIS = 3_000;

    private final Environment env;
    private final Dialler dialler;
    private final Function<String, Link> dial;
    private final SpeedTrials trials;
    private final List<Link> enquiries = new ArrayList<>();
    private @Nullable Session waitingAt;
    private long stayUntilMillis = Long.MIN_VALUE;
    private long nextSearchMillis = Long.MIN_VALUE;
    private long deltaSearchMillis = Long.MIN_VALUE;
    private boolean hasFoundDelta;
    private boolean mayRepeatSearch;

    DepotSwitch(Environment env, Dialler dialler, Function<String, Link> dial) {
        this.env = env;
        this.dialler = dialler;
        this.dial = dial;
        trials = new SpeedTrials(env);
    }

    /** See {@link StuckDepot}. */
    static boolean isStuck(Session depot) {
        return depot.inbound().queued() instanceof Queued queued && queued.startsInMillis() >= Queued.INDEFINITE_MILLIS;
    }

    /** A depot that was retired while the level rose may come back on release 0.4.0. It then serves only records. */
    static boolean isTooOldForFiles(Link depot, Environment env) {
        return depot.version() < ProtocolVersions.APPLICATIONS
                && Math.min(FeatureLevel.reached(env), FeatureLevel.supported(env)) >= FeatureLevel.FILES;
    }

    void lookBeyond(Session depot) {
        if ((env.nowMillis() >= stayUntilMillis || isStuck(depot) || depot.isRestoring() || seemsFrozen(depot))
                && enquiries.isEmpty()) {
            enquire(depot);
        }
    }

    /**
     * Whether to put off this depot's snapshot, because another depot's log may still cover the gap. A train searches once a
     * minute, and once more if it loses that link, but no more, so that a link which comes and goes gets its snapshot.
     */
    boolean seeksDeltaBeyond(Session depot) {
        boolean isDue = deltaSearchMillis <= env.nowMillis() - STAY_MILLIS && enquiries.isEmpty();
        if (isDue || (mayRepeatSearch && waitingAt == null && !hasFoundDelta)) {
            List.copyOf(enquiries).forEach(link -> link.drop("the search begins again"));
            mayRepeatSearch = isDue;
            deltaSearchMillis = env.nowMillis();
            hasFoundDelta = false;
            enquire(depot);
        } else if (seeksDelta()) {
            // A depot says nothing until it holds what this one has announced, which may take a moment under load.
            enquiries.stream().filter(link -> link.hello() != null).toList().forEach(this::onGreeted);
        }
        return seeksDelta()
                && depot == waitingAt
                && (hasFoundDelta
                        || enquiries.stream().anyMatch(link -> link.isAnswered() || link.ageMillis() < ANSWER_MILLIS));
    }

    void onGreeted(Link link) {
        if (enquiries.contains(link) && waitingAt instanceof Session depot) {
            // The last writes that a frozen depot announced may never have left it.
            boolean awaitsNothing = !depot.state().isBootstrapped() || seemsFrozen(depot);
            link.send(new WaitWanted(
                    env.newest(), awaitsNothing ? ClockMap.EMPTY : depot.heard().awaited()));
        }
    }

    void on(Link link, WaitQuoted quote) {
        boolean sparesSnapshot = seeksDelta() && !quote.needsSnapshot();
        if (enquiries.contains(link)
                && waitingAt instanceof Session depot
                && (sparesSnapshot || isSooner(quote, depot) || (bringsFiles(link, depot) && !quote.needsSnapshot()))) {
            hasFoundDelta = sparesSnapshot;
            move(depot, link);
        } else if (!enquiries.contains(link) || !trials.begin(link, quote)) {
            link.drop("it would be no sooner");
        }
    }

    /** @param mayMove whether the train has nothing that a move would waste */
    void onPadding(Link link, boolean mayMove) {
        if (trials.hasPassed(link) && mayMove && waitingAt instanceof Session depot) {
            move(depot, link);
        } else {
            link.drop("this is no time to move");
        }
    }

    /** The old link ends only now, so that the train is never offline. */
    void onUp(Session session) {
        if (waitingAt instanceof Session depot && session.isDepot()) {
            if (bringsFiles(session.link(), depot)) {
                depot.link()
                        .refuse("%s runs a release that cannot carry files: upgrade it. %s has moved to %s"
                                .formatted(depot.name(), env.name(), session.name()));
            } else {
                depot.link().drop(session.link().name() + " can serve this train sooner");
            }
        }
    }

    void onClosed(Link link) {
        enquiries.remove(link);
        waitingAt = waitingAt != null && waitingAt.link().equals(link) ? null : waitingAt;
    }

    /**
     * A train gives a depot that is restoring a moment to take its writes and its answer, and then looks for another. It
     * also looks beyond a silent depot, long before that link would time out, unless a move would waste a partial snapshot.
     */
    void onTimer(List<Session> depots, BooleanSupplier mayMove) {
        if (!env.isDepot() && depots.size() == 1 && env.nowMillis() >= nextSearchMillis) {
            Session depot = depots.getFirst();
            boolean hasHandedOver = depot.state().isBriefed()
                    && depot.isRestoring()
                    && depot.link().ageMillis() >= HANDOVER_MILLIS;
            if (hasHandedOver || (seemsFrozen(depot) && depot.inbound().hasNothingStaged())) {
                nextSearchMillis = env.nowMillis() + ENQUIRY_MILLIS;
                lookBeyond(depot);
            } else if (env.nowMillis() >= stayUntilMillis && enquiries.isEmpty() && mayMove.getAsBoolean()) {
                if (isTooOldForFiles(depot.link(), env)) {
                    nextSearchMillis = env.nowMillis() + ENQUIRY_MILLIS;
                    enquire(depot);
                } else if (trials.areDue(depot)) {
                    enquire(depot);
                }
            }
        }
        List.copyOf(enquiries).stream()
                .filter(link -> link.ageMillis() >= ENQUIRY_MILLIS)
                .forEach(link -> link.drop("it did not say how long the wait is"));
    }

    /** Only a train with a backlog cares. If a depot that is short of cores lost all its trains, they would overload the next. */
    private boolean seemsFrozen(Session depot) {
        return depot.link().silentMillis() >= FROZEN_MILLIS
                && depot.inbound().missingWrites() > env.tuning().liveWrites();
    }

    private boolean bringsFiles(Link other, Session depot) {
        return isTooOldForFiles(depot.link(), env) && !isTooOldForFiles(other, env);
    }

    private boolean seeksDelta() {
        return deltaSearchMillis > env.nowMillis() - ENQUIRY_MILLIS;
    }

    private void move(Session depot, Link sooner) {
        stayUntilMillis = env.nowMillis() + STAY_MILLIS;
        env.report(new ReplicaEvent.SentOn(depot.link().name(), sooner.name()));
        enquiries.remove(sooner);
        List.copyOf(enquiries).forEach(other -> other.drop("another depot has room"));
        dialler.adopt(sooner);
    }

    private void enquire(Session depot) {
        waitingAt = depot;
        env.settings().peers().stream()
                .filter(address -> !address.equals(depot.link().address()))
                .forEach(address -> enquiries.add(dial.apply(address)));
    }

    /** No wait is so long that a snapshot is better than a delta, while the delta has anything to bring. */
    private boolean isSooner(WaitQuoted quote, Session depot) {
        if (!depot.state().isBootstrapped() || (depot.isRestoring() && !quote.needsSnapshot())) {
            return true;
        }
        if (seemsFrozen(depot)) {
            return !quote.needsSnapshot() && quote.waitMillis() < Heartbeat.SILENCE_MILLIS - FROZEN_MILLIS;
        }
        return depot.inbound().queued() instanceof Queued queued
                && quote.waitMillis() + Queued.LEAST_GAIN_MILLIS < MOST_SHARE_OF_WAIT * queued.startsInMillis()
                && (!quote.needsSnapshot()
                        || (isStuck(depot) && depot.inbound().missingWrites() == 0)
                        || depot.inbound().method() == CatchUpMethod.SNAPSHOT);
    }
}
