package tideline.sync.wire;

import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;

/**
 * What a receiver has measured of a delta, for the source to decide on compacting by.
 *
 * @param gapBytes the whole delta, from its verdict on, or since a live stream fell behind
 * @param leftBytes what is still to come
 * @param linkBytesPerSecond which may be only a share of the source's link
 * @param coresBytesPerSecond what its cores can apply when it has them, or {@link #UNLIMITED} if they are not the limit
 */
public record DeltaCost(long gapBytes, long leftBytes, long linkBytesPerSecond, long coresBytesPerSecond) {
    public static final long UNLIMITED = 1L << 60;

    /** Whether it takes too long, if the link's own rate is this. One that is nearly over is left to finish. */
    public boolean isTooSlow(double ownLinkBytesPerSecond, long longestMillis) {
        return millisFor(gapBytes, ownLinkBytesPerSecond) > longestMillis
                && 2 * millisFor(leftBytes, ownLinkBytesPerSecond) > longestMillis;
    }

    public long millisFor(long bytes, double ownLinkBytesPerSecond) {
        return (long) (1000.0 * bytes / bytesPerSecond(ownLinkBytesPerSecond));
    }

    public long bytesPerSecond(double ownLinkBytesPerSecond) {
        return Math.max(1, Math.min((long) ownLinkBytesPerSecond, coresBytesPerSecond));
    }

    void writeTo(ByteWriter out) {
        out.varLong(gapBytes).varLong(leftBytes).varLong(linkBytesPerSecond).varLong(coresBytesPerSecond);
    }

    static DeltaCost readFrom(ByteReader in) {
        return new DeltaCost(in.upTo(UNLIMITED), in.upTo(UNLIMITED), in.upTo(UNLIMITED), in.upTo(UNLIMITED));
    }
}
