package tideline.sync.model;

import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;

/**
 * The versions of the link protocol that this build speaks, and how a {@code Hello} says so. A link uses the newest
 * that both of its ends speak. A version only adds kinds of message, each marked {@code Since}.
 *
 * <p>Version 2 refuses a {@code Hello} with another number in it, or with any more fields. But the number is a varint,
 * and its reader lets a varint be longer than it need be. So the number is the oldest version that the sender speaks,
 * and each byte of padding stands for one more: {@code 02} is version 2 alone, and {@code 82 00} is 2 and 3.
 */
public final class ProtocolVersions {
    public static final int OLDEST = 2;
    public static final int NEWEST = 6;

    /** The only release whose newest version is the oldest, in which it has no way to name itself. */
    public static final String OLDEST_RELEASE = "0.1.0";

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
            throw new MalformedException("versions %d to %d of the protocol cannot link with versions %d to %d"
                    .formatted(oldest, newest, OLDEST, NEWEST));
        }
        return (int) Math.min(newest, NEWEST);
    }
}
