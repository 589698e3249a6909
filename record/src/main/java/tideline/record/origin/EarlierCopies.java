package tideline.record.origin;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import tideline.clock.CausalContext;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Replaced;
import tideline.record.Write;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.RecordEntry;
import tideline.record.entry.StoredRecord;
import tideline.record.entry.Tombstone;
import tideline.record.large.EntryStream;
import tideline.record.large.LargeRecord;

/**
 * The tombstones that a store has for some stranded writes, and for what those replace. A value that has one has been
 * {@linkplain WriteCopy copied} or removed already, and a second copy would double it or bring it back.
 */
final class EarlierCopies {
    private record Slot(Key key, long clock, EntrySlice field) {}

    private final Map<Slot, Long> lastTicks = new HashMap<>();
    private final CopiedRuns reissued = new CopiedRuns();

    /** Reads each of their records once. */
    EarlierCopies(List<Write> originals, Function<Key, StoredRecord> store, Lineage lineage, CausalContext held) {
        Map<Key, Set<Long>> clocksByRecord = new LinkedHashMap<>();
        for (Write original : originals) {
            Set<Long> clocks = clocksByRecord.computeIfAbsent(original.key(), _ -> new HashSet<>());
            clocks.add(original.tag().clock());
            original.replaces().forEach(entry -> clocks.add(entry.tag().clock()));
        }
        clocksByRecord.forEach((key, clocks) -> {
            EntryStream entries = LargeRecord.of(store.apply(key)).entries();
            for (RecordEntry entry = entries.next(); entry != null; entry = entries.next()) {
                if (entry instanceof Tombstone tombstone && clocks.contains(tombstone.clock())) {
                    noteIfReissue(tombstone, lineage, held);
                    lastTicks.merge(new Slot(key, tombstone.clock(), tombstone.field()), tombstone.tick(), Math::max);
                }
            }
        });
    }

    /** The copy without the values that have a tombstone. It also replaces the reissues of what its original replaced. */
    WriteCopy restOf(WriteCopy whole) {
        Write original = whole.original();
        List<Field> fields = original.fields().stream()
                .filter(field -> field.json() == null || !isRemoved(original.key(), original.tag(), field.name()))
                .toList();
        WriteCopy rest = whole.valued().isEmpty() || !isAllRemoved(whole)
                ? new WriteCopy(original.withBody(original.op(), fields), whole.onlyRemoves())
                : new WriteCopy(original.withBody(Op.PATCH, fields), true);
        return rest.alsoReplacing(reissued.copiesOf(original.replaces())).alsoReplacing(reissued.overwrittenBy(rest));
    }

    /** Whether it would change nothing. One that only hides older values leaves no tombstone, and does no harm twice. */
    boolean makeNeedless(WriteCopy copy) {
        Write original = copy.original();
        boolean hides = original.fields().stream().anyMatch(field -> field.json() == null)
                || (copy.valued().isEmpty() && original.merge() == Merge.LATEST);
        return !hides
                && isAllRemoved(copy)
                && restOf(copy).original().replaces().stream().allMatch(entry -> isRemoved(original.key(), entry));
    }

    /** For the tombstone that a reissued write has left on its own original. */
    private void noteIfReissue(Tombstone tombstone, Lineage lineage, CausalContext held) {
        var copy = new Tag(tombstone.removerClock(), tombstone.removerTick());
        var first = new Tag(tombstone.clock(), tombstone.tick() - copy.tick() + 1);
        if (lineage.writerOf(copy.clock()) instanceof String writer
                && held.covers(Reissue.markClock(writer, first, copy.clock()), 1)) {
            reissued.add(first, copy);
        }
    }

    private boolean isAllRemoved(WriteCopy copy) {
        return isRemoved(copy.original().key(), new Replaced(copy.original().tag(), copy.valued(), false));
    }

    private boolean isRemoved(Key key, Replaced values) {
        return values.presence()
                ? reaches(key, values.tag(), EntrySlice.NONE)
                : values.fields().stream().allMatch(field -> isRemoved(key, values.tag(), field));
    }

    private boolean isRemoved(Key key, Tag write, String field) {
        return reaches(key, write, EntrySlice.NONE) || reaches(key, write, EntrySlice.of(field));
    }

    private boolean reaches(Key key, Tag write, EntrySlice field) {
        return lastTicks.getOrDefault(new Slot(key, write.clock(), field), 0L) >= write.tick();
    }
}
