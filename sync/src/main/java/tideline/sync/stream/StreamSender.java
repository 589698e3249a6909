package tideline.sync.stream;

import org.jspecify.annotations.Nullable;
import tideline.sync.custody.PeerCustody;
import tideline.sync.host.Environment;
import tideline.sync.retention.LogLeases;
import tideline.sync.uplink.BacklogSender;
import tideline.sync.uplink.UplinkScheduler;
import tideline.sync.wire.Peer;

/**
 * The sending of what a verdict promised. Whatever a stream carries, it is held to a window, takes its place in the
 * depot's queue, and leases the part of the log that its receiver still needs. On the loop.
 *
 * @param <T> what the sender wants to be reminded of when a message is confirmed
 */
public abstract class StreamSender<T> implements BacklogSender {
    /** Nothing is kept for the sake of a receiver that has confirmed nothing for this long. */
    public static final long STALL_MILLIS = 300_000;

    /** Where a stream goes, the two things that it shares with all the others, and what the peer keeps. */
    public record Outlet(Peer peer, long stream, UplinkScheduler scheduler, LogLeases leases, PeerCustody custody) {}

    protected final Environment env;
    protected final Peer peer;
    protected final SendWindow<T> window;
    protected final PeerCustody custody;
    private final long stream;
    private final UplinkScheduler scheduler;
    private final LogLeases leases;
    private long progressMillis;

    protected StreamSender(Environment env, Outlet outlet) {
        this.env = env;
        peer = outlet.peer();
        stream = outlet.stream();
        scheduler = outlet.scheduler();
        leases = outlet.leases();
        custody = outlet.custody();
        window = new SendWindow<>(env.tuning().minWindowBytes());
        progressMillis = env.nowMillis();
    }

    /** The receiver has confirmed so many messages. Confirming none accepts the verdict. */
    public abstract void onAck(long messages);

    /** Called about twice a second. */
    public abstract void renewLease();

    /** Whether it can go no further, so that the receiver must ask again. */
    public abstract boolean isStuck();

    public abstract long missingWrites();

    public abstract @Nullable Long etaSeconds();

    /** Leaves the lease to expire, since the receiver may be back in a moment. */
    public abstract void close();

    @Override
    public final Peer peer() {
        return peer;
    }

    @Override
    public final long stream() {
        return stream;
    }

    @Override
    public final boolean isLimitedBySource() {
        return isReading() && window.isEmpty();
    }

    @Override
    public final void startSlowly() {
        window.restart();
    }

    public final void limitUnconfirmedBytes(long bytes) {
        window.limitTo(bytes);
    }

    /** How large the next message should be at most. On a narrow link, a usual one can take many seconds. */
    protected final int mostMessageBytes() {
        return scheduler.goesInSmallSteps(this) ? window.smallMessageBytes() : window.creditedMessageBytes();
    }

    protected final boolean hasRoom() {
        return window.hasRoom() && peer.isWritable();
    }

    /** Whether one more message of a backlog may go now. If not, this is pumped when it may. */
    protected final boolean isAdmitted() {
        return scheduler.admits(this);
    }

    /** @param keepsPlace whether the peer's next stream should inherit the time that this one has waited */
    protected final void leaveQueue(boolean keepsPlace) {
        if (keepsPlace) {
            scheduler.interrupt(this);
        } else {
            scheduler.finish(this);
        }
    }

    protected final void noteRead() {
        scheduler.onRead();
    }

    protected final void noteProgress() {
        progressMillis = env.nowMillis();
    }

    /** Keeps the log from a position onward, unless the receiver has stalled through no fault of this end's. */
    protected final void leaseFrom(long position, boolean waitsForSource) {
        if (waitsForSource || env.nowMillis() - progressMillis < STALL_MILLIS || scheduler.isQueued(this)) {
            leases.hold(peer.process(), position);
        }
    }

    protected final void noteSnapshotSent() {
        leases.noteSnapshotSent(peer.process());
    }

    protected final void releaseLease() {
        leases.release(peer.process());
    }
}
