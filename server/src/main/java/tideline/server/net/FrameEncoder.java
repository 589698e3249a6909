package tideline.server.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.function.BooleanSupplier;
import java.util.zip.CRC32C;

/**
 * Makes one link's frames, and without TLS gives them checksums, since TCP's own lets some damage through. On the loop.
 *
 * <p>Earlier releases know nothing of those, but take a length that is a byte longer than it need be. So such a length on
 * the first frame says that its sender can check. Once the peer has said so, an empty frame with such a length says that
 * every later frame ends with the CRC-32C of all the frames so far.
 */
final class FrameEncoder {
    private final boolean isPlain;
    private final BooleanSupplier peerChecks;
    private final CRC32C checksum = new CRC32C();
    private boolean isFirst = true;
    private boolean isChecked;

    FrameEncoder(boolean isPlain, BooleanSupplier peerChecks) {
        this.isPlain = isPlain;
        this.peerChecks = peerChecks;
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
        LinkFrames.writeLength(
                length + (isChecked ? Integer.BYTES : 0), isFirst && length <= LinkFrames.MAX_FIRST_BYTES, head);
        isFirst = false;
        ByteBuf tail = isChecked ? Unpooled.copyInt((int) checksum.getValue()) : Unpooled.EMPTY_BUFFER;
        return Unpooled.wrappedBuffer(head, Unpooled.wrappedBuffer(parts), tail);
    }
}
