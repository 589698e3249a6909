package tideline.sync.commit;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tideline.base.disk.DiskFullException;
import tideline.base.disk.ReadRefusedException;
import tideline.clock.ClockMap;
import tideline.record.Edit;
import tideline.store.api.Draft;
import tideline.store.api.StoreDamagedException;
import tideline.store.api.TooHeavyException;
import tideline.store.api.View;
import tideline.sync.commit.HeavyRequests.Drafted;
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

    /** A depot's trains send hundreds of tiny blocks a second. One stream alone sends less often, and never waits. */
    private static final long GATHER_MILLIS = 25;

    private sealed interface Attempt {}

    private record Committed(LogWriter.Commit commit) implements Attempt {}

    private record NoRoom(long roomBytes) implements Attempt {}

    /** Its clock has been left since, or a condition has changed. */
    private record StaleDraft() implements Attempt {}

    /** Its writes are logged, and the store had no room to show them. */
    private record UnshownDraft(LogWriter.Commit commit, long roomBytes) implements Attempt {}

    private record AllCopied() implements Attempt {}

    private record FollowedUp(LogWriter.FollowUp step) implements Attempt {}

    /** The disk would not give the edits that are to be followed up. */
    private record Unread() implements Attempt {}

    private record Faulted(RuntimeException cause) implements Attempt {}

    private final Environment env;
    private final LogWriter logWriter;
    private final Applier applier;
    private final Confirmations confirmations;
    private final HeavyRequests heavy;
    private final FollowUps followUps;
    private final Deque<ClientRequest> requests = new ArrayDeque<>();
    private final Deque<RemoteBatch> deliveries = new ArrayDeque<>();
    private final Map<TagDisputes.Dispute, DisputedWrites> disputed = new HashMap<>();
    private List<RemoteBatch> logging = List.of();

    /** How many of the first requests were in a group that failed, and are now tried one at a time. */
    private int suspects;

    private boolean committing;
    private boolean tookBacklog;
    private boolean tookFollowUp;
    private boolean deliveriesHeld;
    private boolean diskFull;
    private boolean measuringRoom;
    private boolean wakeIsScheduled;
    private long gatherUntilMillis;
    private long roomWhenFullBytes;
    private long retryDeliveriesMillis;
    private long retryFollowUpMillis = Long.MIN_VALUE;

    public GroupCommitter(
            Environment env, OutboxWriter outbox, Applier applier, Confirmations confirmations, FollowUps followUps) {
        this.followUps = followUps;
        this.env = env;
        this.logWriter = new LogWriter(env, outbox, followUps);
        this.heavy = new HeavyRequests(env, followUps);
        this.applier = applier;
        this.gatherUntilMillis = env.nowMillis();
        this.confirmations = confirmations;
    }

    public void write(List<Edit> edits, @Nullable String key, Consumer<WriteOutcome> done) {
        requests.add(new ClientRequest(edits, key, done));
        commitNext();
    }

    public void noteCopiesIn(CopyNotes notes) {
        logWriter.noteCopiesIn(notes);
    }

    public void deliver(RemoteBatch batch) {
        deliveries.add(batch);
        commitNext();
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
        if (committing || (!confirmations.disputes().isEmpty() && attendToDisputes())) {
            return;
        }
        if (heavy.takeResult() instanceof HeavyRequests.Result result) {
            LogWriter.Moment now = now();
            conclude(result, () -> tryCommit(result, now));
            return;
        }
        heavy.startNext(!requests.isEmpty());
        if (!tookFollowUp && followUp()) {
            return;
        }
        tookFollowUp = false;
        List<ClientRequest> group = takeRequests();
        // On a full disk a client's write may fit where a peer's blocks do not, so each is tried alone.
        // And one that has just waited for a slice of a backlog does not wait for another.
        boolean alone = !group.isEmpty() && (diskFull || tookBacklog);
        List<RemoteBatch> slice = alone || (group.isEmpty() && isGathering()) ? List.of() : takeDeliveries();
        tookBacklog = slice.stream().anyMatch(RemoteBatch::backlog);
        if (group.isEmpty() && slice.isEmpty()) {
            followUp();
            return;
        }
        committing = true;
        logging = slice;
        gatherUntilMillis = slice.isEmpty() ? gatherUntilMillis : env.nowMillis() + GATHER_MILLIS;
        LogWriter.Moment now = now();
        BlindEdits blind = followUps.watch(!group.isEmpty());
        env.loop().offload(Lane.COMMIT, () -> tryCommit(group, slice, blind, now), attempt -> {
            committing = false;
            logging = List.of();
            switch (attempt) {
                case Committed(var commit) -> announce(group, slice, commit);
                case NoRoom(long roomBytes) -> refuse(group, slice, roomBytes);
                case Faulted(TooHeavyException found) -> putBack(heavy.takeHeaviest(group, found), slice);
                case Faulted(var cause) -> isolate(group, slice, cause);
                case StaleDraft _, UnshownDraft _ -> throw new IllegalStateException("there was no draft");
                case AllCopied _, FollowedUp _, Unread _ ->
                    throw new IllegalStateException("nothing was being copied or followed up");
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
                suspects = 0;
                refuse(takeRequests(), List.of(), roomBytes);
                env.loop().schedule(RETRY_MILLIS, () -> conclude(result, () -> tryToShow(drafted.draft(), commit)));
                return;
            }
            committing = false;
            if (result instanceof Drafted drafted && !drafted.blind().all().isEmpty()) {
                followUps.noteLateEdits();
            }
            putBack(heavy.release(), List.of());
            List<ClientRequest> group = result.group();
            switch (attempt) {
                case Committed(var commit) -> announce(group, List.of(), commit);
                case NoRoom(long roomBytes) -> refuse(group, List.of(), roomBytes);
                case Faulted(var cause) when group.size() == 1 -> isolate(group, List.of(), cause);
                case Faulted _ -> group.reversed().forEach(request -> heavy.retry(List.of(request)));
                case StaleDraft _, UnshownDraft _ -> heavy.retry(group);
                case AllCopied _, FollowedUp _, Unread _ ->
                    throw new IllegalStateException("nothing was being copied or followed up");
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
        } catch (LogWriter.RequestFault fault) {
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

    /** Returns whether that has taken the lane. */
    private boolean attendToDisputes() {
        for (TagDisputes.Dispute dispute : confirmations.disputes().all()) {
            if (!disputed.containsKey(dispute)) {
                committing = true;
                LogWriter.Moment now = now();
                env.loop().offload(Lane.COMMIT, () -> logWriter.leave(dispute, now), writes -> {
                    committing = false;
                    disputed.put(dispute, writes);
                    commitNext();
                });
                return true;
            }
        }
        if (confirmations.disputes().due() instanceof TagDisputes.Dispute dispute) {
            copy(dispute, Objects.requireNonNull(disputed.get(dispute)));
        }
        return committing;
    }

    /** Nothing else is committed until all are copied, so that a copy is of what stands at that moment. */
    private void copy(TagDisputes.Dispute dispute, DisputedWrites writes) {
        committing = true;
        LogWriter.Moment now = now();
        env.loop().offload(Lane.COMMIT, () -> tryToCopy(writes, now), attempt -> {
            if (attempt instanceof NoRoom(long roomBytes)) {
                suspects = 0;
                refuse(takeRequests(), List.of(), roomBytes);
                confirmations.countThrough(writes.lastCopied());
                env.loop().schedule(RETRY_MILLIS, () -> copy(dispute, writes));
                return;
            }
            committing = false;
            if (attempt instanceof Committed(var commit)) {
                if (!commit.writes().isEmpty()) {
                    confirmations.copied(commit.writes().getLast().tag());
                }
                announce(List.of(), List.of(), commit);
            } else {
                disputed.remove(dispute);
                confirmations.disputes().close(dispute);
                confirmations.reviewWithheld();
            }
            env.changed();
        });
    }

    private Attempt tryToCopy(DisputedWrites writes, LogWriter.Moment now) {
        LogWriter.Commit commit;
        try {
            commit = logWriter.copy(writes, now);
        } catch (DiskFullException _) {
            return new NoRoom(env.storage().disk().usableBytes());
        }
        return commit == null ? new AllCopied() : show(commit);
    }

    /** Returns whether that has taken the lane. Steps of a pass and other commits take turns. */
    private boolean followUp() {
        if (env.nowMillis() < retryFollowUpMillis || !(followUps.due() instanceof FollowUps.Stage stage)) {
            return false;
        }
        committing = true;
        tookFollowUp = true;
        LogWriter.Moment now = now();
        env.loop().offload(Lane.COMMIT, () -> tryToFollowUp(stage, now), attempt -> {
            committing = false;
            if (attempt instanceof FollowedUp(var step)) {
                if (step.isPassOver()) {
                    followUps.notePassOver(step.hasFiles());
                }
                announce(List.of(), List.of(), step.commit());
            } else {
                retryFollowUpMillis = env.nowMillis() + RETRY_MILLIS;
                if (attempt instanceof NoRoom(long roomBytes)) {
                    refuse(List.of(), List.of(), roomBytes);
                }
                commitNext();
            }
            env.changed();
        });
        return true;
    }

    private Attempt tryToFollowUp(FollowUps.Stage stage, LogWriter.Moment now) {
        LogWriter.FollowUp step;
        try {
            step = logWriter.followUp(stage, now);
        } catch (DiskFullException _) {
            return new NoRoom(env.storage().disk().usableBytes());
        } catch (ReadRefusedException _) {
            return new Unread();
        }
        show(step.commit());
        return new FollowedUp(step);
    }

    /** Whether live blocks should wait for others to share their fsync. If so, this comes back for them. */
    private boolean isGathering() {
        long leftMillis = gatherUntilMillis - env.nowMillis();
        if (leftMillis <= 0
                || deliveries.isEmpty()
                || deliveries.getLast().backlog()
                || deliveries.getFirst().backlog()
                || fillsASlice()) {
            return false;
        }
        if (!wakeIsScheduled) {
            wakeIsScheduled = true;
            env.loop().schedule(leftMillis, () -> {
                wakeIsScheduled = false;
                commitNext();
            });
        }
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

    private Attempt tryCommit(
            List<ClientRequest> group, List<RemoteBatch> slice, BlindEdits blind, LogWriter.Moment now) {
        LogWriter.Commit commit;
        try {
            commit = logWriter.commit(group, slice, blind, now);
        } catch (DiskFullException _) {
            return new NoRoom(env.storage().disk().usableBytes());
        } catch (LogWriter.RequestFault fault) {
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
        }
        if (!commit.spans().isEmpty()
                || slice.stream().anyMatch(batch -> !batch.blocks().isEmpty())) {
            setDiskFull(false);
        }
        for (int i = 0; i < slice.size(); i++) {
            if (commit.outcomes().get(i) instanceof RemoteBatch.Logged logged) {
                applier.add(logged.fresh(), logged.logEnd(), slice.get(i).backlog());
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
            suspects = group.size();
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
        while (suspects > 0) {
            suspects--;
            ClientRequest suspect = requests.remove();
            if (!heavy.holdsBack(suspect)) {
                return List.of(suspect);
            }
        }
        List<ClientRequest> group = new ArrayList<>();
        for (long edits = 0, bytes = 0; edits < MAX_EDITS && bytes < MAX_LOCAL_BYTES && !requests.isEmpty(); ) {
            if (requests.element().isSalvaged() && !group.isEmpty()) {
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

    private List<RemoteBatch> takeDeliveries() {
        List<RemoteBatch> slice = new ArrayList<>();
        if (deliveriesHeld || !applier.hasRoom() || (diskFull && env.nowMillis() < retryDeliveriesMillis)) {
            return slice;
        }
        for (long bytes = 0; bytes < MAX_REMOTE_BYTES && !deliveries.isEmpty(); ) {
            slice.add(deliveries.remove());
            bytes += slice.getLast().sizeBytes();
        }
        return slice;
    }
}
