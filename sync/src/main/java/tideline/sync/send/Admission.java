package tideline.sync.send;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import tideline.sync.local.Context;

/**
 * Limits how many large transfers run at once. They are admitted in order of asking, and while others wait each gives
 * up its slot after a turn, so a train on a slow link cannot hold one for hours. Live streams need no slot.
 */
public final class Admission {
    private static final long TURN_MILLIS = 15_000;

    private final Context context;
    private final int slots;
    private final SequencedMap<Transfer, Long> admittedAtMillis = new LinkedHashMap<>();
    private final SequencedSet<Transfer> queue = new LinkedHashSet<>();

    Admission(Context context, int slots) {
        this.context = context;
        this.slots = slots;
    }

    /** Whether the transfer may send now. If not, it has a place in the queue. */
    boolean admits(Transfer transfer) {
        if (!admittedAtMillis.containsKey(transfer)) {
            queue.add(transfer);
            rotate();
        }
        return admittedAtMillis.containsKey(transfer);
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
        if (admittedAtMillis.remove(transfer) != null) {
            rotate();
        }
    }

    private void rotate() {
        long nowMillis = context.nowMillis();
        while (!queue.isEmpty()) {
            if (admittedAtMillis.size() >= slots) {
                if (nowMillis - admittedAtMillis.firstEntry().getValue() < TURN_MILLIS) {
                    return;
                }
                admittedAtMillis.pollFirstEntry();
            }
            admittedAtMillis.put(queue.removeFirst(), nowMillis);
            context.changed();
        }
    }
}
