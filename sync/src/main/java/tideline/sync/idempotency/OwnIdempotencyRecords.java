package tideline.sync.idempotency;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tideline.sync.commit.IdempotencyRecord;

/** This replica's latest idempotency records, numbered from 1 in the order in which they were made. The oldest give way. */
final class OwnIdempotencyRecords {
    private static final int MOST = 11_000;

    private final NavigableMap<Long, IdempotencyRecord> byNumber = new TreeMap<>();
    private long lastNumber;
    private long lastDelivered;

    /** Returns its number. */
    long add(IdempotencyRecord idempotencyRecord) {
        byNumber.put(++lastNumber, idempotencyRecord);
        if (byNumber.size() > MOST) {
            byNumber.pollFirstEntry();
        }
        return lastNumber;
    }

    boolean isEmpty() {
        return byNumber.isEmpty();
    }

    Map.@Nullable Entry<Long, IdempotencyRecord> after(long number) {
        return byNumber.higherEntry(number);
    }

    /** 0 if none of them is here. */
    long lastNumberAmong(List<IdempotencyRecord> idempotencyRecords) {
        return byNumber.descendingMap().entrySet().stream()
                .filter(own -> idempotencyRecords.contains(own.getValue()))
                .mapToLong(Map.Entry::getKey)
                .findFirst()
                .orElse(0);
    }

    void noteDelivered(long number) {
        lastDelivered = Math.max(lastDelivered, number);
    }

    void forgetDelivered() {
        byNumber.headMap(lastDelivered, true).clear();
    }

    /** A neighbour is given only the later ones. */
    long lastDelivered() {
        return lastDelivered;
    }
}
