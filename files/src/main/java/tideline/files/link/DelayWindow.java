package tideline.files.link;

import java.util.ArrayDeque;
import java.util.Queue;
import tideline.base.bytes.MalformedException;

/**
 * How many bytes of files may be on their way over one link. A record cannot overtake bytes that the socket or a router
 * has already taken, so this keeps those queues short, as LEDBAT does (RFC 6817). The receiver says when each piece arrived.
 * The shortest recent transit is the link's own, and the rest is queueing. Records that fill the link lengthen the queue,
 * and so close the window.
 */
final class DelayWindow {
    static final int MIN_BYTES = 4 << 10;
    static final int TARGET_MILLIS = 150;

    private static final int FIRST_BYTES = 64 << 10;
    private static final int MAX_BYTES = 8 << 20;

    /** Larger frames take room from those of records. */
    private static final int MAX_PIECE_BYTES = 31 << 10;

    /** The queue is left to empty this often, or its delay would come to pass for the link's. */
    private static final long PERIOD_MILLIS = 20_000;

    /** A radio link may have become far slower in this time. */
    private static final long IDLE_MILLIS = 5_000;

    private record Piece(int bytes, long sentMillis, boolean fillsWindow) {}

    private final Queue<Piece> unconfirmed = new ArrayDeque<>();
    private long unconfirmedBytes;
    private double limitBytes = FIRST_BYTES;
    private long periodEndMillis = Long.MIN_VALUE;
    private long idleFromMillis;
    private boolean isDraining;

    /** Of a recent round trip. A window that is smaller by this factor leaves no queue. */
    private double unqueuedShare = 1;

    // These include the difference between the two clocks, which drifts.
    private long shortestTransit = Long.MAX_VALUE;
    private long previousShortestTransit = Long.MAX_VALUE;

    /**
     * The size of the next piece, or 0 if it must wait.
     *
     * @param yields whether records are waiting for the link
     */
    int nextPieceBytes(long nowMillis, boolean yields) {
        if (nowMillis >= periodEndMillis) {
            isDraining = true;
            previousShortestTransit = nowMillis < periodEndMillis + PERIOD_MILLIS ? shortestTransit : Long.MAX_VALUE;
            shortestTransit = Long.MAX_VALUE;
            periodEndMillis = nowMillis + PERIOD_MILLIS;
        }
        if (unconfirmed.isEmpty() && nowMillis - idleFromMillis > IDLE_MILLIS) {
            limitBytes = Math.min(limitBytes, FIRST_BYTES);
            unqueuedShare = 1;
        }
        long limit =
                yields ? MIN_BYTES : (long) Math.max(MIN_BYTES, limitBytes * (isDraining ? 0.8 * unqueuedShare : 1));
        return unconfirmedBytes < limit ? (int) Math.min(limit / 4, MAX_PIECE_BYTES) : 0;
    }

    void sent(int bytes, long nowMillis) {
        unconfirmedBytes += bytes;
        unconfirmed.add(new Piece(bytes, nowMillis, 2.0 * (double) unconfirmedBytes >= limitBytes));
    }

    /** @param arrivedMillis when the oldest unconfirmed piece arrived, by the receiver's clock */
    void confirm(long arrivedMillis, long nowMillis) {
        MalformedException.unless(!unconfirmed.isEmpty(), "confirms a piece of a file that was never sent");
        Piece piece = unconfirmed.remove();
        unconfirmedBytes -= piece.bytes();
        idleFromMillis = nowMillis;
        long transit = arrivedMillis - piece.sentMillis();
        shortestTransit = Math.min(shortestTransit, transit);
        double queuedMillis = (double) (transit - Math.min(shortestTransit, previousShortestTransit));
        double roundTripMillis = (double) Math.max(1, nowMillis - piece.sentMillis());
        isDraining &= piece.sentMillis() < periodEndMillis - PERIOD_MILLIS;
        unqueuedShare = isDraining ? unqueuedShare : Math.clamp(1 - queuedMillis / roundTripMillis, 0, 1);
        double gain = (TARGET_MILLIS - queuedMillis) / Math.max(TARGET_MILLIS, roundTripMillis);
        if (gain < 0 || piece.fillsWindow()) {
            limitBytes = Math.clamp(limitBytes + piece.bytes() * Math.max(gain, -0.5), MIN_BYTES, MAX_BYTES);
        }
    }
}
