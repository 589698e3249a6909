package tideline.sync.commit;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tideline.base.disk.DiskFullException;
import tideline.clock.ClockMap;
import tideline.record.Edit;
import tideline.store.api.Draft;
import tideline.store.api.StoreDamagedException;
import tideline.store.api.TooHeavyException;
import tideline.store.api.View;
import tideline.sync.commit.HeavyRequests.Drafted;
import tideline.sync.custody.Confirmations;
import tideline.sync.custody.LostWrites;
import tideline.sync.custody.OutboxRoom;
import tideline.sync.custody.OutboxWriter;
import tideline.sync.custody.ParkedParcels;
import tideline.sync.fork.ForkCopies;
import tideline.sync.fork.Forks;
import tideline.sync.host.DiskRoom;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.WriteOutcome;

/**
 * Group commit. Whatever arrives during one fsync shares the next: all waiting client writes, and only a slice of any
 * backlog, so that clients never queue behind a catch-up.
 */
public final class GroupCommitter {
    private static final int MAX_EDITS = 10_000;
    private static final long MAX_LOCAL_BYTES = 8 << 20;
    private static final long MAX_REMOTE_BYTES = 1 << 20;
    private static final long RETRY_MILLIS = 500;

    private record BlindDelivery(RemoteBatch batch, Removals removals) {}

    private sealed interface Attempt {}

    private record Committed(LogWriter.Commit commit) implements Attempt {}

    private record NoRoom(long roomBytes) implements Attempt {}

    /** These streams must wait, and nothing was tried. */
    private record ShareSpent(List<RemoteBatch.Origin> origins) implements Attempt {}

    /** Its clock has been left since, or a condition has changed. */
    private record StaleDraft() implements Attempt {}

    /** Its writes are logged, and the store had no room to show them. */
    private record UnshownDraft(LogWriter.Commit commit, long roomBytes) implements Attempt {}

    private record AllCopied() implements Attempt {}

    private record Faulted(RuntimeException cause) implements Attempt {}

    private final Environment env;
    private final LogWriter logWriter;
    private final Applier applier;
    private final Share share;
    private final Confirmations confirmations;
    private final ParkedParcels parked;
    private final OutboxRoom room;
    private final Forks forks;
    private final HeavyRequests heavy;
    private final OutboxWriter outbox;
    private final LostWrites lost;
    private final ShareWait shareWait;
    private final GatherTimer gatherTimer;
    private final Deque<ClientRequest> requests = new ArrayDeque<>();
    private final Deque<RemoteBatch> deliveries = new ArrayDeque<>();
    private final Deque<BlindDelivery> blindDeliveries = new ArrayDeque<>();

    private List<RemoteBatch> logging = List.of();

    /** Halved when a group fails and doubled with each next one, so a request at fault costs the others few commits. */
    private int mostRequests = MAX_EDITS;

    private boolean committing;
    private boolean tookBacklog;
    private boolean tookBlind;
    private boolean deliveriesHeld;
    private boolean diskFull;
    private boolean measuringRoom;
    private long roomWhenFullBytes;
    private long retryDeliveriesMillis = Long.MIN_VALUE;

    public GroupCommitter(
            Environment env,
            OutboxWriter outbox,
            Applier applier,
            Confirmations confirmations,
            ParkedParcels parked,
            OutboxRoom room,
            Forks forks,
            LostWrites lost,
            FarStampSurvey farStamps) {
        this.outbox = outbox;
        this.lost = lost;
        this.env = env;
        var outside = new OutsideWrites(env, farStamps);
        this.logWriter = new LogWriter(env, outbox, lost, outside);
        this.heavy = new HeavyRequests(env, outside);
        this.applier = applier;
        share = new Share(env);
        this.shareWait = new ShareWait(env, room, deliveries, this::commitNext);
        this.gatherTimer = new GatherTimer(env, this::commitNext);
        this.confirmations = confirmations;
        this.parked = parked;
        this.room = room;
        this.forks = forks;
        confirmations.watchCommits(() -> committing);
    }

    public void write(List<Edit> edits, @Nullable String key, Consumer<WriteOutcome> done) {
        requests.add(new ClientRequest(edits, key, env.vmGeneration(), done));
        commitNext();
    }

    public IdempotencyRecordFile idempotencyRecords() {
        return logWriter.idempotencyRecords();
    }

    public void noteCopiesIn(CopyNotes notes) {
        logWriter.noteCopiesIn(notes);
    }

    public void deliver(RemoteBatch batch) {
        shareWait.queueFor(batch).add(batch);
        commitNext();
    }

    /** A client of the peer is waiting for what this stream has delivered. */
    public void hurry(RemoteBatch.Origin stream) {
        gatherTimer.hurry(stream);
        commitNext();
    }

    /** For blind writes whose needs the store shows. They do not keep their place among other deliveries. */
    public void deliverBlind(RemoteBatch batch, Removals removals) {
        blindDeliveries.add(new BlindDelivery(batch, removals));
        commitNext();
    }

    public boolean isOutboxBehind() {
        return outbox.mayBeBehind();
    }

    /** Forgets what closed streams delivered, unless it is already being logged. */
    public void dropOrphans() {
        deliveries.removeIf(batch -> batch.origin().isClosed());
    }

    /** Whether blocks of a closed stream are still on their way into the log. */
    public boolean isLoggingOrphans() {
        return logging.stream().anyMatch(batch -> batch.origin().isClosed());
    }

    public boolean isLoggingDeliveries() {
        return !logging.isEmpty();
    }

    /** Stops or resumes logging remote writes, for a snapshot's install. Local writes go on. */
    public void holdDeliveries(boolean held) {
        deliveriesHeld = held;
        logWriter.expectSnapshot(held);
    }

    /** Whether the last attempt to log something found no room, and no more has come free since. */
    public Share share() {
        return share;
    }

    public boolean isDiskFull() {
        return diskFull;
    }

    /** Waiting for a write to succeed would not do: there may be none, and a full disk takes no snapshot. */
    public void lookForRoom() {
        if (diskFull && !measuringRoom) {
            measuringRoom = true;
            env.loop().offload(Lane.COMMIT, env.storage().disk()::usableBytes, roomBytes -> {
                measuringRoom = false;
                setDiskFull(diskFull && roomBytes <= roomWhenFullBytes);
            });
        }
    }

    /** Raises the log's maps to a snapshot that the store has installed, waiting for room if need be. */
    public void raise(ClockMap installed, Runnable then) {
        env.loop().offload(Lane.COMMIT, () -> DiskRoom.suffices(() -> logWriter.raise(installed)), raised -> {
            if (raised) {
                then.run();
            } else {
                env.loop().schedule(RETRY_MILLIS, () -> raise(installed, then));
            }
        });
    }

    public void commitNext() {
        if (committing) {
            return;
        }
        confirmations.reviewMapsHeardInCommit();
        if (forks.open() instanceof Forks.Fork fork) {
            reissue(fork);
            return;
        }
        if (heavy.takeResult() instanceof HeavyRequests.Result result) {
            LogWriter.Moment now = now();
            conclude(result, () -> tryCommit(result, now));
            return;
        }
        heavy.startNext(!requests.isEmpty());
        lost.review();
        if (!tookBlind && commitAnyBlind()) {
            return;
        }
        tookBlind = false;
        List<ClientRequest> group = mustWriteBlind() ? List.of() : takeRequests();
        // On a full disk a client's write may fit where a peer's blocks do not, so each is tried alone.
        // And one that has just waited for a slice of a backlog does not wait for another.
        boolean alone = !group.isEmpty() && (diskFull || tookBacklog);
        List<RemoteBatch> slice = alone || (group.isEmpty() && isGathering()) ? List.of() : takeDeliveries();
        tookBacklog = slice.stream().anyMatch(RemoteBatch::backlog);
        if (group.isEmpty() && slice.isEmpty()) {
            commitAnyBlind();
            return;
        }
        committing = true;
        logging = slice;
        if (!slice.isEmpty()) {
            gatherTimer.restart(slice.stream().mapToLong(RemoteBatch::sizeBytes).sum());
        }
        LogWriter.Moment now = now();
        boolean mayBorrow = group.isEmpty() && isFullBesidePeerDepot();

        env.loop().offload(Lane.COMMIT, () -> tryCommit(group, slice, now, mayBorrow), attempt -> {
            committing = false;
            logging = List.of();
            switch (attempt) {
                case Committed(var commit) -> announce(group, slice, commit);
                case NoRoom(long roomBytes) -> refuse(group, slice, roomBytes);
                case ShareSpent(var origins) -> {
                    putBack(group, slice);
                    shareWait.setAside(origins);
                }
                case Faulted(TooHeavyException found) -> putBack(heavy.takeHeaviest(group, found), slice);
                case Faulted(var cause) -> isolate(group, slice, cause);
                case StaleDraft _, UnshownDraft _ -> throw new IllegalStateException("there was no draft");
                case AllCopied _ -> throw new IllegalStateException("nothing was being copied");
            }
            env.changed();
            commitNext();
        });
    }

    /** Commits a draft, or says why there is none. */
    private void conclude(HeavyRequests.Result result, Supplier<Attempt> work) {
        committing = true;
        env.loop().offload(Lane.COMMIT, work, attempt -> {
            if (attempt instanceof UnshownDraft(var commit, long roomBytes) && result instanceof Drafted drafted) {
                // No later tick may be shown before these, so nothing else is committed meanwhile.
                mostRequests = MAX_EDITS;
                refuse(takeRequests(), List.of(), roomBytes);
                env.loop().schedule(RETRY_MILLIS, () -> conclude(result, () -> tryToShow(drafted.draft(), commit)));
                return;
            }
            committing = false;

            putBack(heavy.release(), List.of());
            List<ClientRequest> group = result.group();
            switch (attempt) {
                case Committed(var commit) -> announce(group, List.of(), commit);
                case NoRoom(long roomBytes) -> refuse(group, List.of(), roomBytes);
                case Faulted(var cause) when group.size() == 1 -> isolate(group, List.of(), cause);
                case Faulted _ -> group.reversed().forEach(request -> heavy.retry(List.of(request)));
                case StaleDraft _, UnshownDraft _ -> heavy.retry(group);
                case AllCopied _, ShareSpent _ -> throw new IllegalStateException("it was a draft");
            }
            env.changed();
            commitNext();
        });
    }

    private Attempt tryCommit(HeavyRequests.Result result, LogWriter.Moment now) {
        if (!(result instanceof Drafted drafted)) {
            RuntimeException cause = ((HeavyRequests.Failed) result).cause();
            return cause instanceof DiskFullException
                    ? new NoRoom(env.storage().disk().usableBytes())
                    : new Faulted(cause);
        }
        LogWriter.Commit commit = null;
        try {
            commit = logWriter.commit(drafted, now);
        } catch (DiskFullException _) {
            return new NoRoom(env.storage().disk().usableBytes());
        } catch (RequestFault fault) {
            return new Faulted(fault.reason);
        } finally {
            if (commit == null) {
                drafted.draft().close();
            }
        }
        return commit == null ? new StaleDraft() : tryToShow(drafted.draft(), commit);
    }

    private Attempt tryToShow(Draft draft, LogWriter.Commit commit) {
        if (!commit.spans().isEmpty() && !DiskRoom.suffices(draft::show)) {
            return new UnshownDraft(commit, env.storage().disk().usableBytes());
        }
        draft.close();
        return new Committed(commit);
    }

    private LogWriter.Moment now() {
        return new LogWriter.Moment(
                env.loop().wallMillis(),
                env.nowMillis(),
                env.fleetTime().stampTime(this::highestStamp),
                env.host().random().nextLong());
    }

    /** The count of what has come knows nothing of snapshots, or of earlier runs. */
    private long highestStamp() {
        try (View view = env.store().view()) {
            return Math.max(view.highestStamp(), env.counters().highestStampReceived);
        }
    }

    private void reissue(Forks.Fork fork) {
        committing = true;
        long reissuedTick = forks.reissuedTick(fork.differing().clock());
        // A depot reopens reissued ticks only to give its own set. Otherwise a forged snapshot claims earlier ticks
        // too.
        boolean reachesFurtherBack = !fork.mayCostStore() && fork.differing().afterTick() < reissuedTick;
        boolean copiesOwn = reissuedTick == 0 || reachesFurtherBack;
        LogWriter.Moment now = now();
        env.loop().offload(Lane.COMMIT, () -> logWriter.leave(fork, copiesOwn, now), reissue -> copy(fork, reissue));
    }

    /** Nothing else is committed until all are copied, so that a copy is of what stands at that moment. */
    private void copy(Forks.Fork fork, ForkCopies reissue) {
        LogWriter.Moment now = now();
        env.loop().offload(Lane.COMMIT, () -> tryToCopy(reissue, now), attempt -> {
            if (attempt instanceof NoRoom(long roomBytes)) {
                mostRequests = MAX_EDITS;
                refuse(takeRequests(), List.of(), roomBytes);
                env.loop().schedule(RETRY_MILLIS, () -> copy(fork, reissue));
            } else if (attempt instanceof Committed(var commit)) {
                if (!commit.writes().isEmpty()) {
                    confirmations.copied(commit.writes().getLast().tag());
                }
                announce(List.of(), List.of(), commit);
                copy(fork, reissue);
            } else {
                committing = false;
                forks.noteReissued(fork, reissue.leavesTrace());
                confirmations.reviewWithheld();
            }
            env.changed();
        });
    }

    private Attempt tryToCopy(ForkCopies reissue, LogWriter.Moment now) {
        LogWriter.Commit commit;
        try {
            commit = logWriter.copy(reissue, now);
        } catch (DiskFullException _) {
            return new NoRoom(env.storage().disk().usableBytes());
        }
        return commit == null ? new AllCopied() : show(commit);
    }

    /** Salvaged edits read no record, and an operator vouches for their place among the others. */
    private boolean mustWriteBlind() {
        return !lost.areAllBack() && !requests.isEmpty() && !requests.element().isSalvaged();
    }

    /** Returns whether that has taken the lane. Blind writes, made here or admitted, take turns with other commits. */
    private boolean commitAnyBlind() {
        boolean mayWrite = mustWriteBlind() && !lost.holdsClientsBack();
        if (!blindDeliveries.isEmpty() && mayLogDeliveries()) {
            admit(blindDeliveries.remove());
        } else if (mayWrite) {
            writeBlind(takeRequests());
        }
        tookBlind = committing;
        return committing;
    }

    private void writeBlind(List<ClientRequest> group) {
        committing = true;
        LogWriter.Moment now = now();
        env.loop().offload(Lane.COMMIT, () -> tryToWriteBlind(group, now), attempt -> {
            committing = false;
            switch (attempt) {
                case Committed(var commit) -> {
                    setDiskFull(false);
                    announce(group, List.of(), commit);
                }
                case NoRoom(long roomBytes) -> refuse(group, List.of(), roomBytes);
                case Faulted(var cause) -> isolate(group, List.of(), cause);
                case StaleDraft _, UnshownDraft _, AllCopied _, ShareSpent _ ->
                    throw new IllegalStateException("it was a blind commit");
            }
            env.changed();
            commitNext();
        });
    }

    private Attempt tryToWriteBlind(List<ClientRequest> group, LogWriter.Moment now) {
        try {
            List<WriteOutcome> answers = logWriter.commitBlind(group, now);
            parked.review();
            return new Committed(new LogWriter.Commit(List.of(), List.of(), answers, List.of()));
        } catch (DiskFullException _) {
            return new NoRoom(env.storage().disk().usableBytes());
        } catch (RequestFault fault) {
            return new Faulted(fault.reason);
        }
    }

    private void admit(BlindDelivery blind) {
        committing = true;
        logging = List.of(blind.batch);
        LogWriter.Moment now = now();
        env.loop().offload(Lane.COMMIT, () -> tryToAdmit(blind, now), attempt -> {
            committing = false;
            logging = List.of();
            if (attempt instanceof Committed(var commit)) {
                announce(List.of(), List.of(blind.batch), commit);
            } else {
                refuse(List.of(), List.of(), ((NoRoom) attempt).roomBytes);
                retryDeliveriesMillis = env.nowMillis() + RETRY_MILLIS;
                blindDeliveries.addFirst(blind);
            }
            env.changed();
            commitNext();
        });
    }

    private Attempt tryToAdmit(BlindDelivery blind, LogWriter.Moment now) {
        try {
            RemoteBatch.Outcome outcome = logWriter.admit(blind.batch, blind.removals, now);
            return new Committed(new LogWriter.Commit(List.of(), List.of(), List.of(), List.of(outcome)));
        } catch (DiskFullException _) {
            return new NoRoom(env.storage().disk().usableBytes());
        }
    }

    /** Whether live blocks should wait for others to share their fsync. If so, this comes back for them. */
    private boolean isGathering() {
        if (!gatherTimer.isRunning()
                || deliveries.isEmpty()
                || deliveries.getLast().backlog()
                || deliveries.getFirst().backlog()
                || fillsASlice()) {
            return false;
        }
        gatherTimer.commitWhenOver();
        return true;
    }

    /** Uploads of a few large writes are no backlog by their count, and resting would cap them at a slice for each rest. */
    private boolean fillsASlice() {
        long bytes = 0;
        for (Iterator<RemoteBatch> waiting = deliveries.iterator(); bytes < MAX_REMOTE_BYTES && waiting.hasNext(); ) {
            bytes += waiting.next().sizeBytes();
        }
        return bytes >= MAX_REMOTE_BYTES;
    }

    /** Borrowed room is used in the same turn of the lane, so that no client's write takes it first. */
    private Attempt tryCommit(
            List<ClientRequest> group, List<RemoteBatch> slice, LogWriter.Moment now, boolean mayBorrow) {
        Attempt attempt;
        do {
            attempt = tryCommit(group, slice, now);
        } while (attempt instanceof NoRoom && mayBorrow && room.borrow());
        return attempt;
    }

    private Attempt tryCommit(List<ClientRequest> group, List<RemoteBatch> slice, LogWriter.Moment now) {
        List<RemoteBatch.Origin> waiting = shareWait.mustWaitAmong(slice);
        if (!waiting.isEmpty()) {
            return new ShareSpent(waiting);
        }
        LogWriter.Commit commit;
        try {
            commit = logWriter.commit(group, slice, now);
        } catch (DiskFullException _) {
            return new NoRoom(env.storage().disk().usableBytes());
        } catch (RequestFault fault) {
            return new Faulted(fault.reason);
        }
        return show(commit);
    }

    private Attempt show(LogWriter.Commit commit) {
        if (!commit.writes().isEmpty()) {
            env.store().applyLocal(commit.writes(), commit.spans());
        }
        return new Committed(commit);
    }

    private void announce(List<ClientRequest> group, List<RemoteBatch> slice, LogWriter.Commit commit) {
        if (!commit.spans().isEmpty()) {
            confirmations.wrote(commit.spans().getLast().lastTags().getLast());
            share.add(commit.spans().getLast().lastTags());
        }
        if (!commit.spans().isEmpty()
                || slice.stream().anyMatch(batch -> !batch.blocks().isEmpty())) {
            setDiskFull(false);
        }
        for (int i = 0; i < slice.size(); i++) {
            if (commit.outcomes().get(i) instanceof RemoteBatch.Logged logged) {
                applier.add(logged.fresh(), logged.logEnd(), slice.get(i).backlog());
                share.add(logged, slice.get(i).origin());
            }
        }
        // Callbacks may start the next commit, so they come only once the applier has all of this one.
        for (int i = 0; i < slice.size(); i++) {
            slice.get(i).done().accept(commit.outcomes().get(i));
        }
        // Waking the clients takes as long as an fsync, and the disk need not stand idle meanwhile.
        commitNext();
        for (int i = 0; i < group.size(); i++) {
            group.get(i).done().accept(commit.answers().get(i));
        }
    }

    private void refuse(List<ClientRequest> group, List<RemoteBatch> slice, long roomBytes) {
        setDiskFull(true);
        roomWhenFullBytes = roomBytes;
        if (slice.isEmpty()) {
            group.forEach(request -> request.done().accept(new WriteOutcome.DiskFull()));
        } else {
            putBack(group, slice);
            retryDeliveriesMillis = env.nowMillis() + RETRY_MILLIS;
        }
    }

    /** Nothing was logged, so everything but the request at fault can simply be tried again. */
    private void isolate(List<ClientRequest> group, List<RemoteBatch> slice, RuntimeException cause) {
        if (cause instanceof StoreDamagedException damage) {
            env.storeHealth().note(damage);
        }
        if (group.size() == 1) {
            putBack(List.of(), slice);
            group.getFirst().done().accept(new WriteOutcome.Failed(cause));
        } else {
            putBack(group, slice);
            mostRequests = Math.max(1, group.size() / 2);
        }
    }

    private void putBack(List<ClientRequest> group, List<RemoteBatch> slice) {
        group.reversed().forEach(requests::addFirst);
        slice.reversed().forEach(deliveries::addFirst);
        dropOrphans();
    }

    private void setDiskFull(boolean full) {
        if (diskFull != full) {
            diskFull = full;
            env.report(new ReplicaEvent.DiskFull(full));
        }
    }

    private List<ClientRequest> takeRequests() {
        int most = mostRequests;
        mostRequests = Math.min(2 * most, MAX_EDITS);
        List<ClientRequest> group = new ArrayList<>();
        for (long edits = 0, bytes = 0; edits < MAX_EDITS && bytes < MAX_LOCAL_BYTES && !requests.isEmpty(); ) {
            if (group.size() == most || (requests.element().isSalvaged() && !group.isEmpty())) {
                break;
            }
            ClientRequest next = requests.remove();
            if (heavy.holdsBack(next)) {
                continue;
            }
            if (next.isSalvaged()) {
                return List.of(next);
            }
            group.add(next);
            for (Edit edit : next.edits()) {
                edits++;
                bytes += edit.heapBytes();
            }
        }
        return group;
    }

    private boolean isFullBesidePeerDepot() {
        return diskFull && confirmations.offersParcelsToPeerDepot();
    }

    private boolean mayLogDeliveries() {
        return !deliveriesHeld && applier.hasRoom() && !(diskFull && env.nowMillis() < retryDeliveriesMillis);
    }

    private List<RemoteBatch> takeDeliveries() {
        // No more room is borrowed than one message needs.
        long sliceBytes = isFullBesidePeerDepot() ? 1 : MAX_REMOTE_BYTES;
        return mayLogDeliveries() ? DeliveryOrder.takeSlice(deliveries, sliceBytes) : List.of();
    }
}
