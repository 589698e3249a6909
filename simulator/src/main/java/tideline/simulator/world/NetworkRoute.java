package tideline.simulator.world;

import java.util.random.RandomGenerator;

/**
 * What the path between two machines is like.
 *
 * @param windowBytes how much a sender may have queued and still be writable
 * @param lossPercent of packets. Above TCP a loss shows as a stall, which holds up all that follows
 */
public record NetworkRoute(int latencyMillis, int bytesPerMilli, int windowBytes, int lossPercent) {
    private static final int LONGEST_PIECE_MILLIS = 25;
    private static final int RETRANSMIT_MILLIS = 200;

    /** Small, as the simulator's messages are. */
    private static final int PACKET_BYTES = 200;

    public static final NetworkRoute FAST = new NetworkRoute(1, 10_000, 64 * 1024);

    public NetworkRoute(int latencyMillis, int bytesPerMilli, int windowBytes) {
        this(latencyMillis, bytesPerMilli, windowBytes, 0);
    }

    public static NetworkRoute slow(int bytesPerMilli) {
        return new NetworkRoute(25, bytesPerMilli, 1024);
    }

    /** @param rate the bytes a millisecond that the connection gets, which are fewer on a shared link */
    int longestPieceBytes(double rate) {
        return lossPercent > 0 ? PACKET_BYTES : (int) Math.ceil(rate * LONGEST_PIECE_MILLIS);
    }

    /** Each time the same piece is lost, the sender waits twice as long. */
    double millisToCarry(int pieceBytes, double rate, RandomGenerator random) {
        double millis = pieceBytes / rate;
        long timeoutMillis = RETRANSMIT_MILLIS + 2L * latencyMillis;
        for (; lossPercent > 0 && random.nextInt(100) < lossPercent; timeoutMillis *= 2) {
            millis += timeoutMillis;
        }
        return millis;
    }
}
