package tideline.sync.commit;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tideline.base.disk.DiskFullException;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.log.outbox.Outbox;
import tideline.log.outbox.Parcel;
import tideline.record.Edit;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Precondition;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.record.block.FittedWrites;
import tideline.record.entry.StoredRecord;
import tideline.record.merge.RecordState;
import tideline.record.origin.BlindConflicts;
import tideline.record.origin.BlindEdit;
import tideline.record.update.BlindUpdater;
import tideline.store.api.StoreDamagedException;
import tideline.store.api.StoreFailedException;
import tideline.store.api.View;
import tideline.sync.custody.LostWrites;
import tideline.sync.custody.OutboxWriter;
import tideline.sync.host.Environment;
import tideline.sync.model.BlindConditionException;
import tideline.sync.model.BlindOutsideScopeException;
import tideline.sync.model.WriteOutcome;

/**
 * Commits clients' writes while the replica has {@link LostWrites}. It reads no record and adds nothing to the log: each
 * commit becomes a blind parcel, which is parked like a peer's until its needs are held. On the commit lane.
 */
final class BlindWriter {
    private final Environment env;
    private final OutboxWriter outbox;
    private final LostWrites lost;
    private final IdempotencyRecordFile idempotencyRecords;

    private final BlindStamps stamps;
    private final SideClock clock;
    private BlindConflicts conflicts = new BlindConflicts();
    private BlindUpdater updates = new BlindUpdater();
    private @Nullable Tag last;
    private long runningHash = Parcel.FIRST_HASH;

    BlindWriter(Environment env, OutboxWriter outbox, LostWrites lost, IdempotencyRecordFile idempotencyRecords) {
        this.env = env;
        this.outbox = outbox;
        this.lost = lost;
        this.idempotencyRecords = idempotencyRecords;
        stamps = new BlindStamps(env, lost);
        clock = new SideClock(env);
    }

    /**
     * @param requests none of them salvaged
     * @return null if nothing was saved, because the running clock has been spent meanwhile
     * @throws DiskFullException if nothing was saved
     * @throws RequestFault likewise
     */
    @Nullable
    List<WriteOutcome> commit(List<ClientRequest> requests, long wallMillis, long chance) throws RequestFault {
        if (requests.stream()
                .flatMap(request -> request.edits().stream())
                .anyMatch(edit -> !(edit.precondition() instanceof Precondition.None))) {
            throw new RequestFault(new BlindConditionException());
        }
        if (requests.stream()
                .flatMap(request -> request.edits().stream())
                .anyMatch(edit ->
                        edit.merge() == Merge.KEEP && !env.store().scope().contains(edit.key()))) {
            throw new RequestFault(new BlindOutsideScopeException());
        }
        Tag first = nextTag(chance);
        ClockMap needs = lost.needs().where(head -> head.clock() != first.clock());
        FittedWrites fitted;
        List<Block> blocks;
        try {
            fitted = prepare(requests, first, needs, wallMillis);
            blocks = Blocks.encode(fitted.writes(), env.lineage());
        } catch (DiskFullException | StoreFailedException notTheRequests) {
            throw notTheRequests;
        } catch (RuntimeException e) {
            throw new RequestFault(e);
        }
        if (env.isClockSpent()) {
            return null;
        }
        List<WriteOutcome> answers = new ArrayList<>();
        int from = 0;
        for (ClientRequest request : requests) {
            answers.add(new WriteOutcome.Saved(
                    fitted.tags().subList(from, from + request.edits().size())));
            from += request.edits().size();
        }
        if (!blocks.isEmpty()) {
            idempotencyRecords.write(IdempotencyRecord.allOf(requests, answers));
            park(
                    Parcel.ofCommit(needs, blocks, runningHash, true),
                    fitted.writes().getLast().tag());
            idempotencyRecords.keep();
            updates.noteSaved(fitted.writes());
        }
        return answers;
    }

    private FittedWrites prepare(List<ClientRequest> requests, Tag first, ClockMap needs, long wallMillis) {
        List<Edit> edits = updates.expand(
                requests.stream().flatMap(request -> request.edits().stream()).toList(), first, wallMillis);
        Function<View, List<Write>> make = view -> {
            BlindStamps.Stamped stamped = stamps.choose(edits, view, wallMillis);
            return spared(BlindEdit.writesOf(stamped.edits(), first, env.causalContext(needs), stamped.stamps()), view);
        };
        return FittedWrites.of(env.store().prepareAsGiven(make, env.name()));
    }

    private List<Write> spared(List<Write> writes, View view) {
        return writes.stream()
                .map(write -> conflicts.spare(write, key -> readableIn(view, key), view.highestStamp()))
                .toList();
    }

    /** No client can have been shown a value in a record that is damaged. */
    private static StoredRecord readableIn(View view, Key key) {
        try {
            return view.find(key);
        } catch (StoreDamagedException _) {
            return RecordState.EMPTY;
        }
    }

    private void park(Parcel parcel, Tag newLast) {
        Outbox.Prepared prepared = outbox.prepareToPark(parcel);

        try {
            prepared.save();
        } catch (DiskFullException full) {
            // One copy may have the parcel, so its tags must name nothing else.
            clock.leave();
            throw full;
        }
        last = newLast;
        runningHash = parcel.hashAfter();
        lost.noteParked(newLast);
    }

    private Tag nextTag(long chance) {
        if (last != null && env.causalContext(env.newest()).covers(last.clock(), last.tick() + 1)) {
            // A peer has given back ticks that this process never used, so the machine was reverted.
            clock.leave();
        }
        if (conflicts.isFull() || updates.isFull()) {
            clock.leave();
        }
        long id = clock.id(chance);
        if (last != null && last.clock() == id) {
            return new Tag(id, last.tick() + 1);
        }
        last = null;
        conflicts = new BlindConflicts();
        updates = new BlindUpdater();
        // The needs name the writer's earlier writes. As parents, any that are gone for good would strand this clock.
        if (!env.lineage().knows(id)) {
            env.lineage().add(new Clock(id, env.name(), List.of()));
        }
        runningHash = Parcel.FIRST_HASH;
        return new Tag(id, 1);
    }
}
