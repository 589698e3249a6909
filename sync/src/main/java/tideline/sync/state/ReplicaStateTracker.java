package tideline.sync.state;

import static tideline.sync.model.ReplicaState.CATCHING_UP;
import static tideline.sync.model.ReplicaState.CURRENT;
import static tideline.sync.model.ReplicaState.OFFLINE;
import static tideline.sync.model.ReplicaState.RESTORING;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.sync.commit.Share;
import tideline.sync.custody.Confirmations;
import tideline.sync.fork.Forks;
import tideline.sync.host.Environment;
import tideline.sync.metadata.FleetMembership;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Wait;
import tideline.sync.state.Surroundings.LinkedPeer;
import tideline.sync.wire.Message.Heartbeat;

/**
 * Decides the replica's state from one list of what it is waiting for. The state is the worst that any entry implies, and
 * {@code current} if there is none. Each entry has the time from which it counts, so a reader on any thread gets the truth
 * for the moment of asking, even if the loop has been stopped since.
 */
public final class ReplicaStateTracker {
    private static final List<ReplicaState> WORST_FIRST = List.of(RESTORING, OFFLINE, CATCHING_UP, CURRENT);
    private static final int MOST_LISTED = 20;
    private static final Pending FORK = Pending.behind(Pending.ALREADY, Wait::forFork);
    private static final Pending SCOPE = Pending.behind(Pending.ALREADY, Wait::forWiderScope);

    /**
     * What the replica tells its peers.
     *
     * @param serving the state that it would have without its roll call, which holds up no other depot
     */
    public record Report(ReplicaState state, ReplicaState serving, boolean cutOff, List<Lag> lags) {}

    private final Environment env;
    private final StateMemory memory;
    private final Freshness freshness;
    private final Forks forks;
    private final Share share;
    private final AwaitedWrites awaitedWrites;
    private final WaitLog waitLog;
    private final Retirements retirements;
    private final SleepDetector sleep;

    /** The worst first. */
    private volatile List<Pending> pending = List.of(Pending.restoring(Wait::forSaving));

    /** The entry of {@link #pending} for a peer that holds targets back, if there is such a peer. */
    private @Nullable Pending heldTargets;

    private volatile long restoreId;

    /** The one that {@link #pending} takes account of. */
    private volatile long vmGeneration;

    private boolean relaysWrites;
    private boolean awaitsWiderScope;
    private boolean hasCaughtUpWithDepot;
    private boolean cannotRecordLinks;
    private @Nullable ReplicaState reported;
    private @Nullable Long currentAsOfMillis;

    public ReplicaStateTracker(
            Environment env,
            StateMemory memory,
            FleetMembership fleet,
            Forks forks,
            Share share,
            Confirmations confirmations) {
        this.share = share;
        this.env = env;
        this.memory = memory;
        this.forks = forks;
        freshness = new Freshness(env, memory.depots(), memory.backlogs(), fleet, confirmations);
        sleep = new SleepDetector(env.loop());
        awaitedWrites = new AwaitedWrites(env, memory);
        waitLog = new WaitLog(env);
        retirements = new Retirements(memory.roster(), confirmations);
    }

    /** From any thread, as are the next two. */
    public ReplicaState state() {
        if (env.vmGeneration() != vmGeneration) {
            return RESTORING;
        }
        long nowMillis = judgedMillis();
        for (Pending each : pending) {
            if (each.fromMillis() <= nowMillis) {
                return each.state();
            }
        }
        return CURRENT;
    }

    public List<Wait> waitingFor() {
        return due().map(each -> each.words().get())
                .distinct()
                .limit(MOST_LISTED)
                .toList();
    }

    public boolean isRestoring() {
        return state() == RESTORING;
    }

    /** As {@link StateMemory#restoreId}, but it lasts until the state has left restoring. From any thread. */
    public long restoreId() {
        return restoreId;
    }

    public boolean isCurrentButForAFork() {
        return due().allMatch(each -> each.equals(FORK) || each.equals(SCOPE));
    }

    /** Whether it is time to ask for the targets that peers hold back. Restoring and a fork's repair may be waiting for those. */
    public boolean hasMetKnownTargets() {
        return due().allMatch(each -> each.equals(heldTargets) || each.equals(FORK) || each.state() == RESTORING);
    }

    /** It is never current again in this run. */
    void awaitWiderScope() {
        awaitsWiderScope = true;
        pending = Stream.concat(pending.stream(), Stream.of(SCOPE)).toList();
    }

    /** Whether it has caught up with a depot that could refill it. What that depot lacks or cannot reach does not matter. */
    boolean couldBeRefilled() {
        return hasCaughtUpWithDepot && due().noneMatch(each -> each.state() == RESTORING || each.equals(FORK));
    }

    public StateMemory memory() {
        return memory;
    }

    public Share share() {
        return share;
    }

    public AwaitedWrites awaitedWrites() {
        return awaitedWrites;
    }

    public SleepDetector sleep() {
        return sleep;
    }

    public @Nullable Long currentAsOfMillis() {
        return currentAsOfMillis;
    }

    /** Whether a peer that catches up from this replica must not take that for enough. */
    public boolean isMapIncomplete() {
        return env.isDepot() ? !memory.isBootstrapped() : isRestoring();
    }

    /** False from when a depot starts or is cut off until it has caught up with the depots that it is linked to. */
    public boolean relaysWrites() {
        return relaysWrites;
    }

    public Report report(Surroundings around) {
        ReplicaState serving = isMapIncomplete()
                ? RESTORING
                : due().map(Pending::state)
                        .filter(state -> state != RESTORING)
                        .findFirst()
                        .orElse(CURRENT);
        return new Report(state(), serving, isCutOff(), freshness.lags(around));
    }

    /** A replica that would forget its links in a crash is offline, so that it has nothing to forget. */
    public void noteRecording(boolean hasFailed) {
        cannotRecordLinks = hasFailed;
    }

    public boolean cannotRecordLinks() {
        return cannotRecordLinks;
    }

    /** Once, before anybody asks for the state. */
    public void open(Surroundings around) {
        update(around, false);
    }

    /** @param isSavedAsRestoring the state leaves restoring only once the metadata has, so that no crash can take it back */
    public void publish(Surroundings around, boolean isSavedAsRestoring) {
        update(around, isSavedAsRestoring);
        ReplicaState state = state();
        if (state == CURRENT) {
            long completeMillis = around.depots().stream()
                    .filter(depot -> !depot.heard().isStraggler())
                    .mapToLong(depot -> depot.heard().completeMillis())
                    .min()
                    .orElse(env.nowMillis());
            if (completeMillis != Long.MIN_VALUE) {
                currentAsOfMillis = env.loop().wallMillis() - (env.nowMillis() - completeMillis);
            }
        }
        if (state != reported) {
            reported = state;
            env.report(new ReplicaEvent.StateChanged(state));
            env.changed();
        }
    }

    /** Adds one link's deadline to what was last published. */
    public void publishDeadlineOf(LinkedPeer depot) {
        long dueMillis = depot.heard().dueMillis(depot.heardMillis());
        if (pending.stream().allMatch(each -> dueMillis < each.fromMillis())) {
            String name = depot.name();
            pending = Stream.concat(
                            pending.stream(), Stream.of(Pending.behind(dueMillis, () -> Wait.forDelivery(name))))
                    .toList();
        }
    }

    public void onTimer(Surroundings around) {
        sleep.onTimer();
        memory.onTimer(around);
        awaitedWrites.onTimer();
        if (env.isDepot()) {
            retirements.review();
        }
        waitLog.note(waitingFor());
    }

    private void update(Surroundings around, boolean isSavedAsRestoring) {
        boolean wasRestoring = isRestoring();
        memory.own().reviewVmGeneration();
        memory.review(around, !wasRestoring && due().allMatch(each -> each.equals(heldTargets)));

        List<Pending> waits = new ArrayList<>();
        memory.damage().list(waits);
        memory.joining().list(around, waits);
        memory.ownWrites().all().forEach(own -> waits.add(Pending.restoring(() -> Wait.forOwnWrites(own.holder()))));
        if (waits.isEmpty() && wasRestoring && isSavedAsRestoring) {
            waits.add(Pending.restoring(Wait::forSaving));
        }
        freshness.list(around, waits);
        heldTargets = around.depots().stream()
                .filter(depot ->
                        depot.state().holdsTargetsBack() && !depot.heard().isStraggler())
                .map(LinkedPeer::name)
                .map(name -> Pending.behind(Pending.ALREADY, () -> Wait.behind(name)))
                .findFirst()
                .orElse(null);
        if (heldTargets != null) {
            waits.add(heldTargets);
        }
        memory.links().list(waits);
        for (LinkedPeer depot : around.depots()) {
            if (depot.callsThisStranded()) {
                String name = depot.name();
                waits.add(Pending.behind(Pending.ALREADY, () -> Wait.forStrandedCover(name)));
                if (!depot.keepsAllParcels()) {
                    waits.add(Pending.behind(Pending.ALREADY, () -> Wait.forLastParcels(name)));
                }
            }
        }
        if (cannotRecordLinks && !around.depots().isEmpty()) {
            waits.add(new Pending(OFFLINE, Pending.ALREADY, Wait::forRecordOfLinks));
        }
        if (forks.isRepairing() && !memory.damage().lacksWrites()) {
            waits.add(FORK);
        }
        if (awaitsWiderScope) {
            waits.add(SCOPE);
            hasCaughtUpWithDepot =
                    !cannotRecordLinks && around.depots().stream().anyMatch(this::hasCaughtUpWith);
        }
        waits.sort(Comparator.comparingInt(each -> WORST_FIRST.indexOf(each.state())));
        pending = waits;
        vmGeneration = memory.own().vmGeneration();
        if (memory.restoreId() != 0 || !isRestoring()) {
            restoreId = memory.restoreId();
        }

        boolean hasCaughtUp = memory.backlogs().all().stream().noneMatch(target -> around.isLinked(target.holder()));
        relaysWrites = memory.isBootstrapped() && !isCutOff() && (relaysWrites || hasCaughtUp);
    }

    private boolean hasCaughtUpWith(LinkedPeer depot) {
        return depot.state().hasGivenCompleteMap()
                && depot.isAnswering()
                && !depot.isRestoring()
                && !depot.mayHoldOnlyTags()
                && !depot.mayBeUnableToServe()
                && !depot.callsThisStranded();
    }

    private Stream<Pending> due() {
        long nowMillis = judgedMillis();
        return pending.stream().filter(each -> each.fromMillis() <= nowMillis);
    }

    /** A machine that has slept has heard nothing for longer than its own clock says. */
    private long judgedMillis() {
        return env.nowMillis() + (sleep.hasSlept() ? Heartbeat.SILENCE_MILLIS : 0);
    }

    private boolean isCutOff() {
        return env.nowMillis() >= freshness.offlineMillis();
    }
}
