package tideline.record.origin;

import tideline.clock.CachedCausalContext;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.LongTable;
import tideline.record.entry.EntryScanner;
import tideline.record.entry.StoredRecord;
import tideline.record.merge.Entries;
import tideline.record.merge.RecordState;

/**
 * Tells whether a record has had a removal whose tombstone has been reclaimed since.
 *
 * <p>Most removals leave a <em>trace</em>: a version of the remover's clock, at or after its tick. Whatever removes that
 * version leaves a tombstone that names it, and then a trace of its own. Each trace is of a write that follows the first
 * removal. So a replica that held all of a record's traces also held all the removals that left one.
 */
public final class RemovalTraces {
    private RemovalTraces() {}

    /** Whether the record has a value, and reclaiming these writes' tombstones may leave one of them with no trace in it. */
    public static boolean mayLoseOne(StoredRecord record, CachedCausalContext reclaimed) {
        if (!(record instanceof RecordState state)) {
            return true;
        }
        if (!Entries.haveTombstoneBy(state.bytes(), 0, state.bytes().length, reclaimed)) {
            return false;
        }
        RecordState reduced = state.reduced();
        ClockMap traces = tracesIn(reduced);
        for (EntryScanner entry = entriesOf(reduced); entry.next(); ) {
            if (entry.isTombstone()
                    && !entry.removesItsRemover()
                    && entry.isKnownTo(reclaimed)
                    && entry.removerTick > traces.headTick(entry.removerClock)) {
                return reduced.survivors().stream().anyMatch(version -> version.countValues() > 0);
            }
        }
        return false;
    }

    /**
     * Whether all the tombstones that have been reclaimed from a record were those of former writes.
     *
     * @param surveyed the writes that were held whenever other tombstones were reclaimed. {@link #mayLoseOne} must have said no
     *     each time. It knew nothing of a value that came later, and a {@code latest} write can hide a trace.
     */
    static boolean areAllFormer(StoredRecord record, FormerWrites former, CausalContext surveyed) {
        return record instanceof RecordState state
                && tracesIn(state).heads().stream().allMatch(former::include)
                && state.survivors().stream()
                        .allMatch(version ->
                                surveyed.covers(version.tag()) || (version.isKeep() && former.isOwn(version.tag())));
    }

    private static ClockMap tracesIn(RecordState state) {
        var ticks = new LongTable(0);
        for (EntryScanner entry = entriesOf(state); entry.next(); ) {
            if (!entry.removesItsRemover()) {
                ticks.raise(entry.clock, entry.tick);
            }
        }
        return ticks.toMap();
    }

    private static EntryScanner entriesOf(RecordState state) {
        return new EntryScanner(state.bytes(), 0, state.bytes().length);
    }
}
