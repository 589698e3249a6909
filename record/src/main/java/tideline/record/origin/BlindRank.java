package tideline.record.origin;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.clock.Rank;
import tideline.clock.Stamps;
import tideline.clock.Tag;
import tideline.clock.WallTime;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Replaced;
import tideline.record.Write;
import tideline.record.entry.RecordEntry;
import tideline.record.entry.StoredRecord;
import tideline.record.large.EntryStream;
import tideline.record.large.LargeRecord;

/**
 * The rank that a blind write should have had. Its writer cannot read the record, so it outranks the highest stamp that it has
 * seen. If that is far ahead it would spread to every record, so the write then has only its own time. Whoever admits it
 * makes up for that record by record, as {@link StampChooser} does for other writes.
 *
 * @param now of the replica that admits it
 */
public record BlindRank(Write write, FormerWrites former, WallTime now) {
    private static final long DAY_MILLIS = 86_400_000;

    /**
     * Null if the write's own rank is enough.
     *
     * @param record it has the former writes
     * @param other of any former write that the record lacks
     */
    public @Nullable Rank neededIn(StoredRecord record, Rank other) {
        Rank held = other;
        for (EntryStream entries = LargeRecord.of(record).entries(); entries.next() instanceof RecordEntry entry; ) {
            held = mustOutrank(entry) ? held.max(entry.rank()) : held;
        }
        if (write.rank().isAbove(held)) {
            return null;
        }
        Rank rank = held.next(now.asOf(write.stamp()));
        // Such a delete leaves no trace of its rank.
        return write.merge() == Merge.KEEP
                        && write.op() == Op.DELETE
                        && rank.substamps().isEmpty()
                ? null
                : rank;
    }

    /** It takes the place of the write. */
    public Write copy(Tag tag, Rank rank) {
        List<String> set = write.fields().stream()
                .filter(field -> field.json() != null)
                .map(Field::name)
                .toList();
        return write.withTag(tag)
                .withRank(rank)
                .withReplaces(set.isEmpty() ? List.of() : List.of(new Replaced(write.tag(), set, false)));
    }

    boolean mustOutrank(RecordEntry entry) {
        Rank rank = entry.rank();
        return rank.stamp() >= write.stamp() && (former.include(entry) || wasRaisedEarlier(rank));
    }

    /**
     * A concurrent write that followed a former stamp from far ahead may have left no other trace of that stamp. If the time
     * has caught up with the stamp, and that write seems to be days older, it is more likely that its clock was slow.
     */
    private boolean wasRaisedEarlier(Rank rank) {
        WallTime then = now.asOf(write.stamp());
        boolean hasOwnTime = !rank.substamps().isEmpty();
        // Without substamps, the stamps that follow one from far ahead differ by the milliseconds between their writes.
        long earlierMillis = hasOwnTime
                ? then.millis() - Stamps.millis(rank.substamps().getLast())
                : rank.next(then).stamp() - rank.stamp() - 1;
        return then.isBehind(rank.stamp())
                && earlierMillis > 0
                && (earlierMillis <= DAY_MILLIS
                        ? hasOwnTime || now.isFarBehind(rank.stamp())
                        : hasOwnTime && now.isFarBehind(rank.stamp()));
    }
}
