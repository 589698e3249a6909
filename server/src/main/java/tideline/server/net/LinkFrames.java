package tideline.server.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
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

    /** Of all the frames so far. Null unless the peer has offered checksums: see {@link FrameEncoder}. */
    private volatile @Nullable CRC32C checksum;

    private boolean isChecked;
    private int checksumBytesLeft;
    private int lengthCheck;
    private int lengthCheckBytesLeft;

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
        writeLength(lengthOf(parts), false, prefix);
        return Unpooled.wrappedBuffer(prefix, Unpooled.wrappedBuffer(parts));
    }

    static void writeLength(int length, boolean isPadded, ByteBuf out) {
        int rest = length;
        for (; rest >= 0x80; rest >>>= 7) {
            out.writeByte(rest | 0x80);
        }
        if (isPadded) {
            out.writeByte(rest | 0x80).writeByte(0);
        } else {
            out.writeByte(rest);
        }
    }

    /** From any thread. */
    boolean peerChecks() {
        return checksum != null;
    }

    /**
     * Takes all of the bytes, and hands on each frame that they complete.
     *
     * @throws IOException if there is no room for them anywhere
     */
    synchronized void decode(ByteBuf bytes, Consumer<Whole> onFrame) throws IOException {
        while (bytes.isReadable() && !closed) {
            if (!inBody) {
                readLength(bytes.readByte());
            } else if (lengthCheckBytesLeft > 0) {
                expect(lengthCheck >> (Byte.SIZE * --lengthCheckBytesLeft), bytes.readByte());
            } else if (spooledBytes + filled < length) {
                readBody(bytes);
            } else {
                expect(
                        Objects.requireNonNull(checksum).getValue() >> (Byte.SIZE * --checksumBytesLeft),
                        bytes.readByte());
            }
            if (inBody && spooledBytes + filled == length && checksumBytesLeft == 0) {
                onFrame.accept(takeFrame());
            }
        }
    }

    synchronized boolean isInsideFrame() {
        return inBody;
    }

    /** Takes what has come of the frame that is under way, as far as that is in memory, and decodes no more. */
    synchronized byte[] partial() {
        if (inBody && spooledBytes + filled == length) {
            // It lacks only its checksum, and would pass for a whole one.
            close();
            return NOTHING;
        }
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
        int checksumBytes = isChecked ? Integer.BYTES : 0;
        int checkBytes = isChecked && length >= FrameEncoder.LEAST_LONG_BYTES ? Short.BYTES : 0;
        MalformedException.unless(length - checksumBytes - checkBytes <= limit, "a frame is too long");
        boolean isPadded = next == 0 && lengthBits > 7;
        if (isPadded && limit == MAX_FIRST_BYTES) {
            checksum = new CRC32C();
        } else if (isPadded && length == 0 && checksum != null && !isChecked) {
            isChecked = true;
            lengthBits = 0;
            return;
        }
        if (next >= 0) {
            MalformedException.unless(length >= checksumBytes, "a frame has no room for its checksum");
            lengthCheck = checkBytes == 0 ? 0 : FrameEncoder.checkOf(length);
            lengthCheckBytesLeft = checkBytes;
            length -= checksumBytes + checkBytes;
            checksumBytesLeft = checksumBytes;
            inBody = true;
        }
    }

    private void expect(long expected, byte next) {
        if (next != (byte) expected) {
            close();
            throw new MalformedException("a frame was damaged on its way");
        }
    }

    private void readBody(ByteBuf bytes) throws IOException {
        if (filled == 0) {
            piece = new byte[Math.min(length - spooledBytes, SMALL_BYTES)];
        }
        int count = Math.min(bytes.readableBytes(), piece.length - filled);
        bytes.readBytes(piece, filled, count);
        if (checksum instanceof CRC32C running) {
            running.update(piece, filled, count);
        }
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
