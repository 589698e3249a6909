package tideline.sync.receipts;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.sync.commit.Receipt;

/** @param arrivedMillis by its keeper's wall clock. It only decides which copies give way first. */
record ReceiptCopy(Receipt receipt, long arrivedMillis) {
    /** Over 10,000 requests. */
    static final int KEPT_BYTES = 768 << 10;

    static ReceiptCopy parse(byte[] bytes) {
        var in = new ByteReader(bytes);
        return new ReceiptCopy(Receipt.parse(in.sized()), in.signedLong());
    }

    /** As many as are kept for one writer, each receipt once, oldest first. */
    static List<ReceiptCopy> latestOf(Collection<ReceiptCopy> all) {
        Set<Receipt> seen = new HashSet<>();
        List<ReceiptCopy> distinct = new ArrayList<>(all);
        distinct.sort(Comparator.comparingLong(ReceiptCopy::arrivedMillis));
        distinct.removeIf(copy -> !seen.add(copy.receipt()));
        int first = distinct.size();
        for (long bytes = 0; first > 0 && bytes < KEPT_BYTES; ) {
            bytes += distinct.get(--first).toBytes().length;
        }
        return List.copyOf(distinct.subList(first, distinct.size()));
    }

    byte[] toBytes() {
        return new ByteWriter()
                .sized(receipt.toBytes())
                .signedLong(arrivedMillis)
                .toBytes();
    }
}
