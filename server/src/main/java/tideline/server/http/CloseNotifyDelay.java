package tideline.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Goes before TLS. Version 1.3 lets a client say that it has no more to send, with a {@code close_notify}, and then wait for
 * its answer. But Netty's BoringSSL engine closes both directions when it reads that. The record is encrypted, so this keeps
 * back any last record of its size, until the connection asks for input or more arrives. A record of data that has the same
 * size is only delayed until it is needed. On the channel's thread, except where it says otherwise.
 */
final class CloseNotifyDelay extends ChannelInboundHandlerAdapter {
    private static final int HEADER_BYTES = 5;

    /** An encrypted record's type and version. */
    private static final int HEADER_START = 0x170303;

    /** Two bytes of alert, one of type and sixteen of tag. The JDK adds sixteen of padding. */
    private static final int[] BODY_BYTES = {19, 35};

    private record Held(ChannelHandlerContext context, ByteBuf bytes) {}

    private final BooleanSupplier isInputWanted;
    private final BooleanSupplier isMidRequest;
    private volatile @Nullable Held held;

    CloseNotifyDelay(BooleanSupplier isInputWanted, BooleanSupplier isMidRequest) {
        this.isInputWanted = isInputWanted;
        this.isMidRequest = isMidRequest;
    }

    /** From any thread, once input is wanted. */
    void noteInputWanted() {
        if (held instanceof Held record) {
            record.context().executor().execute(this::passOnIfWanted);
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        passOn();
        ByteBuf bytes = (ByteBuf) message;
        int lastBytes = sizeOfLikelyAlertAtEnd(bytes);
        if (lastBytes == 0) {
            context.fireChannelRead(bytes);
            return;
        }
        ByteBuf before = bytes.readRetainedSlice(bytes.readableBytes() - lastBytes);
        held = new Held(context, bytes);
        context.fireChannelRead(before);
        passOnIfWanted();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent && isMidRequest.getAsBoolean()) {
            passOn();
        }
        context.fireUserEventTriggered(event);
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        if (held instanceof Held record) {
            held = null;
            record.bytes().release();
        }
    }

    private void passOnIfWanted() {
        if (isInputWanted.getAsBoolean()) {
            passOn();
        }
    }

    private void passOn() {
        if (held instanceof Held record) {
            held = null;
            record.context().fireChannelRead(record.bytes());
        }
    }

    /** 0 if there is none. */
    private static int sizeOfLikelyAlertAtEnd(ByteBuf bytes) {
        for (int bodyBytes : BODY_BYTES) {
            int start = bytes.writerIndex() - HEADER_BYTES - bodyBytes;
            if (start >= bytes.readerIndex()
                    && bytes.getUnsignedMedium(start) == HEADER_START
                    && bytes.getUnsignedShort(start + 3) == bodyBytes) {
                return HEADER_BYTES + bodyBytes;
            }
        }
        return 0;
    }
}
