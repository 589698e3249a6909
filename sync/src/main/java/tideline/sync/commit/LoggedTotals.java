package tideline.sync.commit;

import java.util.List;
import java.util.Optional;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Write;
import tideline.record.update.BlindMarks;
import tideline.sync.fork.TickSpan;
import tideline.sync.host.Storage;

/** Finds where a counter stood for a blind write, by the first increment that the write had not seen. For one admission. */
final class LoggedTotals implements BlindMarks.TotalsLog {
    /** About a second of reading, for which clients' writes wait. */
    private static final int MOST_WRITES = 1_000_000;

    private static final int WRITES_AT_ONCE = 10_000;
    private static final int BYTES_AT_ONCE = 8 << 20;

    private final Storage storage;
    private long writesRead;

    LoggedTotals(Storage storage) {
        this.storage = storage;
    }

    @Override
    public Optional<byte[]> firstAfter(Tag after, long lastTick, Key key, String partName) {
        var left = new TickSpan(after.clock(), after.tick(), lastTick);
        while (!left.isEmpty() && writesRead < MOST_WRITES) {
            List<Write> writes = left.readFirst(storage, WRITES_AT_ONCE, BYTES_AT_ONCE);
            writesRead += writes.size();
            Optional<byte[]> found = writes.stream()
                    .filter(write -> write.key().equals(key))
                    .flatMap(write -> write.fields().stream())
                    .filter(field -> field.name().equals(partName) && field.json() != null)
                    .findFirst()
                    .map(Field::json);
            if (found.isPresent() || writes.isEmpty()) {
                return found;
            }
            left = left.after(writes.getLast().tag().tick());
        }
        return Optional.empty();
    }
}
