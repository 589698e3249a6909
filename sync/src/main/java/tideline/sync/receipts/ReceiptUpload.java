package tideline.sync.receipts;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import tideline.base.bytes.MalformedException;
import tideline.sync.commit.Receipt;
import tideline.sync.link.Link;
import tideline.sync.wire.ReceiptMessage;

/** Sends this replica's receipts to their keeper, on one link. */
final class ReceiptUpload {
    /** No receipt is sent while so much is unconfirmed, which bounds a keeper's memory. */
    static final int WINDOW_BYTES = 32 << 10;

    private record Sent(long number, int sizeBytes) {}

    private final Link link;
    private final NavigableMap<Long, Receipt> unkept;
    private final boolean isEnough;
    private final Deque<Sent> unconfirmed = new ArrayDeque<>();
    private long unconfirmedBytes;
    private long lastSent;

    /** @param isEnough whether a receipt needs no other keeper once this peer has it */
    ReceiptUpload(Link link, NavigableMap<Long, Receipt> unkept, boolean isEnough) {
        this.link = link;
        this.unkept = unkept;
        this.isEnough = isEnough;
    }

    void pump() {
        for (List<byte[]> batch = nextBatch(); !batch.isEmpty(); batch = nextBatch()) {
            link.send(new ReceiptMessage.KeepReceipts(batch));
        }
    }

    void confirm(int count) {
        MalformedException.unless(count <= unconfirmed.size(), "it has kept receipts that were never sent");
        for (int i = 0; i < count; i++) {
            Sent kept = unconfirmed.remove();
            unconfirmedBytes -= kept.sizeBytes();
            if (isEnough) {
                unkept.remove(kept.number());
            }
        }
    }

    private List<byte[]> nextBatch() {
        List<byte[]> batch = new ArrayList<>();
        while (unconfirmedBytes < WINDOW_BYTES
                && batch.size() < ReceiptMessage.MOST_RECEIPTS
                && unkept.higherEntry(lastSent) instanceof Map.Entry<Long, Receipt> next) {
            byte[] bytes = next.getValue().toBytes();
            lastSent = next.getKey();
            unconfirmed.add(new Sent(lastSent, bytes.length));
            unconfirmedBytes += bytes.length;
            batch.add(bytes);
        }
        return batch;
    }
}
