package tideline.server.net;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.DuplexChannel;
import io.netty.util.ReferenceCountUtil;
import java.util.concurrent.TimeUnit;

/**
 * Lets a refused peer read why. Closing a socket while the peer is still sending resets the connection, and the reset
 * can overtake the TLS alert. So this, at the head of a pipeline, closes only the sending half, and discards what comes
 * until the peer closes too.
 */
@SuppressWarnings("FutureReturnValueIgnored") // a failed close needs no more doing
final class LingeringClose extends ChannelDuplexHandler {
    private static final int LINGER_SECONDS = 2;

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        // As a task, because the TLS handler reports a failure before it has written the alert.
        context.executor().execute(((DuplexChannel) context.channel())::shutdownOutput);
        context.executor().schedule(() -> context.close(), LINGER_SECONDS, TimeUnit.SECONDS);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        ReferenceCountUtil.release(bytes);
    }

    @Override
    public void close(ChannelHandlerContext context, ChannelPromise promise) {
        context.channel().closeFuture().addListener(_ -> promise.trySuccess());
    }
}
