package tideline.server.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.function.BooleanSupplier;
import java.util.zip.CRC32C;

/**
 * Makes one link's frames, and without TLS gives them checksums, since TCP's own lets some damage through. On the loop.
 *
 * <p>Earlier releases know nothing of those, but take a length that is a byte longer than it need be. So such a length on
 * the first frame says that its sender can check. Once the peer has said so, an empty frame with such a length says that
 * every later frame ends with the CRC-32C of all the frames so far.
 *
 * <p>A damaged length could put that off for hours, so a long frame also begins with a check of its length.
 */
final class FrameEncoder {
    static final int LEAST_LONG_BYTES = 128;

    private final boolean isPlain;
    private final BooleanSupplier peerChecks;
    private final CRC32C checksum = new CRC32C();
    private boolean isFirst = true;
    private boolean isChecked;

    FrameEncoder(boolean isPlain, BooleanSupplier peerChecks) {
        this.isPlain = isPlain;
        this.peerChecks = peerChecks;
    }

    static int checkOf(int length) {
        var crc = new CRC32C();
        crc.update(ByteBuffer.allocate(Integer.BYTES).putInt(length).array());
        return (int) crc.getValue() & 0xffff;
    }

    /** Shares the parts' memory. */
    ByteBuf encode(byte[]... parts) {
        if (!isPlain) {
            return LinkFrames.encode(parts);
        }
        for (byte[] part : parts) {
            checksum.update(part);
        }
        ByteBuf head = Unpooled.buffer(8);
        if (!isFirst && !isChecked && peerChecks.getAsBoolean()) {
            isChecked = true;
            LinkFrames.writeLength(0, true, head);
        }
        int length = LinkFrames.lengthOf(parts);
        int checkedLength = length + Integer.BYTES;
        if (!isChecked) {
            LinkFrames.writeLength(length, isFirst && length <= LinkFrames.MAX_FIRST_BYTES, head);
        } else if (checkedLength < LEAST_LONG_BYTES) {
            LinkFrames.writeLength(checkedLength, false, head);
        } else {
            LinkFrames.writeLength(checkedLength + Short.BYTES, false, head);
            head.writeShort(checkOf(checkedLength + Short.BYTES));
        }
        isFirst = false;
        ByteBuf tail = isChecked ? Unpooled.copyInt((int) checksum.getValue()) : Unpooled.EMPTY_BUFFER;
        return Unpooled.wrappedBuffer(head, Unpooled.wrappedBuffer(parts), tail);
    }
}
