package tideline.simulator.load;

import java.util.Map;
import java.util.TreeMap;
import tideline.sync.model.ReplicaEvent;

/** What one replica has done in a period. All but the times are the same on every machine. */
final class ReplicaCosts {
    private static final char WRITES = 'W';
    private static final char TAGGED = '#';

    record Traffic(long messages, long bytes) {
        Traffic plus(Traffic more) {
            return new Traffic(messages + more.messages, bytes + more.bytes);
        }
    }

    /** By the message's letter, with a tagged message's family and kind. Messages with writes are left out. */
    final Map<String, Traffic> sent = new TreeMap<>();

    long steps;

    /** Every visit to a link reads the clock, so this stands for the work that is done within the steps. */
    long clockReadings;

    long loopNanos;
    long commitNanos;
    long busyMicros;
    long savedBytes;
    long linksLost;
    long stragglersChanged;

    void count(ReplicaEvent event) {
        linksLost += event instanceof ReplicaEvent.LinkDown ? 1 : 0;
        stragglersChanged += event instanceof ReplicaEvent.StragglersChanged ? 1 : 0;
    }

    void countSent(byte[] frame) {
        if (frame[0] != WRITES) {
            String kind = (char) frame[0] + (frame[0] == TAGGED ? frame[1] + "." + frame[2] : "");
            sent.merge(kind, new Traffic(1, frame.length), Traffic::plus);
        }
    }

    Traffic control() {
        return sent.values().stream().reduce(new Traffic(0, 0), Traffic::plus);
    }
}
