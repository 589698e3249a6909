package tideline.sync.commit;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tideline.base.budget.HeapShare;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Stamps;
import tideline.clock.Tag;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Replaced;
import tideline.record.Write;
import tideline.record.block.FittedWrites;
import tideline.record.entry.StoredRecord;
import tideline.record.origin.FormerWrites;
import tideline.record.origin.OwedRemovals;
import tideline.store.api.StoreDamagedException;
import tideline.store.api.View;
import tideline.sync.host.Environment;

/**
 * One pass over some {@link BlindEditFile}s, which makes the follow-up writes that their records need now. It goes in small
 * steps, between which clients' writes are committed. On the commit lane.
 */
final class FollowUpPass {
    private static final int STEP_RECORDS = 1_000;
    private static final int STEP_BYTES = 1 << 20;

    /** Of the files. Edits take some twenty times as much on the heap, so more are read in several parts. */
    private static final long PART_BYTES = HeapShare.REPLACED.bytes() / 40;

    /** The records whose keys hash to one number, in the files that name the same former writes. */
    private record Part(ClockMap former, List<BlindEditFile> files, int number, int count) {}

    private final Environment env;
    private final boolean isLast;
    private final long clock;
    private final Deque<Part> parts = new ArrayDeque<>();

    // Of the first part: what has yet to be read, and then the records that have yet to be followed up.
    private final Deque<BlindEditFile.Reader> unread = new ArrayDeque<>();
    private final Map<Key, OwedRemovals> records = new LinkedHashMap<>();

    private final List<Key> taken = new ArrayList<>();
    private long lastTick;
    private long lastStamp;
    private boolean hasMetDamage;

    /**
     * @param isLast whether no more former writes are to be expected
     * @param clock a new one, for its writes alone
     */
    FollowUpPass(Environment env, List<BlindEditFile> files, boolean isLast, long clock) {
        this.env = env;
        this.isLast = isLast;
        this.clock = clock;
        Map<ClockMap, List<BlindEditFile>> byFormer = new LinkedHashMap<>();
        files.forEach(file ->
                byFormer.computeIfAbsent(file.former(), _ -> new ArrayList<>()).add(file));
        byFormer.forEach((former, alike) -> {
            int count =
                    (int) (alike.stream().mapToLong(BlindEditFile::sizeBytes).sum() / PART_BYTES) + 1;
            for (int number = 0; number < count; number++) {
                parts.add(new Part(former, alike, number, count));
            }
        });
        startPart();
    }

    boolean isLast() {
        return isLast;
    }

    long clock() {
        return clock;
    }

    boolean hasWritten() {
        return lastTick > 0;
    }

    /** Whether some record could not be read, and may still be owed something. */
    boolean hasMetDamage() {
        return hasMetDamage;
    }

    boolean isOver() {
        return parts.isEmpty();
    }

    /** Reads some more of the files. Returns whether there are records to make {@link #nextWrites} for. */
    boolean readOn() {
        CausalContext applied = env.causalContext(env.store().applied());
        for (long bytes = 0; bytes < STEP_BYTES && !unread.isEmpty(); ) {
            if (unread.element().next() instanceof BlindEditFile.Frame frame) {
                bytes += frame.sizeBytes();
                if (applied.covers(frame.last())) {
                    take(frame);
                }
            } else {
                unread.remove();
            }
        }
        return unread.isEmpty() && !records.isEmpty();
    }

    /** The same records come again, until {@link #noteLogged}. */
    List<Write> nextWrites(View view, long wallMillis) {
        ClockMap map = parts.element().former();
        var former = new FormerWrites(env.lineage(), env.name(), map);
        boolean choosesShown = env.causalContext(view.applied()).covers(map)
                && env.causalContext(map).covers(env.store().reclaimed());
        List<Write> writes = new ArrayList<>();
        taken.clear();
        long bytes = 0;
        for (var each = records.entrySet().iterator();
                each.hasNext() && taken.size() < STEP_RECORDS && bytes < STEP_BYTES; ) {
            Map.Entry<Key, OwedRemovals> owed = each.next();
            taken.add(owed.getKey());
            try {
                StoredRecord record = view.find(owed.getKey());
                bytes += record.sizeBytes();
                add(owed.getKey(), owed.getValue().in(record, former, isLast, choosesShown), wallMillis, writes);
            } catch (StoreDamagedException damage) {
                env.storeHealth().note(damage);
                hasMetDamage = true;
            }
        }
        return writes;
    }

    /** Ends a step. */
    void noteLogged(List<Write> writes) {
        lastTick += writes.size();
        taken.forEach(records::remove);
        taken.clear();
        if (!parts.isEmpty() && unread.isEmpty() && records.isEmpty()) {
            parts.remove();
            startPart();
        }
    }

    private void startPart() {
        if (parts.peek() instanceof Part part) {
            part.files().forEach(file -> unread.add(file.new Reader(part.number(), part.count())));
        }
    }

    private void take(BlindEditFile.Frame frame) {
        frame.edits()
                .forEach(edit -> records.computeIfAbsent(edit.key(), _ -> new OwedRemovals())
                        .add(edit, frame.stamp()));
    }

    /**
     * A feed shows a delete if the record goes, and otherwise a patch of no fields. That would claim that the record exists,
     * and keep it alive through a concurrent delete. So it replaces itself too, which is why it needs a clock of its own.
     */
    private void add(Key key, OwedRemovals.Removal removal, long wallMillis, List<Write> writes) {
        if (removal.replaces().isEmpty()) {
            return;
        }
        for (List<Replaced> share : FittedWrites.sharesOf(removal.replaces())) {
            var tag = new Tag(clock, lastTick + writes.size() + 1);
            List<Replaced> replaces = new ArrayList<>(share);
            if (!removal.isGone()) {
                replaces.add(new Replaced(tag, List.of(), true));
            }
            lastStamp = Stamps.next(lastStamp, wallMillis);
            Op op = removal.isGone() ? Op.DELETE : Op.PATCH;
            writes.add(new Write(tag, lastStamp, op, Merge.KEEP, key, List.of(), replaces));
        }
    }
}
