package tideline.files.search;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tideline.files.host.FileEnvironment;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merged;
import tideline.record.range.RangeSet;
import tideline.record.range.RecordRange;
import tideline.store.api.RecordCursor;
import tideline.store.api.View;
import tideline.sync.host.Lane;

/**
 * Reads the store for values that name files, whether shown or conflicting. It takes a new view for each step, so it is sure
 * to find only those values that are there throughout. On the loop.
 */
public record StoreSearch(FileEnvironment env) {
    private static final int STEP_RECORDS = 5_000;
    private static final long STEP_BYTES = 4 << 20;
    private static final long REST_MILLIS = 5;

    /** @param last null at the end */
    private record Step(List<Mention> found, @Nullable Key last) {}

    /** @param then is told whether it could read them all */
    public void scan(RangeSet records, Consumer<Mention> each, Consumer<Boolean> then) {
        if (records.isAll()) {
            step(null, null, each, then);
        } else {
            scanInTurn(records.ranges(), each, then);
        }
    }

    /** Gives nothing if the record cannot be read. */
    public void look(Key key, Consumer<Optional<List<Mention>>> then) {
        read(view -> mentionsIn(view.get(key), new ArrayList<>()), then);
    }

    private void scanInTurn(List<RecordRange> ranges, Consumer<Mention> each, Consumer<Boolean> then) {
        if (ranges.isEmpty()) {
            then.accept(true);
        } else {
            step(ranges.getFirst(), null, each, isRead -> {
                if (isRead) {
                    scanInTurn(ranges.subList(1, ranges.size()), each, then);
                } else {
                    then.accept(false);
                }
            });
        }
    }

    private void step(
            @Nullable RecordRange range, @Nullable Key after, Consumer<Mention> each, Consumer<Boolean> then) {
        read(view -> readStep(view, range, after), step -> {
            step.ifPresent(read -> read.found().forEach(each));
            if (step.isPresent() && step.get().last() instanceof Key last) {
                env.loop().schedule(REST_MILLIS, () -> step(range, last, each, then));
            } else {
                then.accept(step.isPresent());
            }
        });
    }

    private <T> void read(Function<View, T> reading, Consumer<Optional<T>> then) {
        env.replica()
                .offloadRetryable(
                        Lane.BULK,
                        "looking for references to files",
                        () -> {
                            try (View view = env.store().get()) {
                                return reading.apply(view);
                            }
                        },
                        then);
    }

    /** @param range null for every record */
    private static Step readStep(View view, @Nullable RecordRange range, @Nullable Key after) {
        List<Mention> found = new ArrayList<>();
        Key start = after;
        if (start == null && range != null) {
            start = new Key(range.collection(), range.firstPrefix());
            mentionsIn(start.id().isEmpty() ? null : view.get(start), found);
        }
        try (RecordCursor cursor = view.all(start)) {
            long bytes = 0;
            for (int count = 1; cursor.next() && (range == null || range.contains(cursor.key())); count++) {
                bytes += cursor.stored().sizeBytes();
                mentionsIn(cursor.record(), found);
                if (count == STEP_RECORDS || bytes >= STEP_BYTES) {
                    return new Step(found, cursor.key());
                }
            }
        }
        return new Step(found, null);
    }

    private static List<Mention> mentionsIn(@Nullable Merged record, List<Mention> found) {
        if (record != null) {
            record.body().forEach(field -> collect(record.key(), field, found));
            record.conflicts().forEach(conflict -> collect(record.key(), conflict.field(), found));
        }
        return found;
    }

    private static void collect(Key key, Field field, List<Mention> found) {
        if (field.json() instanceof byte[] json) {
            Mention.collect(key, json, 0, json.length, found);
        }
    }
}
