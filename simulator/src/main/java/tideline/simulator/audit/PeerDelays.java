package tideline.simulator.audit;

import java.util.ArrayDeque;
import java.util.Queue;
import tideline.sync.wire.Message;

/** How late a peer's answers are on one connection, as seen by tapping the wire. */
public final class PeerDelays {
    // The least at which a depot may find another slow, less a little for the drift of its clock.
    private static final long SILENCE_MILLIS = 1_800;
    private static final long ROUND_TRIP_MILLIS = 350;
    private static final long CONFIRMING_MILLIS = 1_100;

    /** When each of the stream's unconfirmed messages was sent. */
    private final Queue<Long> unconfirmed = new ArrayDeque<>();

    private long stream = -1;
    private long sentMessages;
    private long roundTripMillis;

    public void said(Message message, long nowMillis) {
        if (message instanceof Message.Writes writes) {
            if (writes.stream() != stream) {
                stream = writes.stream();
                sentMessages = 0;
                unconfirmed.clear();
            }
            sentMessages++;
            unconfirmed.add(nowMillis);
        }
    }

    /** @param ownClockMillis the time by the replica's steady clock, which its peer's heartbeats echo */
    public void heard(Message message, long ownClockMillis) {
        if (message instanceof Message.Heartbeat heartbeat) {
            roundTripMillis = heartbeat.echoMillis() > ownClockMillis ? 0 : ownClockMillis - heartbeat.echoMillis();
        } else if (message instanceof Message.Ack ack && ack.stream() == stream) {
            while (!unconfirmed.isEmpty() && sentMessages - unconfirmed.size() < ack.messages()) {
                unconfirmed.remove();
            }
        }
    }

    boolean isLate(long nowMillis, long heardMillis, boolean isStreaming) {
        return nowMillis - heardMillis > SILENCE_MILLIS
                || roundTripMillis > ROUND_TRIP_MILLIS
                || (isStreaming && !unconfirmed.isEmpty() && nowMillis - unconfirmed.element() > CONFIRMING_MILLIS);
    }
}
