package tideline.sync.commit;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tideline.base.Invariant;
import tideline.base.bytes.MalformedException;
import tideline.base.disk.DiskFullException;
import tideline.clock.CausalContext;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Stamps;
import tideline.clock.Tag;
import tideline.clock.TickRanges;
import tideline.clock.WallTime;
import tideline.log.outbox.Parcel;
import tideline.record.Edit;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.record.block.Excerpt;
import tideline.record.block.FittedWrites;
import tideline.record.origin.BlindRemovals;
import tideline.record.origin.SalvagedCopies;
import tideline.store.api.Draft;
import tideline.store.api.StoreDamagedException;
import tideline.store.api.StoreFailedException;
import tideline.store.api.View;
import tideline.sync.custody.LostWrites;
import tideline.sync.custody.OutboxWriter;
import tideline.sync.fork.ForkCopies;
import tideline.sync.fork.Forks;
import tideline.sync.fork.ShadowedWrites;
import tideline.sync.fork.TickSpan;
import tideline.sync.host.Environment;
import tideline.sync.model.RunningClock;
import tideline.sync.model.WriteOutcome;
import tideline.sync.wire.Message;

/**
 * Does the work of a commit: tags local edits, fits remote blocks to the end of the log, and appends both with one
 * fsync. Everything here runs on the commit lane.
 *
 * <p>The clock is reviewed again once the writes are made, and they are made anew if it is spent. A machine that is reverted
 * to a moment after that logs the very same writes under the same tags, which does no harm.
 */
final class LogWriter {
    /**
     * What was logged. The local writes are not yet applied.
     *
     * @param writes the local ones, unless a draft has them
     * @param spans of all the local ones
     */
    record Commit(
            List<Write> writes,
            List<TickRanges> spans,
            List<WriteOutcome> answers,
            List<RemoteBatch.Outcome> outcomes) {}

    /** What a commit needs of the loop's clocks and chance. */
    record Moment(long wallMillis, long steadyMillis, WallTime stampTime, long chance) {}

    /** Showing a draft may take a small file, and once it is logged it can only wait for room. */
    private static final long ROOM_TO_SHOW_BYTES = 1 << 20;

    private final Environment env;

    /** Opened by its first write, so that a restart without writes leaves no trace in the fleet's lineage. */
    private final RunningClock running;

    private final OutboxWriter outbox;
    private final IdempotencyRecordFile idempotencyRecords;
    private final BlindWriter blindWriter;
    private final OutsideWrites outside;

    private volatile CopyNotes copyNotes = CopyNotes.NONE;
    private volatile boolean isInstalling;
    private long lastStampMillis;
    private long lastTick;

    /** Of the running clock's commits so far. */
    private long runningHash = Parcel.FIRST_HASH;

    private CausalContext logged;

    private final SideClock removalClock;
    private long lastRemovalStamp;

    LogWriter(Environment env, OutboxWriter outbox, LostWrites lost, OutsideWrites outside) {
        this.outside = outside;
        this.outbox = outbox;

        this.env = env;
        this.running = env.runningClock();
        this.idempotencyRecords = IdempotencyRecordFile.open(env.storage());
        this.removalClock = new SideClock(env);
        this.blindWriter = new BlindWriter(env, outbox, lost, idempotencyRecords);
        this.logged = env.causalContext(env.newest());
    }

    IdempotencyRecordFile idempotencyRecords() {
        return idempotencyRecords;
    }

    /** From the loop. */
    void expectSnapshot(boolean isExpected) {
        isInstalling = isExpected;
    }

    void noteCopiesIn(CopyNotes notes) {
        copyNotes = notes;
    }

    /**
     * @throws DiskFullException if nothing was logged
     * @throws RequestFault likewise
     */
    Commit commit(List<ClientRequest> requests, List<RemoteBatch> deliveries, Moment now) throws RequestFault {
        reviewClock(now);
        ClientRequest.requireOfThisGeneration(requests, env);
        if (requests.isEmpty() || !requests.getFirst().isSalvaged()) {
            return log(requests, deliveries, now);
        }
        long clock = SalvagedCopies.clockFor(requests.getFirst().edits(), lastTick > 0 ? newClock(now) : running.id());
        if (clock != running.id()) {
            leaveClock(clock);
        }
        long notedClock = running.id();
        Commit commit;
        try {
            commit = log(requests, deliveries, now);
        } catch (DiskFullException | RequestFault nothingLogged) {
            // Any other failure ends the process, and may have left the copies in the log.
            if (copyNotes.withdraw(notedClock)) {
                // What is left of the note must not take other writes for its copies.
                leaveClock(~newClock(now));
            }
            throw nothingLogged;
        }
        if (lastTick > 0) {
            // Its next value in a field would replace the copy's, seen or not.
            leaveClock(~newClock(now));
        }
        return commit;
    }

    private Commit log(List<ClientRequest> requests, List<RemoteBatch> deliveries, Moment now) throws RequestFault {
        boolean isSalvaged = !requests.isEmpty() && requests.getFirst().isSalvaged();
        var preconditions =
                new Preconditions(requests.stream().map(ClientRequest::edits).toList());
        FittedWrites fitted;
        List<Block> blocks;
        try {
            fitted = isSalvaged
                    ? copiesOf(requests.getFirst())
                    : FittedWrites.of(requests.isEmpty() ? List.of() : prepare(preconditions, now.stampTime()));
            blocks = new ArrayList<>(Blocks.encode(fitted.writes(), env.lineage()));
        } catch (DiskFullException | StoreFailedException notTheRequests) {
            throw notTheRequests;
        } catch (RuntimeException e) {
            throw new RequestFault(e);
        }
        List<Write> writes = fitted.writes();
        if (!writes.isEmpty() && !isSalvaged && env.isClockSpent()) {
            return commit(requests, deliveries, now);
        }
        List<WriteOutcome> answers =
                isSalvaged ? List.of(new WriteOutcome.Saved(fitted.tags())) : preconditions.outcomes(fitted.tags());
        if (!writes.isEmpty()) {
            idempotencyRecords.write(IdempotencyRecord.allOf(requests, answers));
            outside.note(isSalvaged ? List.of() : requests);
        }
        List<Block> local = List.copyOf(blocks);
        List<TickRanges> spans = local.stream().map(Block::ranges).toList();
        spans.forEach(logged::add);

        List<RemoteBatch.Outcome> outcomes = new ArrayList<>();
        List<RemoteBatch.Origin> rejected = new ArrayList<>();
        var streamed = new StreamedParcel();
        long logEnd = env.log().extent().end() + writes.size();
        for (RemoteBatch batch : deliveries) {
            try {
                MalformedException.unless(!rejected.contains(batch.origin()), "follows a rejected block");
                List<Block> fresh = fit(batch, blocks);
                blocks.addAll(fresh);
                streamed.add(fresh, batch.unsettled());
                long freshWrites = Blocks.writeCount(fresh);
                logEnd += freshWrites;
                outcomes.add(new RemoteBatch.Logged(fresh, Blocks.writeCount(batch.blocks()) - freshWrites, logEnd));
            } catch (MalformedException e) {
                rejected.add(batch.origin());
                outcomes.add(new RemoteBatch.Rejected("bad block: " + e.getMessage()));
                forgetAllBut(blocks);
            }
        }
        append(blocks, local, streamed.toParcels(env.newest()));
        return new Commit(writes, spans, answers, outcomes);
    }

    /** Writes no more under the forked clock, and so knows which writes there are to copy. */
    ForkCopies leave(Forks.Fork fork, boolean copiesOwn, Moment now) {
        leaveClock(now);
        TickSpan differing = fork.differing();
        outside.forget(differing.clock());
        long lastTick = copiesOwn && !fork.isShadowed() ? logged.tickOf(differing.clock()) : differing.afterTick();
        TickSpan own = fork.isOwn(env) ? new TickSpan(differing.clock(), differing.afterTick(), lastTick) : differing;
        List<Block> theirs =
                fork.isShadowed() ? ShadowedWrites.find(env, fork.untraced()).copies() : fork.theirs();
        var branch = new TickSpan(differing.clock(), differing.afterTick(), logged.tickOf(differing.clock()));
        return new ForkCopies(
                env,
                own,
                fork.awaitsNewStore() ? ForkCopies.atRiskIn(theirs, branch, env) : theirs,
                !fork.isOnCallersWord(env),
                fork.isOwn(env) && !fork.lacksTheirs(),
                ~newClock(now));
    }

    /**
     * Logs a draft's writes, which the draft must then show. Null if it has to be made again, for another clock or other conditions.
     *
     * @throws DiskFullException if nothing was logged
     * @throws RequestFault likewise
     */
    @Nullable
    Commit commit(HeavyRequests.Drafted drafted, Moment now) throws RequestFault {
        reviewClock(now);
        ClientRequest.requireOfThisGeneration(drafted.group(), env);
        if (running.id() != drafted.clock()) {
            return null;
        }
        Draft.Finished finished;
        try {
            finished = drafted.draft().finish(nextTag(), now.stampTime(), drafted.preconditions()::stillHoldIn);
        } catch (DiskFullException | StoreFailedException notTheRequests) {
            throw notTheRequests;
        } catch (RuntimeException e) {
            throw new RequestFault(e);
        }
        if (finished == null || env.isClockSpent()) {
            return null;
        }
        List<WriteOutcome> answers = drafted.preconditions().outcomes(finished.tags());
        if (!finished.blocks().isEmpty()) {
            if (env.storage().disk().usableBytes() < Blocks.sizeBytes(finished.blocks()) + ROOM_TO_SHOW_BYTES) {
                throw new DiskFullException("no room both to log a draft and to show it");
            }
            idempotencyRecords.write(IdempotencyRecord.allOf(drafted.group(), answers));
            outside.note(drafted.group());
            append(finished.blocks(), finished.blocks(), List.of());
            forgetAllBut(List.of());
        }
        return new Commit(
                List.of(), finished.blocks().stream().map(Block::ranges).toList(), answers, List.of());
    }

    /**
     * Logs the next few copies. Null if there are no more.
     *
     * @throws DiskFullException if nothing was logged
     */
    @Nullable
    Commit copy(ForkCopies reissue, Moment now) {
        if (!reissue.readOn()) {
            // The next clock follows those of the copies, so that the writer's line does not fork.
            leaveClock(now);
            return null;
        }
        List<Write> copies = env.store().prepareAsGiven(reissue::copies, env.name());
        if (!copies.isEmpty()) {
            open(copies.getFirst().tag().clock());
        }
        List<Block> blocks = Blocks.encode(copies, env.lineage());
        appendAfterAllThatIsShown(blocks, parcelOf(blocks, Parcel.NO_HASH));
        reissue.noteLogged();
        forgetAllBut(List.of());
        return new Commit(copies, blocks.stream().map(Block::ranges).toList(), List.of(), List.of());
    }

    /** See {@link BlindWriter}. */
    List<WriteOutcome> commitBlind(List<ClientRequest> requests, Moment now) throws RequestFault {
        while (true) {
            reviewClock(now);
            ClientRequest.requireOfThisGeneration(requests, env);
            if (blindWriter.commit(requests, now.stampTime().millis(), ~newClock(now))
                    instanceof List<WriteOutcome> answers) {
                return answers;
            }
        }
    }

    /**
     * Logs each blind write in one block with its removals, since a block is shown and sent whole.
     *
     * @throws DiskFullException if nothing was logged
     */
    RemoteBatch.Outcome admit(RemoteBatch blind, Removals removals, Moment now) {
        reviewClock(now);
        try {
            CausalContext before = logged.copy();
            List<Block> fresh = fit(blind, List.of());
            BlindRemovals made = prepare(removals, before, now);
            if (!made.writes().isEmpty() && env.isClockSpent()) {
                forgetAllBut(List.of());
                return admit(blind, removals, now);
            }
            List<Block> own = Blocks.encode(made.writes(), env.lineage());
            List<Write> writes =
                    fresh.stream().flatMap(block -> block.writes().stream()).toList();
            List<Block> blocks = Blocks.encodeWhole(made.groupedWith(writes), env.lineage());
            appendAfterAllThatIsShown(blocks, parcelOf(own, Parcel.NO_HASH));
            long duplicates = Blocks.writeCount(blind.blocks()) - Blocks.writeCount(fresh);
            return new RemoteBatch.Logged(blocks, duplicates, env.log().extent().end());
        } catch (MalformedException e) {
            return new RemoteBatch.Rejected("bad block: " + e.getMessage());
        } catch (StoreDamagedException damage) {
            env.storeHealth().note(damage);
            return new RemoteBatch.Rejected("a record that it replaces is damaged here");
        } finally {
            forgetAllBut(List.of());
        }
    }

    private BlindRemovals prepare(Removals removals, CausalContext held, Moment now) {
        long clock = removalClock.id(~newClock(now));
        var first = new Tag(clock, held.tickOf(clock) + 1);
        List<BlindRemovals> made = new ArrayList<>(1);
        Function<View, List<Write>> make = view -> {
            made.add(new BlindRemovals(
                            view::find, first, lastRemovalStamp, now.stampTime().millis())
                    .withUpdates(env.store().updatedFields(), new LoggedTotals(env.storage())));
            removals.addTo(made.getFirst(), held);
            return made.getFirst().writes();
        };
        List<Write> writes = env.store().prepareAsGiven(make, env.name());
        if (!writes.isEmpty()) {
            open(clock);
            lastRemovalStamp = writes.getLast().stamp();
        }
        return made.getFirst();
    }

    void raise(ClockMap installed) {
        outbox.raise(installed);
        forgetAllBut(List.of());
    }

    private void reviewClock(Moment now) {
        if (env.isClockSpent()) {
            leaveClock(now);
        }
        leaveClockIfStampsMustFall(now);
    }

    /** @param local those of the blocks that are the running clock's */
    private void append(List<Block> blocks, List<Block> local, List<Parcel> streamed) {
        long localWrites = Blocks.writeCount(local);
        List<Parcel> parcels = new ArrayList<>(parcelOf(local, runningHash));
        parcels.addAll(streamed);
        running.useThrough(lastTick + localWrites);
        try {
            appendAfterAllThatIsShown(blocks, parcels);
        } catch (DiskFullException e) {
            running.useThrough(lastTick);
            forgetAllBut(List.of());
            throw e;
        }
        lastTick += localWrites;
        if (localWrites > 0) {
            runningHash = parcels.getFirst().hashAfter();
            idempotencyRecords.keep();
        }
    }

    /** None if there are no blocks. What the store shows now includes all that it showed as the writes were made. */
    private List<Parcel> parcelOf(List<Block> local, long hashBefore) {
        if (local.isEmpty()) {
            return List.of();
        }
        // Without the clock's own head, all the commits in a tunnel have the same needs.
        TickRanges first = local.getFirst().ranges();
        ClockMap needs = env.store().applied().where(head -> first.indexOf(head.clock()) < 0);
        return List.of(Parcel.ofCommit(needs, local, hashBefore, false));
    }

    /**
     * The store shows a snapshot a moment before the log is raised to it. A write that has seen it must be logged after that,
     * or the log would give it back without what it followed, should the store be lost.
     */
    private void appendAfterAllThatIsShown(List<Block> blocks, List<Parcel> parcels) {
        ClockMap unlogged = isInstalling ? env.store().applied().where(head -> !logged.covers(head)) : ClockMap.EMPTY;
        if (!unlogged.isEmpty()) {
            outbox.raise(unlogged);
            logged.add(unlogged);
        }
        outbox.append(blocks, parcels, env.steadyWallMillis());
    }

    /** A clock's stamps must rise in each record, so only a new one is free of a time that was wrong. */
    private void leaveClockIfStampsMustFall(Moment now) {
        boolean hasFallen = now.stampTime().isFarBehind(Stamps.next(0, lastStampMillis));
        lastStampMillis = now.stampTime().millis();
        if (lastTick > 0 && (hasFallen || env.store().isSpent(new Tag(running.id(), lastTick + 1)))) {
            leaveClock(now);
        }
    }

    /** A reverted machine draws the same numbers again, but seldom at the same time, and not with the same salt. */
    private long newClock(Moment now) {
        return now.chance()
                ^ Long.rotateLeft(now.wallMillis(), Integer.SIZE)
                ^ now.steadyMillis()
                ^ env.reverts().salt();
    }

    private void leaveClock(Moment now) {
        leaveClock(newClock(now));
    }

    private void leaveClock(long next) {
        outside.leaveClock(running.id(), lastTick);
        running.replace(Clock.idFor(env.name(), next));
        runningHash = Parcel.FIRST_HASH;
        lastTick = 0;
    }

    private void open(long clock) {
        if (!env.lineage().knows(clock)) {
            // Holding this clock will imply holding its parents, so they must be both logged and readable.
            ClockMap own = env.store().applied().writtenBy(env.name(), env.lineage());
            ClockMap parents = own.meet(logged);
            env.lineage().add(new Clock(clock, env.name(), parents.heads()));
        }
    }

    private List<Write> prepare(Preconditions preconditions, WallTime now) {
        return env.store().prepare(view -> outside.inform(preconditions.admit(view)), env.name(), nextTag(), now);
    }

    private FittedWrites copiesOf(ClientRequest request) {
        long clock = nextTag().clock();
        List<Edit> edits = copyNotes.leftToCopy(request.edits(), logged);
        var held = env.causalContext(ClockMap.EMPTY);
        Function<View, List<Write>> copy = view -> {
            held.add(view.applied());
            return SalvagedCopies.of(edits, clock, held, view.highestStamp());
        };
        List<Write> copies = env.store().prepareAsGiven(copy, env.name());
        if (!copies.isEmpty()) {
            copyNotes.note(edits, held, copies.getLast().tag());
        }
        return new FittedWrites(copies, copies.stream().map(Write::tag).toList());
    }

    private Tag nextTag() {
        long clock = running.id();
        open(clock);
        long loggedTick = logged.tickOf(clock);
        Invariant.require(
                loggedTick == lastTick,
                "the log has %d writes of this clock's %d, so a tag could name two",
                loggedTick,
                lastTick);
        return new Tag(clock, lastTick + 1);
    }

    /** The blocks without the writes that are logged already. Most are wholly new, and pass through untouched. */
    private List<Block> fit(RemoteBatch batch, List<Block> before) {
        List<Block> fresh = new ArrayList<>();
        var newest = new AdvancingMap(env.newest(), before);
        for (Block block : batch.blocks()) {
            TickRanges ranges = block.ranges();
            MalformedException.unless(logged.admits(ranges), "it would leave a hole");
            int own = ranges.indexOf(running.id());
            if (own >= 0 && ranges.lastTick(own) > lastTick) {
                running.notePeerHolds(env.causalContext(ClockMap.of(ranges.lastTags())));
                throw new MalformedException("it has writes of this replica's running clock that were not made here");
            }
            long held = logged.overlap(ranges);
            for (Block unheld : held == 0 ? List.of(block) : unheldOf(block)) {
                for (Block part : Openings.fit(unheld, env.lineage())) {
                    if (batch.origin().isFromPeer()) {
                        part.requireReachableStamps(() -> env.countWrites(newest.get()));
                    }
                    Openings.learn(part, env.lineage());
                    fresh.add(part);
                    newest.add(part);
                }
            }
            // Blocks that are cut are packed again, perhaps far worse. The next stream will leave out what is held.
            MalformedException.unless(
                    (held == 0 && block.equals(fresh.getLast()))
                            || !batch.origin().isFromPeer()
                            || Blocks.sizeBytes(fresh) < 2L * Message.MAX_FRAME_BYTES,
                    "it overlaps too much");
            logged.add(ranges);
        }
        return fresh;
    }

    /**
     * A depot leaves a train's own few writes in the blocks that it shares among its trains, so a returning train holds a little
     * of every block since its return. Only a replica that passes its log on gains by packing those again.
     */
    private List<Block> unheldOf(Block block) {
        return env.isDepot() || env.settings().hasNeighbours()
                ? Blocks.without(List.of(block), logged)
                : Excerpt.narrowed(Blocks.trim(block, logged), env.store().scope());
    }

    private void forgetAllBut(List<Block> appending) {
        logged = env.causalContext(env.newest());
        appending.forEach(block -> logged.add(block.ranges()));
    }
}
