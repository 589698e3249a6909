package tideline.store;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.record.entry.EntryScanner;
import tideline.record.range.RangeSet;
import tideline.store.memtable.AppliedMaps;
import tideline.store.rocks.TableRemains;
import tideline.store.row.RowCursor;

/**
 * The writes that some tables are seen to hold, whatever has become of their store. Some of the tags may imply others.
 *
 * @param isWhole whether all that was asked for could be read
 */
public record StoreRemains(ClockMap writes, boolean isWhole) {
    /** Reads one block of each table. */
    public static StoreRemains byLabels(List<Path> tables) {
        List<Tag> tags = new ArrayList<>();
        try (var remains = new TableRemains(tables)) {
            remains.labels()
                    .forEach(label ->
                            tags.addAll(AppliedMaps.fromLabel(label).map().heads()));
            return new StoreRemains(ClockMap.of(tags), remains.gaps() == 0);
        }
    }

    /** The writes whose tombstones those tables may lack. Likewise. */
    public static ClockMap reclaimedByLabels(List<Path> tables) {
        try (var remains = new TableRemains(tables)) {
            return ClockMap.of(remains.labels().stream()
                    .flatMap(label -> AppliedMaps.fromLabel(label).reclaimProgress().map().heads().stream())
                    .toList());
        }
    }

    /** The records that the store held throughout the time of those tables. Likewise. */
    public static RangeSet heldByLabels(List<Path> tables) {
        try (var remains = new TableRemains(tables)) {
            return remains.labels().stream()
                    .map(label -> AppliedMaps.fromLabel(label).scope().stored())
                    .reduce(RangeSet.ALL, RangeSet::intersect);
        }
    }

    /** Reads all of them, since the newest label may be what is missing. Only the labels speak for large records. */
    public static StoreRemains byLabelsAndRows(List<Path> tables) {
        StoreRemains labelled = byLabels(tables);
        Map<Long, Long> lastTicks = new HashMap<>();
        try (var remains = new TableRemains(tables)) {
            for (RowCursor rows = remains.rows(); rows.next(); ) {
                var entry = new EntryScanner(rows.bytes(), rows.stateFrom(), rows.isInline() ? rows.stateSize() : 0);
                while (entry.next()) {
                    lastTicks.merge(
                            entry.isTombstone() ? entry.removerClock : entry.clock,
                            entry.isTombstone() ? entry.removerTick : entry.tick,
                            Math::max);
                }
            }
            List<Tag> tags = new ArrayList<>(labelled.writes.heads());
            lastTicks.forEach((clock, tick) -> tags.add(new Tag(clock, tick)));
            return new StoreRemains(ClockMap.of(tags), labelled.isWhole && remains.gaps() == 0);
        }
    }
}
