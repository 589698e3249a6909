package tideline.record.entry;

import tideline.clock.CachedCausalContext;

/** One fact about a record, which one write brought. */
public sealed interface RecordEntry permits RecordVersion, Tombstone {
    /** Whether the write that brought it is among these. A tombstone was brought by its remover. */
    default boolean isKnownTo(CachedCausalContext held) {
        return switch (this) {
            case RecordVersion version -> held.covers(version.clock(), version.tick());
            case Tombstone tombstone -> held.covers(tombstone.removerClock(), tombstone.removerTick());
        };
    }
}
