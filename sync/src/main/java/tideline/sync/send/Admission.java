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
 * <p>One that has only trickled, while mostly waiting for its peer, is held back by its link and not by this replica. It goes
 * on without a slot, and lends one more, so a crowd on slow links is let in at a doubling pace instead of waiting at an
 * idle depot. This cannot wait for the end of a turn, which a short transfer never reaches.
 */
public final class Admission {
    private static final long TURN_MILLIS = 15_000;

    /** Long enough for a few round trips. */
    private static final long TRIAL_MILLIS = 1_000;

    /** About 2 Mbit/s. */
    private static final long TRICKLE_BYTES_A_MILLI = 256;

    private static final long SAMPLE_MILLIS = 100;

    private static final class Slot {
        final Transfer holder;
        final long takenMillis;
        private final long sentBytesBefore;
        private int samples;
        private int samplesAwaitingPeer;

        Slot(Transfer holder, long takenMillis) {
            this.holder = holder;
            this.takenMillis = takenMillis;
            this.sentBytesBefore = holder.sentBytes();
        }

        void sample() {
            samples++;
            samplesAwaitingPeer += holder.awaitsPeer() ? 1 : 0;
        }

        /** An overloaded source also sends little, but then it is the peer that waits. */
        boolean isTrickling(long nowMillis) {
            long heldMillis = nowMillis - takenMillis;
            return heldMillis >= TRIAL_MILLIS
                    && holder.sentBytes() - sentBytesBefore < heldMillis * TRICKLE_BYTES_A_MILLI
                    && 2 * samplesAwaitingPeer > samples;
        }
    }

    private final Context context;
    private final int slots;
    private final SequencedMap<Transfer, Slot> admitted = new LinkedHashMap<>();
    private final SequencedSet<Transfer> trickling = new LinkedHashSet<>();
    private final SequencedSet<Transfer> queue = new LinkedHashSet<>();
    private long nextSampleMillis = Long.MIN_VALUE;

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
        if (!queue.isEmpty() && nowMillis >= nextSampleMillis) {
            nextSampleMillis = nowMillis + SAMPLE_MILLIS;
            admitted.values().forEach(Slot::sample);
            admitted.values().stream()
                    .filter(slot -> slot.isTrickling(nowMillis))
                    .forEach(slot -> trickling.add(slot.holder));
            admitted.keySet().removeIf(trickling::contains);
        }
        while (!queue.isEmpty()) {
            if (admitted.size() < slots + trickling.size()) {
                Transfer next = queue.removeFirst();
                admitted.put(next, new Slot(next, nowMillis));
                context.changed();
            } else if (nowMillis - admitted.firstEntry().getValue().takenMillis >= TURN_MILLIS) {
                admitted.pollFirstEntry();
            } else {
                return;
            }
        }
    }
}
