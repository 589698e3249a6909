package tideline.record.large;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.RecordEntry;
import tideline.record.entry.RecordVersion;
import tideline.record.entry.Tombstone;

/**
 * The entries of a {@link LargeRecord} that act on every field: its newest {@code latest} put or delete, and for each
 * clock the furthest tombstone from all fields. Given these, each field can be merged without looking at any other.
 */
public final class RecordTombstones {
    private final Map<Long, Tombstone> tombstones = new HashMap<>();
    private @Nullable RecordVersion newestWhole;

    RecordTombstones(EntryStream entries) {
        for (RecordEntry entry = entries.next(); entry != null; entry = entries.next()) {
            if (entry instanceof Tombstone tombstone && tombstone.field().isNone()) {
                tombstones.merge(tombstone.clock(), tombstone, (one, other) -> one.compareTo(other) <= 0 ? one : other);
            } else if (entry instanceof RecordVersion version
                    && version.kind() == RecordVersion.LATEST_WHOLE
                    && !hide(version)) {
                newestWhole = version.with(EntrySlice.NONE, EntrySlice.NONE);
            }
        }
    }

    /** Whether nothing is left of a version. */
    public boolean hide(RecordVersion version) {
        return (newestWhole != null && version.compareTo(newestWhole) > 0)
                || (version.isKeep()
                        && tombstoneOf(version.clock()) instanceof Tombstone tombstone
                        && tombstone.tick() >= version.tick());
    }

    @Nullable
    Tombstone tombstoneOf(long clock) {
        return tombstones.isEmpty() ? null : tombstones.get(clock);
    }

    Collection<Tombstone> tombstones() {
        return tombstones.values();
    }
}
