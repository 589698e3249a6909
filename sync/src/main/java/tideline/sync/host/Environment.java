package tideline.sync.host;

import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.Checksums;
import tideline.base.disk.DiskFullException;
import tideline.clock.CausalContext;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.log.Log;
import tideline.log.outbox.Outbox;
import tideline.store.api.Store;
import tideline.store.api.StoreDamagedException;
import tideline.sync.model.LinkCounters;
import tideline.sync.model.RecordsAhead;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.ReplicaSettings;
import tideline.sync.model.Role;
import tideline.sync.model.RunningClock;
import tideline.sync.model.SyncTuning;

/**
 * What every part of a replica is handed.
 *
 * @param onChange asks the replica to look over all its parts soon. A part calls it after a change that others may be
 *     waiting for, and so need not know who they are.
 */
public record Environment(
        ReplicaSettings settings,
        Host host,
        Storage storage,
        LinkCounters counters,
        RunningClock runningClock,
        RevertDetector reverts,
        FleetTime fleetTime,
        RecordsAhead recordsAhead,
        LastContext lastContext,
        StoreHealth storeHealth,
        WaitingClients waitingClients,
        Runnable onChange,
        long logOffsetMillis) {
    public Environment(ReplicaSettings settings, Host host, Storage storage, Runnable onChange) {
        this(
                settings,
                host,
                storage,
                onChange,
                new RunningClock(
                        Clock.idFor(settings.name(), host.random().nextLong()),
                        host.revocations().digest()));
    }

    private Environment(ReplicaSettings settings, Host host, Storage storage, Runnable onChange, RunningClock running) {
        this(
                settings,
                host,
                storage,
                new LinkCounters(),
                running,
                new RevertDetector(host.loop(), host.hypervisor(), running),
                new FleetTime(host.loop()),
                new RecordsAhead(),
                new LastContext(),
                new StoreHealth(host.loop()),
                new WaitingClients(),
                onChange,
                storage.log().resumeMillis(host.loop().wallMillis())
                        - host.loop().nowMillis());
    }

    public String name() {
        return settings.name();
    }

    public boolean isDepot() {
        return settings.role() == Role.DEPOT;
    }

    /** Whether this is a train that keeps only some ranges. Its maps then say what it has seen, and not what it could give back. */
    public boolean isScoped() {
        return !store().scope().isAll();
    }

    /** Tells this replica's scope from those that it has had before. */
    public int scopeChecksum() {
        var out = new ByteWriter();
        store().scope().writeTo(out);
        return Checksums.of(out.buffer(), 0, out.size());
    }

    public SyncTuning tuning() {
        return settings.tuning();
    }

    public Loop loop() {
        return host.loop();
    }

    public long nowMillis() {
        return host.loop().nowMillis();
    }

    /** The time by which the log ages. It runs only while the replica does, so that no wall clock can empty the log. */
    public long steadyWallMillis() {
        return logOffsetMillis + nowMillis();
    }

    /** From any thread. */
    public void reviewRunningClock() {
        reverts.review();
        runningClock.review(host.revocations().digest());
    }

    /** As of this instant. From any thread. */
    public boolean isClockSpent() {
        reviewRunningClock();
        return runningClock.isSpent();
    }

    /** See {@link Hypervisor#generation}. From any thread. */
    public long vmGeneration() {
        return host.hypervisor().generation();
    }

    /** Null without TLS, when nothing is signed. */
    public @Nullable Signatures signatures() {
        return host.signatures().get();
    }

    public Lineage lineage() {
        return storage.lineage();
    }

    public Log log() {
        return storage.log();
    }

    public Outbox outbox() {
        return storage.outbox();
    }

    public Store store() {
        return storage.store();
    }

    public ClockMap newest() {
        return log().extent().newest();
    }

    /** The map that peers may take for a copy. A scoped train's is only a cover, so it announces none. */
    public ClockMap announced() {
        return isScoped() ? ClockMap.EMPTY : newest();
    }

    /** Whether whoever holds this lacks writes that the log no longer has, or cannot read, so that only a snapshot can help. */
    public boolean isBelowCutoff(CausalContext held) {
        return !log().canServe(held);
    }

    public CausalContext causalContext(ClockMap map) {
        return new CausalContext(lineage(), map);
    }

    /** All that the log holds or has held, for asking on this thread and never for adding to. */
    public CausalContext logged() {
        return lastContext.of(newest(), lineage());
    }

    public long countWrites(ClockMap map) {
        return causalContext(ClockMap.EMPTY).countMissing(map);
    }

    public void report(ReplicaEvent event) {
        host.events().accept(event);
    }

    public void changed() {
        onChange.run();
    }

    /**
     * As {@link Loop#offload}, for work that the replica can do without. Its failure is reported, and does not end the
     * process.
     *
     * @param then is given nothing if it failed
     */
    public <T> void offloadOptional(Lane lane, String name, Supplier<T> work, Consumer<Optional<T>> then) {
        offloadCatching(_ -> true, lane, name, work, then);
    }

    /**
     * As {@link #offloadOptional}, for work that can be tried again if the disk is full, or a file fails or is damaged.
     * Anything else is a bug, or leaves the log or the store in doubt, and does end the process.
     */
    public <T> void offloadRetryable(Lane lane, String name, Supplier<T> work, Consumer<Optional<T>> then) {
        offloadCatching(Environment::isDisksFault, lane, name, work, then);
    }

    /** As {@link #offloadRetryable}. It tells {@code then} whether the work succeeded. */
    public void runRetryable(Lane lane, String name, Runnable work, Consumer<Boolean> then) {
        Supplier<Boolean> done = () -> {
            work.run();
            return true;
        };
        offloadRetryable(lane, name, done, result -> then.accept(result.isPresent()));
    }

    /** For a failure that has cost only the work that met it. On the loop. */
    public void noteFailure(String name, RuntimeException failure) {
        if (failure instanceof StoreDamagedException damage) {
            storeHealth.note(damage);
        } else if (!(failure instanceof DiskFullException)) {
            report(new ReplicaEvent.OptionalWorkFailed(name, failure));
        }
    }

    private <T> void offloadCatching(
            Predicate<RuntimeException> isBorne, Lane lane, String name, Supplier<T> work, Consumer<Optional<T>> then) {
        Supplier<Runnable> attempt = () -> {
            try {
                T result = work.get();
                return () -> then.accept(Optional.of(result));
            } catch (RuntimeException failure) {
                if (!isBorne.test(failure)) {
                    throw failure;
                }
                return () -> {
                    noteFailure(name, failure);
                    then.accept(Optional.empty());
                };
            }
        };
        loop().offload(lane, attempt, Runnable::run);
    }

    private static boolean isDisksFault(RuntimeException failure) {
        return failure instanceof DiskFullException
                || failure instanceof UncheckedIOException
                || failure instanceof StoreDamagedException;
    }
}
