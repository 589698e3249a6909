package tideline.server.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.server.http.ByteSpool;
import tideline.sync.wire.Codec;
import tideline.sync.wire.Message;

/**
 * Cuts a link's bytes into frames. Each is its length, as an unsigned varint, and then that many bytes.
 *
 * <p>A large frame takes room as its bytes arrive, and out of what all links share. The first frame, which comes before
 * the peer has said who it is, must be small.
 */
final class LinkFrames {
    static final int MAX_FIRST_BYTES = Codec.MAX_HELLO_BYTES;
    static final int MAX_BYTES = Message.MAX_FRAME_BYTES;

    /** A frame up to this size is always held in memory, so heartbeats and maps never depend on other links. */
    static final int SMALL_BYTES = ByteSpool.PIECE_BYTES;

    private static final int MAX_LENGTH_BITS = 28;
    private static final byte[] NOTHING = {};

    /** A frame that has all arrived. It is spooled unless it is small. */
    record Whole(int length, @Nullable SpooledFrame spooled, byte[] small) {
        /** Once only. It may wait for the disk. */
        byte[] take() throws IOException {
            try (spooled) {
                return spooled == null ? small : spooled.readAll();
            }
        }

        void discard() {
            if (spooled != null) {
                spooled.close();
            }
        }
    }

    private final LinkMemory memory;
    private int limit = MAX_FIRST_BYTES;
    private int length;
    private int lengthBits;
    private boolean inBody;
    private boolean closed;

    /** The pieces before this one, if the frame is large. */
    private @Nullable SpooledFrame spooled;

    private int spooledBytes;
    private byte[] piece = NOTHING;
    private int filled;

    LinkFrames(LinkMemory memory) {
        this.memory = memory;
    }

    static int lengthOf(byte[]... parts) {
        return Arrays.stream(parts).mapToInt(part -> part.length).sum();
    }

    /** Shares the parts' memory. */
    static ByteBuf encode(byte[]... parts) {
        ByteBuf prefix = Unpooled.buffer(4);
        int length = lengthOf(parts);
        for (; length >= 0x80; length >>>= 7) {
            prefix.writeByte(length | 0x80);
        }
        return Unpooled.wrappedBuffer(prefix.writeByte(length), Unpooled.wrappedBuffer(parts));
    }

    /**
     * Takes all of the bytes, and hands on each frame that they complete.
     *
     * @throws IOException if there is no room for them anywhere
     */
    synchronized void decode(ByteBuf bytes, Consumer<Whole> onFrame) throws IOException {
        while (bytes.isReadable() && !closed) {
            if (inBody) {
                readBody(bytes);
            } else {
                readLength(bytes.readByte());
            }
            if (inBody && spooledBytes + filled == length) {
                onFrame.accept(takeFrame());
            }
        }
    }

    synchronized boolean isInsideFrame() {
        return inBody;
    }

    /** Takes what has come of the frame that is under way, as far as that is in memory, and decodes no more. */
    synchronized byte[] partial() {
        byte[] start = spooled == null ? NOTHING : spooled.takeStart();
        byte[] partial = new ByteWriter(start.length + filled)
                .raw(start)
                .raw(piece, 0, start.length == spooledBytes ? filled : 0)
                .toBytes();
        close();
        return partial;
    }

    synchronized void close() {
        closed = true;
        if (spooled != null) {
            spooled.close();
        }
    }

    private void readLength(byte next) {
        MalformedException.unless(lengthBits < MAX_LENGTH_BITS, "a frame's length never ends");
        length |= (next & 0x7f) << lengthBits;
        lengthBits += 7;
        MalformedException.unless(length <= limit, "a frame is too long");
        inBody = next >= 0;
    }

    private void readBody(ByteBuf bytes) throws IOException {
        if (filled == 0) {
            piece = new byte[Math.min(length - spooledBytes, SMALL_BYTES)];
        }
        int count = Math.min(bytes.readableBytes(), piece.length - filled);
        bytes.readBytes(piece, filled, count);
        filled += count;
        if (filled == piece.length && length > SMALL_BYTES) {
            spooled = spooled == null ? memory.spool(length) : spooled;
            spooled.add(piece);
            spooledBytes += filled;
            piece = NOTHING;
            filled = 0;
        }
    }

    private Whole takeFrame() {
        var complete = new Whole(length, spooled, piece);
        spooled = null;
        spooledBytes = 0;
        piece = NOTHING;
        filled = 0;
        length = 0;
        lengthBits = 0;
        inBody = false;
        limit = MAX_BYTES;
        return complete;
    }
}
