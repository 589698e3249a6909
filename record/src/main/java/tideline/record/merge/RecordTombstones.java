package tideline.record.merge;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The entries of a {@link LargeRecord} that act on every field: its newest {@code latest} put or delete, and for each
 * clock the furthest removal from all fields. Given these, each field can be merged without looking at any other.
 */
final class RecordTombstones {
    private final Map<Long, Removal> removals = new HashMap<>();
    private @Nullable Version newestWhole;

    RecordTombstones(EntryStream entries) {
        for (Entry entry = entries.next(); entry != null; entry = entries.next()) {
            if (entry instanceof Removal removal && removal.field().isNone()) {
                removals.merge(removal.clock(), removal, (one, other) -> one.compareTo(other) <= 0 ? one : other);
            } else if (entry instanceof Version version && version.kind() == Version.LATEST_WHOLE && !hide(version)) {
                newestWhole = version.with(Slice.NONE, Slice.NONE);
            }
        }
    }

    /** Whether nothing is left of a version. */
    boolean hide(Version version) {
        return (newestWhole != null && version.compareTo(newestWhole) > 0)
                || (version.kind() == Version.KEEP
                        && removalOf(version.clock()) instanceof Removal removal
                        && removal.tick() >= version.tick());
    }

    @Nullable
    Removal removalOf(long clock) {
        return removals.isEmpty() ? null : removals.get(clock);
    }

    Collection<Removal> removals() {
        return removals.values();
    }
}
