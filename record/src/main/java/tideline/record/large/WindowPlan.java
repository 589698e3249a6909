package tideline.record.large;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Predicate;
import tideline.base.bytes.ByteWriter;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.RecordEntry;
import tideline.record.entry.RecordVersion;

/**
 * Guesses, from a sample of a record's names, where each window of a {@link SortedFieldScan} will end. Without that, a pass
 * takes in names only to push them out again for lower ones, which is most of its cost. A bad guess costs only time.
 */
final class WindowPlan {
    private static final int SAMPLES_PER_WINDOW = 100;

    /** Fewer, since a window that turns out too large takes a second pass. */
    private static final int PLANNED_SAMPLES_PER_WINDOW = 85;

    private static final int MAX_SAMPLES = 16_384;
    private static final int MAX_SAMPLE_BYTES = 64;

    private WindowPlan() {}

    /** Takes one pass. */
    static NavigableSet<EntrySlice> ceilings(LargeRecord record, Predicate<EntrySlice> isWanted, long cellsPerWindow) {
        List<EntrySlice> sample = new ArrayList<>();
        var random = new SplittableRandom(0);
        EntryStream entries = record.entries();
        for (RecordEntry entry = entries.next(); entry != null && sample.size() < MAX_SAMPLES; entry = entries.next()) {
            if (entry instanceof RecordVersion version && !record.tombstones().hide(version)) {
                for (EntrySlice name : version.names().parts()) {
                    if (random.nextLong(cellsPerWindow) < SAMPLES_PER_WINDOW && !name.isNone() && isWanted.test(name)) {
                        sample.add(startOf(name));
                    }
                }
            }
        }
        sample.sort(EntrySlice::compareAsText);
        NavigableSet<EntrySlice> ceilings = new TreeSet<>(EntrySlice::compareAsText);
        for (int i = PLANNED_SAMPLES_PER_WINDOW; i < sample.size(); i += PLANNED_SAMPLES_PER_WINDOW) {
            ceilings.add(sample.get(i));
        }
        return ceilings;
    }

    private static EntrySlice startOf(EntrySlice name) {
        int length = Math.min(name.contentSize(), MAX_SAMPLE_BYTES);
        var out = new ByteWriter(EntrySlice.sizeOf(length));
        EntrySlice.write(name.bytes(), name.contentFrom(), length, out);
        return new EntrySlice(out.buffer(), 0, out.size());
    }
}
