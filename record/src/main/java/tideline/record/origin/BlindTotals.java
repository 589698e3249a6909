package tideline.record.origin;

import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import tideline.base.budget.Thresholds;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.merge.RecordState;
import tideline.record.update.PartName;

/**
 * The running totals that a writer has made in records that it cannot read. A total that was forgotten would start again
 * from 0 and replace the earlier one, so whenever this forgets, it goes on as a new source. For one thread at a time.
 */
public final class BlindTotals {
    private static final int MAX_BYTES = Thresholds.of(4 << 20, 2_000);
    private static final int RECORD_BYTES = 200;

    private final Map<Key, RecordState> records = new HashMap<>();
    private final String name;
    private Tag since = new Tag(0, 0);
    private long sizeBytes;

    /** @param name tells it from any other that the same clock may use at the same time */
    public BlindTotals(String name) {
        this.name = name;
    }

    /** Before each commit. Returns the id of the source. */
    String begin(Tag first) {
        if (records.isEmpty() || first.clock() != since.clock() || sizeBytes > MAX_BYTES) {
            since = first;
            records.clear();
            sizeBytes = 0;
        }
        return HexFormat.of().toHexDigits(since.clock()) + "." + name + since.tick();
    }

    void add(Edit saved, long tick) {
        List<Field> totals = saved.fields().stream()
                .filter(field -> field.json() != null
                        && PartName.parse(field.name()) instanceof PartName part
                        && part.isOfCounter())
                .toList();
        if (!totals.isEmpty()) {
            Key key = saved.key();
            RecordState before = find(key);
            RecordState after = before.merge(RecordState.of(
                    new Write(new Tag(since.clock(), tick), tick, Op.PATCH, Merge.KEEP, key, totals, List.of())));
            records.put(key, after);
            sizeBytes += after.sizeBytes()
                    - before.sizeBytes()
                    + (before.isEmpty() ? RECORD_BYTES + key.id().length() : 0);
        }
    }

    RecordState find(Key key) {
        return records.getOrDefault(key, RecordState.EMPTY);
    }
}
