package tideline.record.origin;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.EntrySource;
import tideline.record.entry.RecordVersion;
import tideline.record.entry.StoredRecord;
import tideline.record.large.LargeRecord;
import tideline.record.merge.RecordState;
import tideline.record.update.PartName;
import tideline.record.update.RunningTotal;

/**
 * The running totals that some writes gave to the counters which blind writes reset. A record keeps only a source's last total.
 * But each total says where the one before it stood, so the first that a blind write had not seen says how far it had seen.
 */
public final class TotalsHistory {
    /** Beyond so many it keeps only each source's earliest, which serve the writes that have waited longest. */
    private static final int MOST_TOTALS = 100_000;

    /** Carries the totals that the record no longer has. */
    private static final Tag STAND_IN = new Tag(0, 1);

    private final Set<String> fields = new HashSet<>();
    private final Map<PartName, NavigableMap<RunningTotal, Tag>> bySource = new LinkedHashMap<>();
    private boolean watchesAll;
    private int count;

    /** Whether a write sets or removes a field that has a running total. */
    public static boolean isNeededBy(Write blind, StoredRecord record) {
        var history = new TotalsHistory();
        history.watch(blind);
        return !history.sourcesIn(record, _ -> true).isEmpty();
    }

    /** Before any write is added. */
    public void watch(Write blind) {
        watchesAll |= blind.op() != Op.PATCH;
        blind.fields().forEach(field -> fields.add(field.name()));
    }

    public boolean watches(Write blind) {
        return watchesAll
                || (blind.op() == Op.PATCH
                        && blind.fields().stream().map(Field::name).allMatch(fields::contains));
    }

    /** In any order. */
    void add(Write write) {
        for (Field field : write.fields()) {
            if (PartName.parse(field.name()) instanceof PartName part
                    && isWatchedTotal(part)
                    && field.json() instanceof byte[] json) {
                NavigableMap<RunningTotal, Tag> totals = bySource.computeIfAbsent(part, _ -> new TreeMap<>());
                for (RunningTotal total : RunningTotal.parse(json)) {
                    if (count++ < MOST_TOTALS || totals.isEmpty() || totals.higherKey(total) != null) {
                        totals.putIfAbsent(total, write.tag());
                    }
                }
            }
        }
    }

    /** The marks that a blind write would have carried. This must have every write to the record since the former ones, or none. */
    List<Field> marksOwedBy(Write blind, StoredRecord record, FormerWrites former) {
        List<EntrySource> sources = new ArrayList<>(record.sources());
        if (!bySource.isEmpty()) {
            Set<PartName> known = sourcesIn(record, version -> former.include(version.tag()));
            List<Field> seen = new ArrayList<>();
            bySource.forEach((part, totals) -> lastSeen(totals, former)
                    .filter(_ -> !known.contains(part))
                    .ifPresent(total -> seen.add(part.holding(RunningTotal.toJson(List.of(total))))));
            Write standIn = new Write(STAND_IN, 0, Op.PATCH, Merge.KEEP, blind.key(), seen, List.of());
            sources.addAll(RecordState.of(standIn.withRank(record.highestRank().plus(1)))
                    .sources());
        }
        return RecordUpdater.marksOwedBy(
                blind, new LargeRecord(sources), tag -> tag.equals(STAND_IN) || former.include(tag));
    }

    private static Optional<RunningTotal> lastSeen(NavigableMap<RunningTotal, Tag> totals, FormerWrites former) {
        return totals.reversed().entrySet().stream()
                .filter(each -> former.include(each.getValue()))
                .map(Map.Entry::getKey)
                .findFirst()
                .or(() -> totals.keySet().stream().findFirst().map(RunningTotal::previous))
                .filter(total -> total.count() > 0);
    }

    private Set<PartName> sourcesIn(StoredRecord record, Predicate<RecordVersion> counts) {
        Set<PartName> found = new HashSet<>();
        RecordScan.forEachEntry(record, entry -> {
            if (!entry.isTombstone() && counts.test(entry.version())) {
                for (EntrySlice name : OwedRemovals.namesWithValues(entry.version())) {
                    if (PartName.parse(name) instanceof PartName part && isWatchedTotal(part)) {
                        found.add(part);
                    }
                }
            }
        });
        return found;
    }

    private boolean isWatchedTotal(PartName part) {
        return part.kind() == PartName.Kind.TOTAL && (watchesAll || fields.contains(part.field()));
    }
}
