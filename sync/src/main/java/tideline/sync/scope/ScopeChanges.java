package tideline.sync.scope;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.log.outbox.Root;
import tideline.record.range.RangeSet;
import tideline.store.api.StoreScope;
import tideline.sync.commit.GroupCommitter;
import tideline.sync.host.Environment;
import tideline.sync.host.FeatureLevel;
import tideline.sync.host.Lane;
import tideline.sync.host.SavedScope;
import tideline.sync.host.Scopes;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.ScopeState;
import tideline.sync.snapshot.SnapshotInstallation;

/**
 * Moves what the replica holds towards what its operator wants and its grant allows. On the loop.
 *
 * <p>Narrowing saves the smaller scope, and then the store deletes the other rows. Widening saves the ranges to keep, the
 * store begins to keep them, a snapshot fills them, and only then are they saved as held. So whenever a crash comes, the
 * store has all that is saved as held.
 */
public final class ScopeChanges {
    private static final long RETRY_MILLIS = 1_000;

    /** What only the rest of the replica can say or do. */
    public interface Owner {
        /** What each linked depot has announced. */
        List<ClockMap> depotsMaps();

        /** A link's scope is fixed at its handshake. */
        void dropLinks(String reason);

        void publishState();

        /** Whether level depots have all that the replica held at some moment since then. */
        boolean hasHandedOverSince(long millis);

        /** Whether a log that was set aside, or a spare store, may yet bring writes that were received for this scope. */
        boolean isRefilling();
    }

    private record Confirmation(long revision, Runnable then) {}

    private final Environment env;
    private final GroupCommitter committer;
    private final SnapshotInstallation installation;
    private final StrandedCover stranded;
    private final Owner owner;
    private final Queue<Confirmation> confirmations = new ArrayDeque<>();

    private SavedScope saved;
    private long revision;
    private RangeSet grant;
    private long chosenMillis;
    private volatile ScopeState state = ScopeState.FULL;
    private boolean isFetching;
    private boolean isChanging;
    /** The log may have blocks of a narrower scope before this position. */
    private long narrowerUntil;

    private long retryMillis = Long.MIN_VALUE;
    private ClockMap lastSnapshot = ClockMap.EMPTY;
    private @Nullable AwaitedRemovals removals;

    /** After {@link ScopeRecovery}. */
    public ScopeChanges(
            Environment env,
            GroupCommitter committer,
            SnapshotInstallation installation,
            StrandedCover stranded,
            Owner owner) {
        this.env = env;
        this.committer = committer;
        this.installation = installation;
        this.stranded = stranded;
        this.owner = owner;
        saved = Objects.requireNonNullElse(SavedScope.in(env.outbox()), SavedScope.FULL);
        revision = env.outbox().root().revision();
        grant = Scopes.grant(env.host());
        narrowerUntil = LogScope.of(env.storage().disk()).contains(saved.held())
                ? Long.MAX_VALUE
                : env.log().extent().end();
        chosenMillis = env.nowMillis();
        publish();
    }

    /** From any thread. */
    public ScopeState state() {
        return state;
    }

    /** Whether it should hold ranges that it does not yet. */
    public boolean isFetching() {
        return isFetching;
    }

    /** No snapshot may be installed while this is so. */
    public boolean isChanging() {
        return isChanging;
    }

    /** @param then is given the reason for a refusal, or nothing once the choice is durable */
    public void want(RangeSet ranges, Consumer<Optional<String>> then) {
        Optional<String> refusal = ScopeRecovery.whyNoScope(env.settings()).filter(_ -> !ranges.isAll());
        if (refusal.isPresent()) {
            then.accept(refusal);
            return;
        }
        chosenMillis = env.nowMillis();
        save(saved.wanting(ranges));
        narrowIfDue();
        confirmations.add(new Confirmation(revision, () -> then.accept(Optional.empty())));
    }

    public void tick() {
        if (env.log().extent().start() >= narrowerUntil && !isChanging && !owner.isRefilling()) {
            narrowerUntil = Long.MAX_VALUE;
            RangeSet held = saved.held();
            env.runRetryable(
                    Lane.APPLY,
                    "noting the log's scope",
                    () -> LogScope.set(env.storage().disk(), held),
                    _ -> {});
        }
        RangeSet latest = Scopes.grant(env.host());
        if (!latest.equals(grant)) {
            grant = latest;
            save(saved);
            narrowIfDue();
            owner.dropLinks("this replica's grant has changed");
        }
    }

    public void advance() {
        Root root = env.outbox().root();
        while (confirmations.peek() instanceof Confirmation next && root.hasSaved(next.revision())) {
            confirmations.remove().then().run();
        }
        if (installation.isUnderWay()) {
            lastSnapshot = installation.installing();
        }
        narrowIfDue();
        if (isChanging || installation.isUnderWay() || !root.hasSaved(revision) || env.nowMillis() < retryMillis) {
            return;
        }
        StoreScope stored = env.store().scope();
        if (!stored.kept().equals(saved.kept())) {
            rescope(saved.kept());
        } else if (!saved.kept().contains(target())) {
            if (!owner.isRefilling()) {
                save(saved.keeping(target()));
            }
        } else if (!stored.held().equals(saved.held())) {
            holdOnceRemoved(stored.held());
        }
    }

    private RangeSet target() {
        return Scopes.stored(saved.wanted(), grant);
    }

    private void narrowIfDue() {
        RangeSet target = target();
        if (!target.contains(saved.kept()) && (!saved.held().isAll() || mayStopBeingFull())) {
            save(saved.keeping(saved.kept().intersect(target)));
        }
    }

    /**
     * Its log or store may have the only copy of some write, and an older depot could not feed it. But no depot links with a
     * grant's holder that is full, so that one cannot wait. It keeps its parcels in any case.
     */
    private boolean mayStopBeingFull() {
        return !grant.isAll()
                || (FeatureLevel.reached(env) >= FeatureLevel.FILES && owner.hasHandedOverSince(chosenMillis));
    }

    /** Nothing that came for the old scope may be logged after the map that the store is given. */
    private void rescope(RangeSet ranges) {
        isChanging = true;
        removals = null;
        committer.holdDeliveries(true);
        env.loop().offload(Lane.COMMIT, env::newest, logged -> {
            Runnable change = () -> {
                LogScope.narrow(env.storage().disk(), ranges);
                env.store().rescope(ranges, logged);
            };
            env.runRetryable(Lane.APPLY, "changing the scope", change, isChanged -> {
                if (isChanged) {
                    owner.dropLinks("this replica's scope has changed");
                    installation.staged().discard();
                } else {
                    retryMillis = env.nowMillis() + RETRY_MILLIS;
                }
                endChange();
            });
        });
    }

    private void holdOnceRemoved(RangeSet ranges) {
        AwaitedRemovals awaited = removals == null ? new AwaitedRemovals(env) : removals;
        removals = awaited;
        List<ClockMap> announced = owner.depotsMaps();
        if (!awaited.haveArrived(List.of(lastSnapshot)) && !awaited.haveArrived(announced)) {
            // A new link would make a depot wait again for the own writes whose loss it has accepted.
            boolean mayBeStranded = awaited.hasWaitedLong() && stranded.isAskingForMaps();
            if (!announced.isEmpty() && !mayBeStranded && awaited.needsNewerMap(announced)) {
                owner.dropLinks("this replica needs its depot's newest map, to finish widening its scope");
            }
        } else if (ranges.isAll()) {
            becomeFull();
        } else {
            save(saved.holding(ranges));
        }
    }

    /** A full replica serves its log, so all that was logged under a scope must first lie below the cutoff. */
    private void becomeFull() {
        isChanging = true;
        committer.holdDeliveries(true);
        // This seals the segment. A later write in it would be above the cutoff, and yet be repacked into a sparse
        // block.
        committer.raise(ClockMap.EMPTY, () -> env.loop().offload(Lane.COMMIT, env::newest, this::raiseOnceApplied));
    }

    private void raiseOnceApplied(ClockMap logged) {
        env.runRetryable(Lane.APPLY, "flushing the store", env.store()::flush, _ -> {
            if (!env.causalContext(env.store().flushed()).covers(logged)) {
                env.loop().schedule(RETRY_MILLIS, () -> raiseOnceApplied(logged));
                return;
            }
            committer.raise(logged, () -> {
                save(saved.holding(saved.kept()));
                endChange();
            });
        });
    }

    private void endChange() {
        isChanging = false;
        committer.holdDeliveries(false);
        env.changed();
    }

    private void save(SavedScope next) {
        SavedScope before = saved;
        saved = next;
        revision = next.stageIn(env.outbox());
        publish();
        if (!before.held().equals(next.held())) {
            narrowerUntil = env.log().extent().end();
            env.report(new ReplicaEvent.ScopeChanged(state.held()));
        }
        if (before.held().isAll() != next.held().isAll()) {
            owner.dropLinks("this replica's scope has changed");
        }
        owner.publishState();
    }

    private void publish() {
        state = new ScopeState(Scopes.withoutSystemCollections(saved.held()), saved.wanted(), grant);
        isFetching = !saved.held().contains(target());
    }
}
