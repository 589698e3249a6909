package tideline.server.api.call;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.DiskBudget;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.log.SalvagedLog.Chore;
import tideline.record.Edit;
import tideline.server.http.Request;
import tideline.server.net.ThreadedLoop;
import tideline.store.api.StoreDamagedException;
import tideline.sync.Replica;
import tideline.sync.commit.IdempotencyRecordFile;
import tideline.sync.host.Storage;
import tideline.sync.idempotency.RetryWindow;
import tideline.sync.idempotency.ReturnedIdempotencyRecords;
import tideline.sync.model.ClockMaps;
import tideline.sync.model.FleetView;
import tideline.sync.model.LossOutcome;
import tideline.sync.model.ReplicaHealth;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.ReplicaStatus;
import tideline.sync.model.Wait;
import tideline.sync.model.WriteOutcome;
import tideline.sync.trust.BackupProofs;

/** The replica as a request's thread sees it: each call crosses to the loop, and blocks until there is an answer. */
public final class BlockingReplica {
    private static final long RECHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final Replica replica;
    private final ThreadedLoop loop;
    private final Storage storage;
    private final DiskBudget disk;
    private final Set<Runnable> cancellers = ConcurrentHashMap.newKeySet();
    private final WriteProgress writes = new WriteProgress();
    private volatile boolean stopping;

    public BlockingReplica(Replica replica, ThreadedLoop loop, Storage storage, DiskBudget disk) {
        this.replica = replica;
        this.loop = loop;
        this.storage = storage;
        this.disk = disk;
    }

    /** Cuts short every wait and feed, so that a shutdown need not sit them out. Writes still finish. */
    public void beginShutdown() {
        stopping = true;
    }

    /** Lets go of the requests that the loop, now halted, will never answer. */
    public void endShutdown() {
        cancellers.forEach(Runnable::run);
    }

    /** See {@link Replica#canMakeRoom}. */
    public boolean canMakeRoom() {
        try {
            return ask(replica::canMakeRoom);
        } catch (IOException _) {
            return false;
        }
    }

    public void noteDamage(StoreDamagedException damage) {
        replica.noteDamage(damage);
    }

    public void noteBackedUp(ClockMap writes) {
        loop.execute(() -> replica.noteBackedUp(writes));
    }

    public BackupProofs backupProofs() {
        return replica.backupProofs();
    }

    public boolean isStopping() {
        return stopping;
    }

    public Storage storage() {
        return storage;
    }

    public IdempotencyRecordFile idempotencyRecords() {
        return replica.idempotencyRecords();
    }

    public ReturnedIdempotencyRecords returnedIdempotencyRecords() {
        return replica.returnedIdempotencyRecords();
    }

    public Optional<RetryWindow.Open> retryWindow() {
        return replica.retryWindow();
    }

    public String diskId() {
        return replica.diskId();
    }

    public List<Boolean> areOnDepot(List<Tag> tags) throws IOException {
        return tags.isEmpty()
                ? List.of()
                : ask(() -> tags.stream().map(replica.onDepots()::test).toList());
    }

    public boolean mayRegainWrites() {
        return replica.mayRegainWrites();
    }

    public ReplicaState state() {
        return replica.state();
    }

    public ClockMap confirmed() {
        return replica.confirmed();
    }

    public ReplicaStatus status() throws IOException {
        return ask(replica::status);
    }

    public boolean haveWritesStalled() {
        return writes.hasStalled();
    }

    public boolean isDiskFull() throws IOException {
        return ask(replica::isDiskFull);
    }

    public Optional<FleetView> fleetView() throws IOException {
        return ask(replica::fleetView);
    }

    public Map<String, ReplicaHealth> fleetHealth() throws IOException {
        return ask(replica::fleetHealth);
    }

    public List<String> retiredMembers() throws IOException {
        return ask(replica::retiredMembers);
    }

    public Optional<FleetView.Retirement> retire(String name) throws IOException {
        return ask(() -> replica.retire(name));
    }

    public List<Wait> waitingFor() {
        return replica.waitingFor();
    }

    /** See {@link Replica#acceptLoss}. */
    public LossOutcome acceptLoss(boolean isForced, Set<String> without) throws IOException {
        return ask(() -> replica.acceptLoss(isForced, without));
    }

    /** See {@link Replica#endSalvageChores}. */
    public Optional<List<Chore>> endSalvageChores(Set<Chore> done) throws IOException {
        var ended = new CompletableFuture<Optional<List<Chore>>>();
        loop.execute(() -> replica.endSalvageChores(done, ended::complete));
        return await(ended);
    }

    public List<String> unheardMembers() {
        return replica.unheardMembers();
    }

    public Optional<String> waiveSignatures(String train) throws IOException {
        return ask(() -> replica.waiveSignatures(train));
    }

    public boolean awaitWaiverUsed(String train, Duration timeout) throws IOException {
        return awaitCondition(then -> replica.whenWaiverUsed(train, then), timeout, () -> false);
    }

    public boolean awaitLossAccepted(Duration timeout) throws IOException {
        return awaitCondition(replica::whenLossAccepted, timeout, () -> false);
    }

    public ClockMaps maps() throws IOException {
        return ask(replica::maps);
    }

    /** Waits for as long as it takes: under overload a write is late, never refused. */
    public WriteOutcome write(List<Edit> edits, @Nullable String key) throws IOException {
        return disk.makingRoom(
                () -> {
                    var outcome = new CompletableFuture<WriteOutcome>();
                    writes.noteBegun();
                    loop.execute(() -> replica.write(edits, key, result -> {
                        writes.noteEnded();
                        outcome.complete(result);
                    }));
                    return await(outcome);
                },
                WriteOutcome.DiskFull.class::isInstance);
    }

    public boolean awaitReadable(Tag tag, Duration timeout, BooleanSupplier givesUp) throws IOException {
        return replica.readable().headTick(tag.clock()) >= tag.tick()
                || awaitCondition(then -> replica.whenReadable(tag, then), timeout, givesUp);
    }

    public boolean awaitCurrent(Duration timeout, BooleanSupplier givesUp) throws IOException {
        return state() == ReplicaState.CURRENT || awaitCondition(replica::whenCurrent, timeout, givesUp);
    }

    /** A saved write cannot be refused, so no limit counts these. They stop waiting when connections run out. */
    public boolean awaitOnPeer(Tag tag, Duration timeout, Request request) throws IOException {
        return awaitCondition(
                then -> replica.whenOnPeer(tag, then),
                timeout,
                () -> request.clientHasGone() || request.isConnectionWanted());
    }

    /** @param watch is given what to run once the condition holds, and returns what cancels that */
    boolean awaitCondition(UnaryOperator<Runnable> watch, Duration timeout, BooleanSupplier givesUp)
            throws IOException {
        var met = new CompletableFuture<Boolean>();
        var cancel = new CompletableFuture<Runnable>();
        loop.execute(() -> cancel.complete(watch.apply(() -> met.complete(true))));
        long deadline = System.nanoTime() + timeout.toNanos();
        for (long left = timeout.toNanos(); left > 0; left = deadline - System.nanoTime()) {
            if (poll(met, Math.min(left, RECHECK_NANOS)) != null) {
                return true;
            }
            if (stopping || loop.isHalted() || givesUp.getAsBoolean()) {
                break;
            }
        }
        // The loop has the last word, so even the shortest wait sees a condition that already holds.
        loop.execute(() -> {
            cancel.join().run();
            met.complete(false);
        });
        return await(met);
    }

    /** For work on the loop that gives its result later. */
    <T> T call(Consumer<Consumer<T>> work) throws IOException {
        var answer = new CompletableFuture<T>();
        loop.execute(() -> work.accept(answer::complete));
        return await(answer);
    }

    <T> T ask(Supplier<T> question) throws IOException {
        var answer = new CompletableFuture<T>();
        loop.execute(() -> answer.complete(question.get()));
        return await(answer);
    }

    private <T> T await(CompletableFuture<T> answer) throws IOException {
        Runnable cancel = () -> answer.cancel(false);
        cancellers.add(cancel);
        try {
            if (loop.isHalted()) {
                cancel.run();
            }
            return answer.join();
        } catch (CancellationException e) {
            // A write may or may not be in the log by now. Only hanging up says so truthfully.
            throw new IOException("the replica has stopped", e);
        } finally {
            cancellers.remove(cancel);
        }
    }

    private static <T> @Nullable T poll(CompletableFuture<T> future, long nanos) {
        try {
            return future.get(nanos, TimeUnit.NANOSECONDS);
        } catch (TimeoutException _) {
            return null;
        } catch (InterruptedException | ExecutionException e) {
            throw new CompletionException(e);
        }
    }
}
