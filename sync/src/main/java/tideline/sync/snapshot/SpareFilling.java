package tideline.sync.snapshot;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tideline.base.disk.Disk;
import tideline.clock.ClockMap;
import tideline.record.range.RangeSet;
import tideline.store.api.Store;
import tideline.sync.commit.Confirmations;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.host.Scopes;
import tideline.sync.host.SpareStore;
import tideline.sync.snapshot.staging.StagedTransfer;
import tideline.sync.snapshot.staging.StagingTarget;
import tideline.sync.wire.Peer;

/**
 * Fills the {@link SpareStore} from peers' snapshots, while the damaged store goes on serving. The spare one is ready once
 * it has all that has left the log, since a start replays the rest. That may take snapshots from several peers. On the loop.
 *
 * <pre>
 * Absent -> Busy -> Open     it is wanted
 * Open -> Installing -> Open a transfer is complete
 * Open -> Busy -> Absent     the damage has passed, or there is no room</pre>
 */
public final class SpareFilling {
    private static final long RETRY_MILLIS = 5_000;

    /** A start raises the log to a store that is ahead of it, which costs peers a snapshot. So the log may catch up first. */
    private static final long CATCH_UP_MILLIS = 30_000;

    /** A link that can bring such snapshots. */
    public interface Source {
        Peer peer();

        /** Whether a snapshot may be taken from this peer, which has been wanted since that time. */
        boolean isAcceptable(long sinceMillis);

        /** It goes on until it is stopped, or the peer fails. */
        void fetch(StagedTransfer staged);

        boolean isFetching();

        void stop();
    }

    private sealed interface Phase {}

    private record Absent(boolean mayHaveFiles) implements Phase {}

    private record Busy() implements Phase {}

    private record Open(StagedTransfer staged, long sinceMillis) implements Phase {}

    private record Installing(StagedTransfer staged) implements Phase {}

    private final Environment env;
    private final Confirmations confirmations;
    private final BooleanSupplier isDiskFull;
    private final @Nullable SpareStore spare;

    /** The one that was tried longest ago is first. */
    private final Map<Peer, Source> sources = new LinkedHashMap<>();

    /** For those whose last transfer failed. The others need not wait. */
    private final Map<Source, Long> restUntilMillis = new HashMap<>();

    private Phase phase;
    private @Nullable Source fetching;
    private boolean lacksRoom;
    private long retryMillis = Long.MIN_VALUE;

    public SpareFilling(Environment env, Confirmations confirmations, BooleanSupplier isDiskFull) {
        this.env = env;
        this.confirmations = confirmations;
        this.isDiskFull = isDiskFull;
        spare = env.storage().spare();
        phase = new Absent(spare != null && spare.exists());
    }

    public void add(Source source) {
        sources.put(source.peer(), source);
    }

    public void remove(Source source) {
        sources.remove(source.peer());
        restUntilMillis.remove(source);
    }

    /** If not, the store must be given up before this peer can refill it. A forked store gives wrong answers, so it goes at once. */
    public boolean canFetchFrom(Peer peer) {
        return spare != null && !lacksRoom && !confirmations.forks().wantsNewStore() && sources.containsKey(peer);
    }

    /** Whether a spare store may hold ranges that the replica has given up, and whose later writes the log lacks. */
    public boolean mayExceedScope() {
        return switch (phase) {
            case Absent(boolean mayHaveFiles) -> mayHaveFiles;
            case Busy _ -> true;
            case Open(StagedTransfer staged, long _) -> exceedsScope(staged);
            case Installing(StagedTransfer staged) -> exceedsScope(staged);
        };
    }

    public boolean takesRoom() {
        return !(phase instanceof Absent);
    }

    /** Whether it can take the damaged store's place, with no help from any peer. */
    public boolean isReady() {
        return phase instanceof Open(StagedTransfer staged, long sinceMillis)
                && reachesTheLog(staged)
                && (env.logged().covers(staged.target().held()) || env.nowMillis() - sinceMillis >= CATCH_UP_MILLIS);
    }

    /** @param isUseful whether a peer is sound, and has what is needed together with other such */
    public void advance(Predicate<Peer> isUseful) {
        switch (phase) {
            case Absent _ -> {
                if (spare != null
                        && env.nowMillis() >= retryMillis
                        && sources.keySet().stream().anyMatch(isUseful)) {
                    open(spare);
                }
            }
            case Busy _ -> {}
            case Open open -> fill(open, isUseful);
            case Installing(StagedTransfer staged) -> noteIfFailed(staged);
        }
    }

    /** For when it is not wanted, or not any more. */
    public void drop() {
        stopFetching();
        switch (phase) {
            case Absent(boolean mayHaveFiles) when mayHaveFiles -> delete();
            case Open(StagedTransfer staged, long _) when !staged.isEmpty() -> staged.discard();
            case Open(StagedTransfer staged, long _) when staged.isIdle() -> delete();
            case Installing(StagedTransfer staged) -> noteIfFailed(staged);
            case Absent _, Busy _, Open _ -> {}
        }
    }

    private void open(SpareStore store) {
        phase = new Busy();
        env.offloadRetryable(Lane.BULK, "opening a spare store", () -> openInScope(store), opened -> {
            if (opened.orElse(null) instanceof SpareStore.Opened(Store second, Disk disk)) {
                phase = new Open(
                        new StagedTransfer(env, new StagingTarget(second, disk, second::applied)), env.nowMillis());
            } else {
                // A second failure is taken for lack of room, since the first may have been an earlier run's files.
                lacksRoom = retryMillis != Long.MIN_VALUE;
                retryMillis = env.nowMillis() + RETRY_MILLIS;
                delete();
            }
        });
    }

    private SpareStore.Opened openInScope(SpareStore store) {
        SpareStore.Opened opened = store.open();
        Store second = opened.store();
        RangeSet ranges = second.scope().held().intersect(Scopes.held(env.outbox()));
        if (!ranges.equals(second.scope().kept())) {
            second.rescope(ranges, ClockMap.EMPTY);
        }
        return opened;
    }

    private boolean exceedsScope(StagedTransfer staged) {
        return !Scopes.held(env.outbox())
                .contains(staged.target().store().scope().kept());
    }

    private void fill(Open open, Predicate<Peer> isUseful) {
        StagedTransfer staged = open.staged;
        if (exceedsScope(staged)) {
            drop();
        } else if (reachesTheLog(staged)) {
            stopFetching();
        } else if (lacksRoom
                || staged.cannotFit()
                || (staged.isEmpty() && staged.isIdle() && !staged.lacksRoom() && isDiskFull.getAsBoolean())) {
            lacksRoom = true;
            drop();
        } else if (isDiskFull.getAsBoolean() && !staged.isEmpty()) {
            stopFetching();
            staged.giveWay();
        } else if (staged.isComplete()) {
            stopFetching();
            if (confirmations.allowInstalling(staged.map())) {
                install(staged);
            }
        } else if (fetching != null && !fetching.isFetching()) {
            restUntilMillis.values().removeIf(millis -> millis <= env.nowMillis());
            restUntilMillis.put(fetching, env.nowMillis() + RETRY_MILLIS);
            fetching = null;
        } else if (fetching == null && !staged.lacksRoom()) {
            sources.values().stream()
                    .filter(source -> restUntilMillis.getOrDefault(source, Long.MIN_VALUE) <= env.nowMillis())
                    .filter(source -> isUseful.test(source.peer()) && source.isAcceptable(open.sinceMillis))
                    .findFirst()
                    .ifPresent(source -> fetch(source, staged));
        }
    }

    private void fetch(Source source, StagedTransfer staged) {
        remove(source);
        add(source);
        fetching = source;
        source.fetch(staged);
    }

    private void stopFetching() {
        if (fetching != null) {
            fetching.stop();
            fetching = null;
        }
    }

    private void install(StagedTransfer staged) {
        phase = new Installing(staged);
        staged.install(() -> {
            staged.discard();
            phase = new Open(staged, env.nowMillis());
        });
    }

    private void noteIfFailed(StagedTransfer staged) {
        phase = staged.isEmpty() ? new Open(staged, env.nowMillis()) : phase;
    }

    private boolean reachesTheLog(StagedTransfer staged) {
        return env.log().canServe(env.causalContext(staged.target().held()));
    }

    private void delete() {
        if (spare != null) {
            phase = new Busy();
            env.runRetryable(Lane.BULK, "deleting a spare store", spare::delete, _ -> phase = new Absent(false));
        }
    }
}
