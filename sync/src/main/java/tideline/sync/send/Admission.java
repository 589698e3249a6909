package tideline.sync.send;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import tideline.sync.local.Context;

/**
 * Limits how many large transfers run at once. They are admitted in order of asking, and while others wait each gives
 * up its slot after a turn, so a train on a slow link cannot hold one for hours. Live streams need no slot.
 *
 * <p>One that only trickled through its turn was held back by its link and not by this replica. It goes on without a
 * slot, and lends one more, so a crowd on slow links is let in at a doubling pace instead of waiting at an idle depot.
 */
public final class Admission {
    private static final long TURN_MILLIS = 15_000;

    /** About 2 Mbit/s. */
    private static final long TRICKLE_BYTES_A_MILLI = 256;

    private record Slot(long takenMillis, long confirmedBytes) {}

    private final Context context;
    private final int slots;
    private final SequencedMap<Transfer, Slot> admitted = new LinkedHashMap<>();
    private final SequencedSet<Transfer> trickling = new LinkedHashSet<>();
    private final SequencedSet<Transfer> queue = new LinkedHashSet<>();

    Admission(Context context, int slots) {
        this.context = context;
        this.slots = slots;
    }

    /** Whether the transfer may send now. If not, it has a place in the queue. */
    boolean admits(Transfer transfer) {
        if (trickling.contains(transfer)) {
            return true;
        }
        if (!admitted.containsKey(transfer)) {
            queue.add(transfer);
            rotate();
        }
        return admitted.containsKey(transfer);
    }

    boolean isQueued(Transfer transfer) {
        return queue.contains(transfer);
    }

    /** Whether a newcomer would wait for more than a turn. */
    boolean isCrowded() {
        return queue.size() >= slots;
    }

    void leave(Transfer transfer) {
        queue.remove(transfer);
        trickling.remove(transfer);
        if (admitted.remove(transfer) != null) {
            rotate();
        }
    }

    private void rotate() {
        long nowMillis = context.nowMillis();
        while (!queue.isEmpty()) {
            if (admitted.size() < slots + trickling.size()) {
                Transfer next = queue.removeFirst();
                admitted.put(next, new Slot(nowMillis, next.confirmedBytes()));
                context.changed();
                continue;
            }
            Slot oldest = admitted.firstEntry().getValue();
            long heldMillis = nowMillis - oldest.takenMillis();
            if (heldMillis < TURN_MILLIS) {
                return;
            }
            Transfer holder = admitted.pollFirstEntry().getKey();
            if (holder.confirmedBytes() - oldest.confirmedBytes() < heldMillis * TRICKLE_BYTES_A_MILLI) {
                trickling.add(holder);
            }
        }
    }
}
