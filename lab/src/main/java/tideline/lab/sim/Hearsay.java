package tideline.lab.sim;

import java.util.ArrayList;
import java.util.List;
import tideline.sync.Role;
import tideline.sync.State;
import tideline.sync.wire.Message;
import tideline.sync.wire.Message.Common;
import tideline.sync.wire.Message.Heartbeat;
import tideline.sync.wire.Message.Holding;

/**
 * What a replica has been told over one connection, as seen by tapping the wire. The figures are the interface's, and
 * the writes are those that the sender really held, so the replica's own bookkeeping plays no part.
 */
final class Hearsay {
    private static final long SILENCE_MILLIS = 10_000;
    private static final long GRACE_MILLIS = 5_000;

    /** @param needsStream whether it lapses when the link goes on standby */
    private record Owed(WriteSet writes, long dueMillis, boolean needsStream, boolean vouches) {}

    private final Role peerRole;

    /** In the order in which they fall due. */
    private final List<Owed> owed = new ArrayList<>();

    private long heardMillis;
    private boolean greeted;
    private boolean up;
    private boolean ended;
    private boolean weWantStream;
    private boolean peerWantsStream;
    private boolean peerIsRestoring;
    private boolean vouched;

    Hearsay(Role peerRole) {
        this.peerRole = peerRole;
    }

    void heardBytes(long nowMillis) {
        ended |= up && nowMillis - heardMillis >= SILENCE_MILLIS;
        heardMillis = nowMillis;
    }

    /** @param announced what the sender's map, or its log, held when it sent the message */
    void heard(Message message, WriteSet announced, long nowMillis) {
        if (message instanceof Holding holding) {
            boolean vouches = peerRole == Role.DEPOT && !holding.restoring();
            owed.add(new Owed(announced, nowMillis + (greeted ? GRACE_MILLIS : 0), false, vouches));
            greeted = true;
        } else if (message instanceof Heartbeat heartbeat) {
            peerWantsStream = heartbeat.stance().wantsStream();
            peerIsRestoring = heartbeat.stance().state() == State.RESTORING;
            owed.add(new Owed(announced, nowMillis + GRACE_MILLIS, true, false));
            lapse();
        }
        up |= message instanceof Common;
    }

    void said(Message message) {
        if (message instanceof Heartbeat heartbeat) {
            weWantStream = heartbeat.stance().wantsStream();
            lapse();
        }
    }

    void end() {
        ended = true;
    }

    boolean hasEnded() {
        return ended;
    }

    boolean isUp(long nowMillis) {
        return up && !ended && nowMillis - heardMillis < SILENCE_MILLIS;
    }

    boolean isToDepot() {
        return peerRole == Role.DEPOT;
    }

    boolean streamsFromRestoringDepot() {
        return isToDepot() && peerIsRestoring && (weWantStream || peerWantsStream);
    }

    /** Whether the replica has shown all that the peer held at a time when that was a depot, and not restoring. */
    boolean hasVouched() {
        return vouched;
    }

    void crossOff(WriteSet shown) {
        owed.removeIf(debt -> {
            boolean paid = shown.containsAll(debt.writes());
            vouched |= paid && debt.vouches();
            return paid;
        });
    }

    boolean isOverdue(long nowMillis) {
        return !owed.isEmpty() && owed.getFirst().dueMillis() <= nowMillis;
    }

    WriteSet overdue(long nowMillis) {
        return isOverdue(nowMillis) ? owed.getFirst().writes() : WriteSet.EMPTY;
    }

    private void lapse() {
        if (!weWantStream && !peerWantsStream) {
            owed.removeIf(Owed::needsStream);
        }
    }
}
