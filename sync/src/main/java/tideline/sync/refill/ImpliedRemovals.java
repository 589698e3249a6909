package tideline.sync.refill;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import tideline.clock.CausalContext;
import tideline.clock.Tag;
import tideline.log.outbox.Parcel;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Replaced;
import tideline.record.Write;
import tideline.record.entry.StoredRecord;
import tideline.record.merge.RecordState;
import tideline.record.origin.BlindEdit;
import tideline.record.origin.FormerWrites;
import tideline.record.origin.OwedRemovals;
import tideline.record.origin.Reissue;
import tideline.sync.host.Environment;

/**
 * A delete names only the values that it finds, so one that a destroyed write had replaced would outlive it. But the delete's
 * parcel says what its writer had shown, and none of that can be left. The same holds for a write that removes some fields.
 */
final class ImpliedRemovals {
    private final Environment env;
    private final CausalContext held;
    private final long clock;
    private final List<Write> writes = new ArrayList<>();

    /** @param clock an unused one, for the removals */
    ImpliedRemovals(Environment env, CausalContext held, long clock) {
        this.env = env;
        this.held = held;
        this.clock = clock;
    }

    /**
     * For a parcel of this replica's that follows a destroyed write.
     *
     * @param onlyDeletes for writes whose values will not be back until they are imported
     */
    void add(Parcel own, boolean onlyDeletes, Function<Key, StoredRecord> store) {
        // One without a hash was rebuilt from the log, and also needs what was logged and not yet shown.
        if (own.isBlind() || own.hashBefore() == Parcel.NO_HASH || own.lacksNeeds()) {
            return;
        }
        var shown = new FormerWrites(env.lineage(), env.name(), own.needs().union(own.lastTags()));
        own.blocks().stream()
                .flatMap(block -> block.writes().stream())
                .filter(write -> write.merge() == Merge.KEEP && !held.covers(write.tag()))
                .filter(write -> write.op() == Op.DELETE
                        || (!onlyDeletes && write.replaces().stream().anyMatch(entry -> !held.covers(entry.tag()))))
                .forEach(write -> add(write, shown, store.apply(write.key())));
    }

    List<Write> writes() {
        return writes;
    }

    private void add(Write write, FormerWrites shown, StoredRecord stored) {
        var removals = new OwedRemovals();
        removals.add(BlindEdit.of(write), write.stamp());
        StoredRecord rest = stored instanceof RecordState small
                ? small.merge(RecordState.of(write.withBody(Op.DELETE, List.of())))
                : stored;
        List<Replaced> replaces =
                new ArrayList<>(removals.in(rest, shown, false).replaces());
        if (!replaces.isEmpty()) {
            Write removal = Reissue.mark(new Tag(clock, writes.size() + 1), write);
            replaces.addAll(removal.replaces());
            writes.add(removal.withReplaces(replaces));
        }
    }
}
