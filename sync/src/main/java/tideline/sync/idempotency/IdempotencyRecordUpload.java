package tideline.sync.idempotency;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import tideline.base.bytes.MalformedException;
import tideline.sync.commit.IdempotencyRecord;
import tideline.sync.link.Link;
import tideline.sync.wire.IdempotencyRecordMessage;

/**
 * Sends this replica's idempotency records to their keeper, in order, on one link. A lasting keeper is first asked for the last that it
 * has, since it may have lost some, and a restart makes their writer forget which it has sent.
 */
final class IdempotencyRecordUpload {
    /** No idempotency record is sent while so much is unconfirmed, which bounds a keeper's memory. */
    static final int WINDOW_BYTES = 32 << 10;

    private record Sent(long number, int sizeBytes) {}

    private enum Phase {
        UNASKED,
        ASKING,
        SENDING
    }

    private final Link link;
    private final OwnIdempotencyRecords own;
    private final boolean isLasting;
    private final Deque<Sent> unconfirmed = new ArrayDeque<>();
    private Phase phase;
    private long unconfirmedBytes;
    private long lastSent;

    /** @param isLasting whether an idempotency record needs no other keeper once this peer has it */
    IdempotencyRecordUpload(Link link, OwnIdempotencyRecords own, boolean isLasting) {
        this.link = link;
        this.own = own;
        this.isLasting = isLasting;
        phase = isLasting ? Phase.UNASKED : Phase.SENDING;
    }

    void pump() {
        if (phase == Phase.SENDING) {
            sendMore();
        } else if (phase == Phase.UNASKED && !own.isEmpty()) {
            phase = Phase.ASKING;
            link.send(new IdempotencyRecordMessage.LastIdempotencyRecordWanted());
        }
    }

    void resumeAfter(List<byte[]> lastKept) {
        MalformedException.unless(phase == Phase.ASKING, "its last receipt was not asked for");
        lastSent = own.lastNumberAmong(
                lastKept.stream().map(IdempotencyRecord::parse).toList());
        phase = Phase.SENDING;
    }

    private void sendMore() {
        if (!isLasting) {
            lastSent = Math.max(lastSent, own.lastDelivered());
        }
        for (List<byte[]> batch = nextBatch(); !batch.isEmpty(); batch = nextBatch()) {
            link.send(new IdempotencyRecordMessage.KeepIdempotencyRecords(batch));
        }
    }

    void confirm(int count) {
        MalformedException.unless(count <= unconfirmed.size(), "it has kept receipts that were never sent");
        for (int i = 0; i < count; i++) {
            Sent kept = unconfirmed.remove();
            unconfirmedBytes -= kept.sizeBytes();
            if (isLasting) {
                own.noteDelivered(kept.number());
            }
        }
    }

    private List<byte[]> nextBatch() {
        List<byte[]> batch = new ArrayList<>();
        while (unconfirmedBytes < WINDOW_BYTES
                && batch.size() < IdempotencyRecordMessage.MOST_IDEMPOTENCY_RECORDS
                && own.after(lastSent) instanceof Map.Entry<Long, IdempotencyRecord> next) {
            byte[] bytes = next.getValue().toBytes();
            lastSent = next.getKey();
            unconfirmed.add(new Sent(lastSent, bytes.length));
            unconfirmedBytes += bytes.length;
            batch.add(bytes);
        }
        return batch;
    }
}
