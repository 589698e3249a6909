package tideline.sync.stream;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.BooleanSupplier;
import tideline.base.budget.LinkShare;
import tideline.sync.host.Environment;
import tideline.sync.wire.Peer;

/**
 * Bounds what peers' writes take of the heap, from when a message arrives until it is logged or parked. A depot divides
 * the room among the trains that are uploading, and gives each its share as credit. A stream that brings more than there is
 * room for all the same, with one very large write or from a peer that knows no credit, is ended, and asked for again in its turn.
 *
 * <p>Nothing is set aside for a stream, so no slow link can keep another waiting. On the loop.
 */
public final class UnloggedBytes {
    /** A stream may always hold so much, so that a train's few writes never wait behind other trains' backlogs. */
    private static final int FREE_BYTES = 16 << 10;

    private static final int MOST_MESSAGES = 64;

    /** A stream that is let ask again starts with about so many messages at once. */
    private static final int FIRST_MESSAGES = 2;

    /** Those are expected for this long. */
    private static final long EXPECTED_MILLIS = 500;

    /** If the queue has stood still for this long, the streams that fill the room go to the back of it. */
    private static final long LONGEST_STANDSTILL_MILLIS = 2_000;

    /** A peer counts as uploading for this long after it last had a backlog, or held half of its free bytes. */
    private static final long UPLOADING_MILLIS = 5_000;

    private final Environment env;
    private final BooleanSupplier awaitsSettling;
    private final long mostBytes;
    private final SequencedSet<Peer> waiting = new LinkedHashSet<>();
    private final SequencedMap<Peer, Long> expectedSinceMillis = new LinkedHashMap<>();

    /** Least recent first. */
    private final SequencedMap<Peer, Long> uploadedMillis = new LinkedHashMap<>();

    private long heldBytes;
    private long movedMillis;

    /** @param awaitsSettling whether streams are held back until more writes are settled */
    public UnloggedBytes(Environment env, BooleanSupplier awaitsSettling) {
        this.awaitsSettling = awaitsSettling;
        this.env = env;
        mostBytes = Math.min(
                LinkShare.UNLOGGED.bytesOf(env.host().heapBytes()),
                (long) MOST_MESSAGES * env.tuning().readBytes());
    }

    /**
     * False if the stream must end, and its peer then has a place in the queue. Only what the others hold counts against
     * it, so a stream that is alone is held to its window and nothing else.
     */
    public boolean take(Peer peer, long ownBytes, long moreBytes) {
        expectedSinceMillis.remove(peer);
        noteHeld(peer, ownBytes + moreBytes);
        boolean isInTheWay = !waiting.isEmpty()
                && heldBytes > mostBytes / 2
                && env.nowMillis() - movedMillis > LONGEST_STANDSTILL_MILLIS;
        if ((isInTheWay || heldBytes - ownBytes >= mostBytes)
                && ownBytes + moreBytes > FREE_BYTES
                && !goesFirst(peer)) {
            movedMillis = waiting.isEmpty() ? env.nowMillis() : movedMillis;
            waiting.add(peer);
            return false;
        }
        heldBytes += moreBytes;
        return true;
    }

    /** For an offer of parcels, which is simply declined if there is no room. */
    public boolean takeIfRoom(Peer peer, long bytes) {
        noteHeld(peer, bytes);
        boolean hasRoom = heldBytes < mostBytes || bytes <= FREE_BYTES || goesFirst(peer);
        heldBytes += hasRoom ? bytes : 0;
        return hasRoom;
    }

    /**
     * How much a peer should have on its way at most. A message may overshoot that by as much again. It is a power of two, so
     * that it seldom changes.
     */
    public long creditBytesOf(Peer peer) {
        while (!uploadedMillis.isEmpty()
                && env.nowMillis() - uploadedMillis.firstEntry().getValue() > UPLOADING_MILLIS) {
            uploadedMillis.pollFirstEntry();
        }
        long shareBytes = Long.highestOneBit(mostBytes / 2 / Math.max(1, uploadedMillis.size()));
        return uploadedMillis.containsKey(peer) ? Math.max(FREE_BYTES / 2, shareBytes) : 2 * FREE_BYTES;
    }

    public void release(long bytes) {
        heldBytes -= bytes;
    }

    /** Whether a stream from this peer may be asked for. If it was waiting, this is its turn. */
    public boolean mayAsk(Peer peer) {
        if (!waiting.contains(peer) || goesFirst(peer)) {
            forget(peer);
            return true;
        }
        while (!expectedSinceMillis.isEmpty()
                && env.nowMillis() - expectedSinceMillis.firstEntry().getValue() >= EXPECTED_MILLIS) {
            expectedSinceMillis.pollFirstEntry();
        }
        long expectedBytes = (long) expectedSinceMillis.size()
                * FIRST_MESSAGES
                * env.tuning().readBytes();
        if (!waiting.getFirst().equals(peer) || heldBytes + expectedBytes > mostBytes / 2) {
            return false;
        }
        forget(peer);
        movedMillis = env.nowMillis();
        expectedSinceMillis.put(peer, env.nowMillis());
        return true;
    }

    /** No stream is wanted from this peer. */
    public void forget(Peer peer) {
        if (waiting.remove(peer)) {
            env.changed();
        }
    }

    public void onLinkDown(Peer peer) {
        forget(peer);
        expectedSinceMillis.remove(peer);
        uploadedMillis.remove(peer);
    }

    /** The peer has many writes still to send, however few bytes it has brought so far. */
    public void noteBacklog(Peer peer) {
        uploadedMillis.putLast(peer, env.nowMillis());
    }

    /** The streams that are held back may fill the room, and only another depot can end their wait. Its window bounds it. */
    private boolean goesFirst(Peer peer) {
        return peer.kind().settlesWrites() && awaitsSettling.getAsBoolean();
    }

    private void noteHeld(Peer peer, long bytes) {
        if (bytes > FREE_BYTES / 2) {
            noteBacklog(peer);
        }
    }
}
