package tideline.testkit.link;

import java.util.concurrent.TimeUnit;

/**
 * The speed and length of a link.
 *
 * @param megabitsPerSecond the cap in each direction, or 0 for none
 * @param roundTripMillis the delay there and back, half of it in each direction
 */
public record LinkShape(double megabitsPerSecond, int roundTripMillis) {
    public static final LinkShape UNLIMITED = new LinkShape(0, 0);

    private static final int MAX_CHUNK_BYTES = 128 << 10;
    static final int PACKET_BYTES = 1500;
    private static final int SOCKET_BUFFER_BYTES = 256 << 10;
    private static final int UNCAPPED_WINDOW_BYTES = 16 << 20;

    public LinkShape {
        if (megabitsPerSecond < 0 || roundTripMillis < 0) {
            throw new IllegalArgumentException("a link's rate and round trip cannot be negative");
        }
    }

    long oneWayNanos() {
        return TimeUnit.MILLISECONDS.toNanos(roundTripMillis) / 2;
    }

    long nanosToSend(int bytes) {
        return megabitsPerSecond == 0 ? 0 : (long) (bytes * 8_000 / megabitsPerSecond);
    }

    /** About five milliseconds of traffic, so that a slow link trickles instead of bursting. */
    int chunkBytes() {
        return megabitsPerSecond == 0 ? MAX_CHUNK_BYTES : Math.clamp(bytesIn(5), PACKET_BYTES, MAX_CHUNK_BYTES);
    }

    /** How much may be under way before the sender feels it: a round trip's worth and a buffer, as with TCP. */
    long windowBytes() {
        boolean longAndUncapped = megabitsPerSecond == 0 && roundTripMillis > 0;
        return longAndUncapped ? UNCAPPED_WINDOW_BYTES : bytesIn(roundTripMillis) + SOCKET_BUFFER_BYTES;
    }

    private long bytesIn(int millis) {
        return (long) (megabitsPerSecond * 125 * millis);
    }
}
