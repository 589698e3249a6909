package tideline.server.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;

/**
 * Goes before a caller's TLS, and closes a connection whose handshake has far more records than any needs. Each costs
 * the sockets' thread as much whatever its size, so a greeting that comes a byte at a time would let a stranger take it all.
 */
@SuppressWarnings("FutureReturnValueIgnored") // a failed close ends the channel too
public final class HandshakeRecords extends ChannelInboundHandlerAdapter {
    /** An honest handshake has about six, or a few dozen from a small device that cuts them at 512 bytes. */
    private static final int MOST_RECORDS = 64;

    /** A type, a version, and two bytes of length. */
    private static final int HEADER_BYTES = 5;

    private final SslHandler tls;
    private int records;
    private int headerRead;
    private int length;
    private int bodyLeft;

    private HandshakeRecords(SslHandler tls) {
        this.tls = tls;
    }

    /** Does nothing to a channel without TLS. */
    public static void guard(Channel channel) {
        if (channel.pipeline().context(SslHandler.class) instanceof ChannelHandlerContext tls) {
            channel.pipeline().addBefore(tls.name(), null, new HandshakeRecords((SslHandler) tls.handler()));
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        // A record at a time, since the first requests may come in one read with the handshake's end.
        while (bytes.isReadable() && !tls.handshakeFuture().isDone() && records <= MOST_RECORDS) {
            context.fireChannelRead(bytes.readRetainedSlice(takeRecord(bytes)));
        }
        if (tls.handshakeFuture().isSuccess()) {
            context.fireChannelRead(bytes);
            if (!context.isRemoved()) {
                context.pipeline().remove(this);
            }
            return;
        }
        bytes.release();
        if (records > MOST_RECORDS) {
            context.close();
        }
    }

    /** How many of the bytes belong to the present record. */
    private int takeRecord(ByteBuf bytes) {
        int taken = 0;
        for (; headerRead < HEADER_BYTES && taken < bytes.readableBytes(); taken++) {
            length = (length << Byte.SIZE | bytes.getUnsignedByte(bytes.readerIndex() + taken)) & 0xffff;
            bodyLeft = ++headerRead == HEADER_BYTES ? length : 0;
        }
        int body = Math.min(bodyLeft, bytes.readableBytes() - taken);
        bodyLeft -= body;
        if (headerRead == HEADER_BYTES && bodyLeft == 0) {
            headerRead = 0;
            records++;
        }
        return taken + body;
    }
}
