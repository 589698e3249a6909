package tideline.record.merge;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Predicate;
import tideline.clock.ByteWriter;

/**
 * Guesses, from a sample of a record's names, where each window of a {@link FieldSweep} will end. Without that, a pass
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
    static NavigableSet<Slice> ceilings(LargeRecord record, Predicate<Slice> isWanted, long cellsPerWindow) {
        List<Slice> sample = new ArrayList<>();
        var random = new SplittableRandom(0);
        EntryStream entries = record.entries();
        for (Entry entry = entries.next(); entry != null && sample.size() < MAX_SAMPLES; entry = entries.next()) {
            if (entry instanceof Version version && !record.tombstones().hide(version)) {
                for (Slice name : version.names().parts()) {
                    if (random.nextLong(cellsPerWindow) < SAMPLES_PER_WINDOW && !name.isNone() && isWanted.test(name)) {
                        sample.add(startOf(name));
                    }
                }
            }
        }
        sample.sort(Slice::compareAsText);
        NavigableSet<Slice> ceilings = new TreeSet<>(Slice::compareAsText);
        for (int i = PLANNED_SAMPLES_PER_WINDOW; i < sample.size(); i += PLANNED_SAMPLES_PER_WINDOW) {
            ceilings.add(sample.get(i));
        }
        return ceilings;
    }

    private static Slice startOf(Slice name) {
        int length = Math.min(name.contentSize(), MAX_SAMPLE_BYTES);
        var out = new ByteWriter(Slice.sizeOf(length));
        Slice.write(name.bytes(), name.contentFrom(), length, out);
        return new Slice(out.buffer(), 0, out.size());
    }
}
