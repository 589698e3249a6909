package tideline.server.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.function.Consumer;
import tideline.base.bytes.MalformedException;
import tideline.sync.wire.Codec;
import tideline.sync.wire.Message;

/**
 * Cuts a link's bytes into frames. Each is its length, as an unsigned varint, and then that many bytes.
 *
 * <p>Memory is taken as bytes arrive, not on the word of a length. The first frame, which comes before the peer has
 * said who it is, must be small.
 */
final class LinkFrames {
    static final int MAX_FIRST_BYTES = Codec.MAX_HELLO_BYTES;
    static final int MAX_BYTES = Message.MAX_FRAME_BYTES;

    private static final int MAX_LENGTH_BITS = 28;
    private static final int FIRST_ALLOCATION_BYTES = 64 * 1024;
    private static final byte[] NOTHING = {};

    private int limit = MAX_FIRST_BYTES;
    private int length;
    private int lengthBits;
    private boolean inBody;
    private byte[] frame = NOTHING;
    private int filled;

    /** Shares the parts' memory. */
    static ByteBuf encode(byte[]... parts) {
        int length = Arrays.stream(parts).mapToInt(part -> part.length).sum();
        if (length > MAX_BYTES) {
            throw new IllegalArgumentException("a frame of " + length + " bytes is over the limit of " + MAX_BYTES);
        }
        ByteBuf prefix = Unpooled.buffer(4);
        for (; length >= 0x80; length >>>= 7) {
            prefix.writeByte(length | 0x80);
        }
        return Unpooled.wrappedBuffer(prefix.writeByte(length), Unpooled.wrappedBuffer(parts));
    }

    /** Takes all of the bytes, and hands on each frame that they complete. */
    synchronized void decode(ByteBuf bytes, Consumer<byte[]> onFrame) {
        while (bytes.isReadable()) {
            if (inBody) {
                readBody(bytes);
            } else {
                readLength(bytes.readByte());
            }
            if (inBody && filled == length) {
                onFrame.accept(takeFrame());
            }
        }
    }

    synchronized boolean isInsideFrame() {
        return inBody;
    }

    /** What has come of the frame that is under way. From any thread. */
    synchronized byte[] partial() {
        return Arrays.copyOf(frame, filled);
    }

    private void readLength(byte next) {
        MalformedException.unless(lengthBits < MAX_LENGTH_BITS, "a frame's length never ends");
        length |= (next & 0x7f) << lengthBits;
        lengthBits += 7;
        MalformedException.unless(length <= limit, "a frame is too long");
        inBody = next >= 0;
    }

    private void readBody(ByteBuf bytes) {
        int count = Math.min(bytes.readableBytes(), length - filled);
        if (filled + count > frame.length) {
            frame = Arrays.copyOf(frame, Math.min(length, Math.max(FIRST_ALLOCATION_BYTES, 4 * (filled + count))));
        }
        bytes.readBytes(frame, filled, count);
        filled += count;
    }

    private byte[] takeFrame() {
        byte[] complete = frame;
        frame = NOTHING;
        filled = 0;
        length = 0;
        lengthBits = 0;
        inBody = false;
        limit = MAX_BYTES;
        return complete;
    }
}
