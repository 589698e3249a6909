package tideline.sync.model;

import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;

/**
 * The versions of the link protocol that this build speaks, and how a {@code Hello} says so. A link uses the newest
 * that both of its ends speak. The older ones are those of earlier releases, so that a fleet can be upgraded one replica at a time.
 *
 * <p>The number in a {@code Hello} is a varint, which may be longer than it need be. It is the oldest version that the
 * sender speaks, and each byte of padding stands for one more: {@code 07} is version 7 alone, and {@code 87 00} is 7 and 8.
 */
public final class ProtocolVersions {
    public static final int OLDEST = 7;
    public static final int NEWEST = 9;

    /** The first whose speakers know users, counters, files and rules. */
    public static final int APPLICATIONS = 8;

    /** The first in which a depot serves scopes. */
    public static final int SCOPES = 8;

    /** The first in which a train can time its route to another depot. */
    public static final int SPEED_TRIALS = 8;

    /** The first in which a depot says that it keeps targets from another. */
    public static final int HELD_TARGETS = 9;

    /** The first in which a slice may have ranges as the index stores them. */
    public static final int SPLIT_SLICES = 9;

    private static final int CONTINUES = 0x80;

    private ProtocolVersions() {}

    public static void write(int newest, ByteWriter out) {
        int digit = OLDEST;
        for (int version = OLDEST; version < newest; version++) {
            out.oneByte(digit | CONTINUES);
            digit = 0;
        }
        out.oneByte(digit);
    }

    /** The newest version that both the sender and this build speak. */
    public static int read(ByteReader in) {
        int start = in.position();
        long oldest = in.upTo(Short.MAX_VALUE);
        long newest = oldest + in.position() - start - 1;
        if (oldest > NEWEST || newest < OLDEST) {
            throw new MalformedException(
                    "versions %d to %d of the protocol cannot link with versions %d to %d: upgrade the older replica, one release at a time"
                            .formatted(oldest, newest, OLDEST, NEWEST));
        }
        return (int) Math.min(newest, NEWEST);
    }
}
