package tideline.sync.receipts;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tideline.sync.commit.Receipt;

/** This replica's latest receipts, numbered from 1 in the order in which they were made. The oldest give way. */
final class OwnReceipts {
    private static final int MOST = 11_000;

    private final NavigableMap<Long, Receipt> byNumber = new TreeMap<>();
    private long lastNumber;
    private long lastDelivered;

    /** Returns its number. */
    long add(Receipt receipt) {
        byNumber.put(++lastNumber, receipt);
        if (byNumber.size() > MOST) {
            byNumber.pollFirstEntry();
        }
        return lastNumber;
    }

    boolean isEmpty() {
        return byNumber.isEmpty();
    }

    Map.@Nullable Entry<Long, Receipt> after(long number) {
        return byNumber.higherEntry(number);
    }

    /** 0 if none of them is here. */
    long lastNumberAmong(List<Receipt> receipts) {
        return byNumber.descendingMap().entrySet().stream()
                .filter(own -> receipts.contains(own.getValue()))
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
