package tideline.server.net;

/**
 * The rate to which each of a crowd of sockets is held, while they overrun a router's queue between them.
 *
 * <p>TCP never has less than a packet on its way, and BBR four. A queue with room for fewer than that for each socket is
 * always full. A few sockets then take the whole link, and the others lose packet after packet until their links count
 * as silent. Only pacing can go lower. So those that are losing packets are held to a little less than an equal share
 * of what gets through, and that limit then grows until they lose too many again, or it holds nobody back.
 *
 * <p>A socket that loses little is never paced, whatever the others do. Thread-safe.
 */
final class CrowdPace {
    static final long PERIOD_MILLIS = 500;
    static final long UNLIMITED = Long.MAX_VALUE;

    /** Fewer than this can share any queue. */
    static final int LEAST_CROWD = 8;

    /** Of the bytes that the crowd sends. BBR alone, on a full link with a usual queue, loses far less. */
    private static final double HEAVY_LOSS = 0.15;

    /** Radios may lose as much at any rate. So there is no cut once less than this share of the most gets through. */
    private static final double STILL_FULL = 0.8;

    /** A limit of so many equal shares holds too few back to matter, so pacing starts afresh. */
    private static final int HOLDS_FEW = 4;

    private static final int FAR_ABOVE = 40;
    private static final double CUT = 0.85;
    private static final double GROWTH = 1.07;

    /** So that heartbeats are never what is paced. */
    private static final long LEAST_BYTES_PER_SECOND = 16 << 10;

    /** In a period. It is less than a full packet, and more than a heartbeat. */
    private static final long SENDING_BYTES = 1_000;

    /** What one socket did in one period. Bytes that were sent again count as sent too. */
    record Traffic(long sentBytes, long resentBytes, long ackedBytes) {
        static final Traffic NONE = new Traffic(0, 0, 0);

        Traffic plus(Traffic more) {
            return new Traffic(
                    sentBytes + more.sentBytes, resentBytes + more.resentBytes, ackedBytes + more.ackedBytes);
        }

        Traffic since(Traffic before) {
            return new Traffic(
                    sentBytes - before.sentBytes, resentBytes - before.resentBytes, ackedBytes - before.ackedBytes);
        }
    }

    private long bytesPerSecond = UNLIMITED;

    /** In a period, smoothed over the last few, and the most of that since pacing began. The first period reads high. */
    private long lateAckedBytes;

    private long mostAckedBytes;

    private long periodStartMillis;
    private Traffic total = Traffic.NONE;
    private int sockets;
    private long mostSentBytes;

    CrowdPace(long nowMillis) {
        periodStartMillis = nowMillis;
    }

    /** Called once a period for each socket that has lately lost many packets. Returns the rate to hold it to. */
    synchronized long report(Traffic traffic, long nowMillis) {
        if (nowMillis - periodStartMillis >= PERIOD_MILLIS) {
            endPeriod(nowMillis - periodStartMillis);
            periodStartMillis = nowMillis;
            total = Traffic.NONE;
            sockets = 0;
            mostSentBytes = 0;
        }
        total = total.plus(traffic);
        sockets += traffic.sentBytes() >= SENDING_BYTES ? 1 : 0;
        mostSentBytes = Math.max(mostSentBytes, traffic.sentBytes());
        return bytesPerSecond;
    }

    /**
     * A socket that delivered far more than the crowd's share, before it was paced, may lose its packets somewhere else. It
     * keeps half. If it was only taking the crowd's link from the others, that still leaves them the other half.
     */
    static long limitFor(long crowdsLimit, long unpacedBytesPerSecond) {
        return unpacedBytesPerSecond / FAR_ABOVE > crowdsLimit ? unpacedBytesPerSecond / 2 : crowdsLimit;
    }

    private void endPeriod(long lengthMillis) {
        boolean isRecent = lengthMillis < 3 * PERIOD_MILLIS;
        // Bytes that are sent again were lost some time ago, so only acknowledgements show whether a cut has helped.
        boolean isOverrun = sockets >= LEAST_CROWD
                && total.ackedBytes() > 0
                && (double) total.ackedBytes() < (1 - HEAVY_LOSS) * (double) total.sentBytes();
        long share = perSecond(total.ackedBytes()) / Math.max(1, sockets);
        boolean isPacing = bytesPerSecond != UNLIMITED && !(isOverrun && bytesPerSecond > HOLDS_FEW * share);
        lateAckedBytes = isPacing
                ? (lateAckedBytes + total.ackedBytes()) / 2
                : (long) (STILL_FULL * (double) total.ackedBytes());
        mostAckedBytes = isPacing ? Math.max(mostAckedBytes, lateAckedBytes) : lateAckedBytes;
        if (isRecent && isOverrun && (double) lateAckedBytes >= STILL_FULL * (double) mostAckedBytes) {
            bytesPerSecond =
                    Math.max(LEAST_BYTES_PER_SECOND, (long) (CUT * (double) (isPacing ? bytesPerSecond : share)));
        } else if (!isRecent || sockets < LEAST_CROWD / 2 || perSecond(mostSentBytes) < bytesPerSecond / 2) {
            bytesPerSecond = UNLIMITED;
        } else {
            bytesPerSecond = (long) (GROWTH * (double) bytesPerSecond);
        }
    }

    static long perSecond(long bytesInAPeriod) {
        return bytesInAPeriod * 1000 / PERIOD_MILLIS;
    }
}
