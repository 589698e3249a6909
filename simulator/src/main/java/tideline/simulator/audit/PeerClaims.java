package tideline.simulator.audit;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tideline.simulator.model.WriteSet;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Role;
import tideline.sync.wire.Message;
import tideline.sync.wire.Message.CommonHeads;
import tideline.sync.wire.Message.Heartbeat;
import tideline.sync.wire.Message.MapAnnouncement;
import tideline.sync.wire.StateMessage;

/**
 * What a replica has been told over one connection, as seen by tapping the wire. The figures are those promised, and
 * the writes are those that the sender really held, so the replica's own bookkeeping plays no part.
 */
public final class PeerClaims {
    private static final long SILENCE_MILLIS = 10_000;
    private static final long GRACE_MILLIS = 5_000;

    /** By then a depot that was still heard has made its overdue writes a target, whichever way it announced them. */
    private static final long TARGET_MILLIS = 2_000;

    /** @param needsStream whether it lapses when the link goes on standby */
    private record Owed(WriteSet writes, long dueMillis, boolean needsStream, boolean vouches) {}

    private final String peerName;
    private final BooleanSupplier mayHaveLapsed;
    private final Supplier<WriteSet> heldByPeer;
    private final Role peerRole;
    private final boolean isTrainsOwnDepot;

    /** In the order in which they fall due. */
    private final List<Owed> owed = new ArrayList<>();

    private final PeerDelays delays = new PeerDelays();

    private WriteSet backlog = WriteSet.EMPTY;
    private TappedMessage.Lacked lackedByPeer = TappedMessage.Lacked.NOTHING;
    private long heardMillis;
    private boolean greeted;
    private boolean up;
    private boolean ended;
    private boolean weWantStream;
    private boolean peerWantsStream;
    private boolean peerIsRestoring;
    private boolean peerIsCutOff;

    /** Whether the peer's roster is on its way. Its targets come just before that. */
    private boolean awaitsTargets;

    private boolean hasHadStanding;
    private boolean weTakeShares;
    private boolean peerTakesShares;
    private long heartbeatMillis = Long.MIN_VALUE;

    /** Writes that fall due from then on are not owed while the peer is a straggler. */
    private long excusedFromMillis = Long.MAX_VALUE;

    private boolean vouched;

    PeerClaims(
            Role ownRole,
            String peerName,
            Role peerRole,
            BooleanSupplier mayHaveLapsed,
            Supplier<WriteSet> heldByPeer) {
        this.heldByPeer = heldByPeer;
        this.peerName = peerName;
        this.mayHaveLapsed = mayHaveLapsed;
        isTrainsOwnDepot = ownRole == Role.TRAIN && peerRole == Role.DEPOT;
        this.peerRole = peerRole;
    }

    public void heardBytes(long nowMillis) {
        ended |= up && nowMillis - heardMillis >= SILENCE_MILLIS;
        heardMillis = nowMillis;
    }

    public void heard(TappedMessage tapped, long nowMillis) {
        Message message = tapped.message();
        WriteSet announced = tapped.announced();
        if (message instanceof MapAnnouncement announcement) {
            boolean vouches = !announcement.restoring();
            boolean isBacklog = !greeted;
            owed.add(new Owed(announced, nowMillis + (isBacklog ? 0 : GRACE_MILLIS), false, vouches));
            backlog = isBacklog ? announced : backlog;
            greeted = true;
        } else if (message instanceof Heartbeat heartbeat) {
            peerWantsStream = heartbeat.status().wantsStream();
            peerIsRestoring = heartbeat.status().state() == ReplicaState.RESTORING;
            lackedByPeer = tapped.lacked();
            peerIsCutOff = heartbeat.status().cutOff();

            owed.add(new Owed(announced, nowMillis + GRACE_MILLIS, true, false));
            if (!tapped.share().isEmpty()) {
                owed.add(new Owed(tapped.share(), nowMillis + GRACE_MILLIS, false, false));
            }
            heartbeatMillis = nowMillis;
            lapse();
        } else if (message instanceof StateMessage.Standing standing) {
            peerTakesShares = standing.takesShares();
        }
        awaitsTargets = (message instanceof StateMessage.Standing && !hasHadStanding)
                || (awaitsTargets && !(message instanceof StateMessage.Listings));
        hasHadStanding |= message instanceof StateMessage.Standing;
        up |= message instanceof CommonHeads;
    }

    public void said(Message message) {
        if (message instanceof Heartbeat heartbeat) {
            weWantStream = heartbeat.status().wantsStream();
            lapse();
        } else if (message instanceof StateMessage.Standing standing) {
            weTakeShares = standing.takesShares();
        }
    }

    public boolean carriesShares() {
        return weTakeShares && peerTakesShares && !isStreaming();
    }

    /** @param sinceMillis null if the peer is no straggler */
    void noteStraggling(@Nullable Long sinceMillis) {
        excusedFromMillis = sinceMillis == null ? Long.MAX_VALUE : sinceMillis - TARGET_MILLIS;
    }

    public PeerDelays delays() {
        return delays;
    }

    boolean isLate(long nowMillis) {
        return up && delays.isLate(nowMillis, heardMillis, isStreaming());
    }

    boolean isToStraggler() {
        return excusedFromMillis != Long.MAX_VALUE;
    }

    boolean hasHadHeartbeatAfter(long millis) {
        return heartbeatMillis > millis;
    }

    public void end() {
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

    String peerName() {
        return peerName;
    }

    /** Whether what it held at the start of this link may have been lost since. */
    boolean mayHaveLapsed() {
        return mayHaveLapsed.getAsBoolean();
    }

    /** Of some writes that the peer held at the start of this link, all but those that a fault has taken from it. */
    WriteSet notLostOf(WriteSet writes) {
        return mayHaveLapsed() ? writes.within(heldByPeer.get()) : writes;
    }

    boolean isPeerOffline() {
        return peerIsCutOff && !peerIsRestoring;
    }

    boolean isToOwnDepotThatIsRestoring() {
        return isTrainsOwnDepot && peerIsRestoring;
    }

    /** What the peer held when the link came up, until all of that has been crossed off. */
    WriteSet backlog() {
        return backlog;
    }

    /** The backlog that the depot at the other end was owed by a third, as of its last heartbeat. */
    TappedMessage.Lacked lackedByDepot() {
        return isToDepot() && !isToStraggler() && isStreaming() && (isTrainsOwnDepot || !awaitsTargets)
                ? lackedByPeer
                : TappedMessage.Lacked.NOTHING;
    }

    /** Whether the replica has shown all that the peer held at a time when that was level. */
    boolean hasVouched() {
        return vouched;
    }

    void crossOff(WriteSet shown) {
        backlog = shown.containsAll(backlog) ? WriteSet.EMPTY : backlog;
        owed.removeIf(debt -> {
            boolean paid = shown.containsAll(debt.writes());
            vouched |= paid && debt.vouches();
            return paid;
        });
    }

    boolean isOverdue(long nowMillis) {
        return !owed.isEmpty()
                && owed.getFirst().dueMillis() <= nowMillis
                && owed.getFirst().dueMillis() < excusedFromMillis;
    }

    WriteSet overdue(long nowMillis) {
        return isOverdue(nowMillis) ? owed.getFirst().writes() : WriteSet.EMPTY;
    }

    /** A train answers for all that its depot says, even while its writes come from a neighbour. */
    private boolean isStreaming() {
        return isTrainsOwnDepot || weWantStream || peerWantsStream;
    }

    private void lapse() {
        if (!isStreaming()) {
            owed.removeIf(Owed::needsStream);
        }
    }
}
