package tideline.record.origin;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Write;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.StoredRecord;
import tideline.record.merge.RecordState;

/**
 * The records in which a value of one blind clock may have lost a conflict, to a peer's value that came during the refill.
 * The clock's later writes there are sparing, and leave it to their {@link BlindRemovals} to replace the value that was shown.
 */
public final class BlindConflicts {
    private static final int MOST_RECORDS = 1 << 16;

    private final Set<Key> contested = new HashSet<>();
    private long lowestStamp = Long.MAX_VALUE;

    /** Whether the writer should take another clock. */
    public boolean isFull() {
        return contested.size() >= MOST_RECORDS;
    }

    /**
     * For each of the clock's writes, in order.
     *
     * @param highestStamp of all that is stored
     */
    public Write spare(Write write, Function<Key, ? extends StoredRecord> stored, long highestStamp) {
        boolean isKeep = write.merge() == Merge.KEEP;
        if (isKeep && highestStamp >= lowestStamp && mayHaveRival(write, stored.apply(write.key()))) {
            contested.add(write.key());
        }
        lowestStamp = Math.min(lowestStamp, write.stamp());
        return isKeep && contested.contains(write.key())
                ? new Write(
                        write.tag(),
                        write.stamp(),
                        write.op(),
                        Merge.KEEP,
                        write.key(),
                        write.fields(),
                        write.replaces(),
                        true,
                        write.author())
                : write;
    }

    private boolean mayHaveRival(Write write, StoredRecord record) {
        if (!(record instanceof RecordState state)) {
            return true;
        }
        Set<EntrySlice> names = write.fields().stream()
                .map(field -> EntrySlice.of(field.name()))
                .collect(Collectors.toSet());
        return state.survivors().stream()
                .filter(version -> version.clock() != write.tag().clock() && version.stamp() >= lowestStamp)
                .flatMap(version -> OwedRemovals.namesWithValues(version).stream())
                .anyMatch(names::contains);
    }
}
