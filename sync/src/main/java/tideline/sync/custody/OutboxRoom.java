package tideline.sync.custody;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tideline.base.disk.DiskFullException;
import tideline.clock.ClockMap;
import tideline.log.outbox.Parcel;
import tideline.record.block.Blocks;
import tideline.sync.host.Environment;

/**
 * How much of the disk other replicas' parcels may take, so that they never cost a client its write. Beyond that the replica
 * falls behind, which is a wait and not a full disk. A share applies only while waiting can help, so it never refuses the
 * work that would free room. The methods that measure the disk are for the commit lane.
 */
public final class OutboxRoom {
    private static final int COPIES = 2;

    // Each share says how many times the parcels' two copies must fit in the room that is left.

    /** Half of the free disk. */
    private static final int FOR_STREAMS = 1;

    /** Less, since parcels whose needs never come must not keep out the writes that can be logged. */
    private static final int FOR_PARKING = 2;

    /** Even beside a large outbox. It is small, since the other depot's snapshot can bring the same writes, and needs the room. */
    private static final int FOR_PEER_DEPOTS = 8;

    /** Several times as long as a stream waits between tries. */
    private static final long HELD_BACK_MILLIS = 2_000;

    /** With segments of a megabyte, this is room to park and log the largest message. */
    private static final int MOST_SINGLE_COPIES = 128;

    /** A depot that has room settles some of a full depot's outbox well within this time, and then nothing need be borrowed. */
    private static final long STALL_MILLIS = 5_000;

    /** A time in which room was asked for again and again, and the outbox did not shrink. */
    private record Stall(long firstMillis, long lastMillis, long outboxBytes) {}

    private final Environment env;
    private final UnsettledWrites unsettled;
    private final ParkedParcels parked;

    /** The log's map when a share was first found spent. Clients' later writes must not prolong the wait. */
    private @Nullable ClockMap awaited;

    private @Nullable Stall stall;
    private volatile long heldBackUntilMillis = Long.MIN_VALUE;

    public OutboxRoom(Environment env, UnsettledWrites unsettled, ParkedParcels parked) {
        this.env = env;
        this.unsettled = unsettled;
        this.parked = parked;
    }

    /** Whether to try to log unsettled writes of this size. If they cannot fit at all, the try finds the disk full. */
    public boolean mayLog(long bytes) {
        return fits(env.outbox().sizeBytes() + bytes, FOR_STREAMS) || !fits(bytes, 1) || isWaitOver();
    }

    /** @param isFromPeerDepot whether both ends are depots, so that a parcel is settled as soon as it is admitted */
    public boolean mayPark(List<Parcel> parcels, boolean isFromPeerDepot) {
        long bytes = parcels.stream()
                .mapToLong(parcel -> Blocks.sizeBytes(parcel.blocks()))
                .sum();
        return fits(env.outbox().sizeBytes() + bytes, FOR_PARKING)
                || (isFromPeerDepot ? fits(stillParkedBytes(), FOR_PEER_DEPOTS) : parked.isEmpty() && isWaitOver());
    }

    /**
     * For a full depot that is offered another depot's writes. If both are full, neither outbox can shrink until one depot logs
     * something. So the outbox lends the room of one segment's second copy, and makes that copy again when it can.
     *
     * @return whether there is more room now
     */
    public boolean borrow() {
        try {
            return isStalled()
                    && env.storeHealth().damage() == null
                    && env.outbox().unrepaired().size() < MOST_SINGLE_COPIES
                    && env.outbox().dropASecondCopy(env.newest());
        } catch (DiskFullException _) {
            return false;
        }
    }

    /** A stream has just been told to wait. */
    public void noteHeldBack() {
        heldBackUntilMillis = env.nowMillis() + HELD_BACK_MILLIS;
    }

    /** From any thread. */
    public boolean holdsStreamsBack() {
        return env.nowMillis() < heldBackUntilMillis;
    }

    /** Whether the outbox is large enough to keep parcels out. */
    boolean isShort() {
        return !fits(env.outbox().sizeBytes(), FOR_PARKING);
    }

    private long stillParkedBytes() {
        parked.review();
        return parked.sizeBytes();
    }

    private boolean isStalled() {
        long nowMillis = env.nowMillis();
        long outboxBytes = env.outbox().sizeBytes();
        long firstMillis =
                stall != null && outboxBytes >= stall.outboxBytes() && nowMillis - stall.lastMillis() < 2 * STALL_MILLIS
                        ? stall.firstMillis()
                        : nowMillis;
        stall = new Stall(firstMillis, nowMillis, outboxBytes);
        return nowMillis - firstMillis >= STALL_MILLIS;
    }

    private boolean fits(long bytes, int times) {
        return env.storage().disk().usableBytes() >= bytes * COPIES * times;
    }

    /** Lets one more save through each time that all the writes before it have been settled. */
    private boolean isWaitOver() {
        ClockMap logged = Objects.requireNonNullElse(awaited, env.newest());
        awaited = unsettled.areAllSettled(logged) ? null : logged;
        return awaited == null;
    }
}
