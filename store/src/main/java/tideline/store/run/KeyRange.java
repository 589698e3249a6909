package tideline.store.run;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** @param until exclusive; null for no limit */
public record KeyRange(byte[] from, byte @Nullable [] until) {
    private static final int SAMPLES_PER_PART = 64;

    /** Ranges that cover every key and hold about as many of the runs' rows each. Some may be empty. */
    public static List<KeyRange> split(List<Run> runs, int parts) {
        long stride = 1 + runs.stream().mapToLong(Run::size).sum() / ((long) parts * SAMPLES_PER_PART);
        List<byte[]> samples = new ArrayList<>();
        long row = 0;
        for (Run run : runs) {
            for (; row < run.size(); row += stride) {
                samples.add(run.keyAt((int) row));
            }
            row -= run.size();
        }
        samples.sort(Arrays::compareUnsigned);
        List<KeyRange> ranges = new ArrayList<>();
        byte[] from = Keys.first();
        for (int part = 1; part < parts && !samples.isEmpty(); part++) {
            byte[] until = samples.get(part * samples.size() / parts);
            ranges.add(new KeyRange(from, until));
            from = until;
        }
        ranges.add(new KeyRange(from, null));
        return ranges;
    }

    /** The rows that some runs have in this range, merged. */
    public Cursor of(List<Run> runs) {
        return new MergedCursor(
                runs.stream().map(run -> run.cursor(from, until)).toList());
    }
}
