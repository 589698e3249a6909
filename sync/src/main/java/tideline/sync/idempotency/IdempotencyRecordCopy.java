package tideline.sync.idempotency;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.sync.commit.IdempotencyRecord;

/** @param arrivedMillis by its keeper's wall clock. It only decides which copies give way first. */
record IdempotencyRecordCopy(IdempotencyRecord idempotencyRecord, long arrivedMillis) {
    /** Over 10,000 requests. */
    static final int KEPT_BYTES = 768 << 10;

    static IdempotencyRecordCopy parse(byte[] bytes) {
        var in = new ByteReader(bytes);
        return new IdempotencyRecordCopy(IdempotencyRecord.parse(in.sized()), in.signedLong());
    }

    /** As many as are kept for one writer, each idempotency record once, oldest first. */
    static List<IdempotencyRecordCopy> latestOf(Collection<IdempotencyRecordCopy> all) {
        Set<IdempotencyRecord> seen = new HashSet<>();
        List<IdempotencyRecordCopy> distinct = new ArrayList<>(all);
        distinct.sort(Comparator.comparingLong(IdempotencyRecordCopy::arrivedMillis));
        distinct.removeIf(copy -> !seen.add(copy.idempotencyRecord()));
        int first = distinct.size();
        for (long bytes = 0; first > 0 && bytes < KEPT_BYTES; ) {
            bytes += distinct.get(--first).toBytes().length;
        }
        return List.copyOf(distinct.subList(first, distinct.size()));
    }

    byte[] toBytes() {
        return new ByteWriter()
                .sized(idempotencyRecord.toBytes())
                .signedLong(arrivedMillis)
                .toBytes();
    }
}
