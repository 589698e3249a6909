package tideline.server.api.mirror;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tideline.record.Key;
import tideline.record.merge.RecordState;
import tideline.record.range.RangeSet;
import tideline.store.api.View;
import tideline.store.row.RowKeys;

/**
 * The lines for some records of one view, in order of key. A line is missing if its record is large or the budget had run out,
 * and all are missing once they have been {@linkplain #discard discarded}. Thread-safe.
 */
final class RenderedRecords {
    /** One thread cannot look records up as fast as a whole fleet writes them. */
    private static final int MOST_THREADS = 4;

    private static final int KEYS_PER_TURN = 256;
    private static final int OVERHEAD_BYTES = 48;

    private final byte[][] keys;
    private final byte[] @Nullable [] lines;
    private final AtomicLong sizeBytes = new AtomicLong();

    private RenderedRecords(byte[][] keys) {
        this.keys = keys;
        this.lines = new byte[keys.length][];
    }

    static RenderedRecords of(Set<Key> keys, View view, SyncLines.Style style, long budgetBytes) {
        var rendered = new RenderedRecords(
                keys.stream().map(RowKeys::of).sorted(Arrays::compareUnsigned).toArray(byte[][]::new));
        var next = new AtomicInteger();
        var failure = new AtomicReference<RuntimeException>();
        // A failure waits for the other threads, since the caller will close the view that they are reading.
        IntStream.range(0, Math.min(MOST_THREADS, Math.ceilDiv(keys.size(), KEYS_PER_TURN)))
                .parallel()
                .forEach(_ -> {
                    try {
                        rendered.render(next, view, style, budgetBytes);
                    } catch (RuntimeException e) {
                        failure.set(e);
                    }
                });
        if (failure.get() instanceof RuntimeException e) {
            throw e;
        }
        return rendered;
    }

    long sizeBytes() {
        return sizeBytes.get();
    }

    /** Writes the lines that it has, and returns the keys of the others. */
    List<Key> writeTo(OutputStream out) throws IOException {
        List<Key> missing = new ArrayList<>();
        for (int i = 0; i < keys.length; i++) {
            if (lines[i] instanceof byte[] line) {
                out.write(line);
            } else {
                missing.add(keyAt(i));
            }
        }
        return missing;
    }

    /** The lines of each range. They are not copied, so a slow reader keeps none of them from being discarded. */
    List<List<byte @Nullable []>> within(RangeSet ranges) {
        List<byte @Nullable []> all = Arrays.asList(lines);
        return ranges.isAll()
                ? List.of(all)
                : ranges.ranges().stream()
                        .map(range -> all.subList(indexOf(range.fromKey()), indexOf(range.untilKey())))
                        .toList();
    }

    void discard() {
        Arrays.fill(lines, null);
    }

    private void render(AtomicInteger next, View view, SyncLines.Style style, long budgetBytes) {
        var buffer = new ByteArrayOutputStream();
        try (var writer = new SyncLines(buffer, style)) {
            for (int first = next.getAndAdd(KEYS_PER_TURN);
                    first < keys.length;
                    first = next.getAndAdd(KEYS_PER_TURN)) {
                for (int i = first; i < Math.min(keys.length, first + KEYS_PER_TURN); i++) {
                    Key key = keyAt(i);
                    buffer.reset();
                    if (sizeBytes() < budgetBytes && view.find(key) instanceof RecordState small) {
                        writer.write(key, small.visible(key), () -> small);
                        writer.flush();
                        lines[i] = buffer.toByteArray();
                    }
                    sizeBytes.addAndGet((long) OVERHEAD_BYTES + keys[i].length + buffer.size());
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Key keyAt(int index) {
        return RowKeys.parse(keys[index], 0, keys[index].length);
    }

    /** Of the first key that is not below this one. */
    private int indexOf(byte[] key) {
        int found = Arrays.binarySearch(keys, key, Arrays::compareUnsigned);
        return found < 0 ? -found - 1 : found;
    }
}
