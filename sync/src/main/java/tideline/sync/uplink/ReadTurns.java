package tideline.sync.uplink;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Lets only so many backlogs read a message at once, since nothing counts a message's memory until it is sent. A turn
 * lasts as long as the read, so it never depends on a peer.
 */
final class ReadTurns {
    private static final int MOST_READING = 32;

    private final List<BacklogSender> reading = new ArrayList<>();
    private final SequencedSet<BacklogSender> waiting = new LinkedHashSet<>();
    private @Nullable BacklogSender woken;

    /** If not, the sender is pumped when it may. */
    boolean take(BacklogSender sender) {
        if (hasRoom() && (waiting.isEmpty() || sender.equals(woken))) {
            reading.add(sender);
            return true;
        }
        waiting.add(sender);
        return false;
    }

    void forget(BacklogSender sender) {
        waiting.remove(sender);
    }

    void wake() {
        while (!waiting.isEmpty() && hasRoom()) {
            woken = waiting.removeFirst();
            woken.pump();
        }
        woken = null;
    }

    private boolean hasRoom() {
        reading.removeIf(sender -> !sender.isReading());
        return reading.size() < MOST_READING;
    }
}
