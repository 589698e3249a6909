package tideline.store.row;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** @param until exclusive; null for no limit */
public record KeyRange(byte[] from, byte @Nullable [] until) {
    private static final int SAMPLES_PER_PART = 64;

    /** Ranges that cover every key and hold about as many of the runs' bytes each. */
    public static List<KeyRange> split(List<SortedRun> runs, int parts, RandomGenerator random) {
        long stride = 1 + runs.stream().mapToLong(SortedRun::rowBytes).sum() / ((long) parts * SAMPLES_PER_PART);
        List<byte[]> samples = new ArrayList<>();
        for (SortedRun run : runs) {
            // Random, or runs that are all alike would all be sampled in the same places.
            for (long offset = random.nextLong(stride); offset < run.rowBytes(); offset += stride) {
                samples.add(run.keyAround((int) offset));
            }
        }
        samples.sort(Arrays::compareUnsigned);
        return between(IntStream.range(1, samples.isEmpty() ? 1 : parts)
                .mapToObj(part -> samples.get(part * samples.size() / parts))
                .toList());
    }

    /** The ranges into which some ascending keys divide all keys. */
    public static List<KeyRange> between(List<byte[]> cuts) {
        List<KeyRange> ranges = new ArrayList<>();
        byte[] from = RowKeys.first();
        for (byte[] cut : cuts) {
            if (Arrays.compareUnsigned(cut, from) > 0) {
                ranges.add(new KeyRange(from, cut));
                from = cut;
            }
        }
        ranges.add(new KeyRange(from, null));
        return ranges;
    }

    public static KeyRange ofCollection(String collection) {
        byte[] from = RowKeys.of(collection, "");
        byte[] until = from.clone();
        until[until.length - 1]++;
        return new KeyRange(from, until);
    }

    /** What is left of it inside another, if anything. */
    public Optional<KeyRange> within(KeyRange other) {
        boolean endsFirst = other.until == null || (until != null && Arrays.compareUnsigned(until, other.until) < 0);
        byte[] start = Arrays.compareUnsigned(from, other.from) > 0 ? from : other.from;
        return new KeyRange(new byte[0], endsFirst ? until : other.until).notBelow(start);
    }

    public boolean contains(RowCursor row) {
        return Arrays.compareUnsigned(row.bytes(), row.keyFrom(), row.stateFrom(), from, 0, from.length) >= 0
                && reaches(row);
    }

    /** What is left of it from a key on, if anything. */
    public Optional<KeyRange> notBelow(byte[] key) {
        if (Arrays.compareUnsigned(key, from) <= 0) {
            return Optional.of(this);
        }
        return until == null || Arrays.compareUnsigned(key, until) < 0
                ? Optional.of(new KeyRange(key, until))
                : Optional.empty();
    }

    /** Whether a row comes before the end of this range. */
    public boolean reaches(RowCursor row) {
        return until == null
                || Arrays.compareUnsigned(row.bytes(), row.keyFrom(), row.stateFrom(), until, 0, until.length) < 0;
    }

    /** The rows that some runs have in this range, merged. */
    public RowCursor of(List<SortedRun> runs) {
        List<RowCursor> cursors = cursorsIn(runs);
        return cursors.size() == 1 ? cursors.getFirst() : new MergedCursor(cursors);
    }

    /** Cursors that have those rows between them. Packed runs share one, which never unpacks a patch that is outranked. */
    public List<RowCursor> cursorsIn(List<SortedRun> runs) {
        List<RowCursor> cursors = new ArrayList<>();
        List<PackedRun> packed = new ArrayList<>();
        for (SortedRun run : runs) {
            switch (run) {
                case PackedRun one -> packed.add(one);
                case PlainRun plain -> cursors.add(plain.cursor(from, until));
            }
        }
        if (!packed.isEmpty()) {
            cursors.add(new UnpackingCursor(packed, this));
        }
        return cursors;
    }
}
