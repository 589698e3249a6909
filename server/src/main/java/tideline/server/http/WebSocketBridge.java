package tideline.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketServerHandshaker13;
import io.netty.util.ReferenceCountUtil;
import java.util.concurrent.TimeUnit;
import tideline.base.budget.Limit;

/**
 * Carries one answer over a WebSocket, which a browser does not count among its six connections to a host.
 *
 * <p>An event stream's bytes go in binary messages, cut anywhere. A refusal goes as one text message, because a page
 * cannot see why a handshake failed. Everything above this still writes an HTTP response, so limits, tokens and the
 * handling of slow readers are the same either way.
 */
@SuppressWarnings("FutureReturnValueIgnored") // a failed write or close ends the channel, which is noticed
final class WebSocketBridge extends ChannelDuplexHandler {
    /** The most that a control frame can hold. The client has nothing else to say. */
    private static final int MAX_FRAME_BYTES = 125;

    private long countedSecond;
    private int pings;
    private boolean isClosing;
    private boolean isFinished;

    /** A 403 that is not about the token stays a failed handshake, so that a page from another site can read nothing at all. */
    static boolean suits(HttpRequest request, Response response) {
        HttpHeaders asked = request.headers();
        return asked.contains(HttpHeaderNames.UPGRADE, HttpHeaderValues.WEBSOCKET, true)
                && asked.containsValue(HttpHeaderNames.CONNECTION, HttpHeaderValues.UPGRADE, true)
                && asked.contains(HttpHeaderNames.SEC_WEBSOCKET_VERSION, "13", false)
                && asked.contains(HttpHeaderNames.SEC_WEBSOCKET_KEY)
                && request.method().equals(HttpMethod.GET)
                && (response.headers().contains(HttpHeaderNames.CONTENT_TYPE, "text/event-stream", false)
                        || response.headers().contains(HttpHeaderNames.WWW_AUTHENTICATE)
                        || (response.status() >= 400 && response.status() != 403));
    }

    /** Completes the handshake, or closes the channel. Not to be called on the channel's thread. */
    static void install(Channel channel, HttpRequest request) {
        var whole = new DefaultFullHttpRequest(request.protocolVersion(), request.method(), request.uri());
        whole.headers().set(request.headers());
        Runnable upgrade = () -> {
            // The handshake removes the encoder, so the bridge takes its place first. It lets the 101 pass.
            String encoder =
                    channel.pipeline().context(HttpResponseEncoder.class).name();
            channel.pipeline().addAfter(encoder, null, new WebSocketBridge());
            new WebSocketServerHandshaker13(request.uri(), null, false, MAX_FRAME_BYTES).handshake(channel, whole);
        };
        if (!channel.eventLoop().submit(upgrade).awaitUninterruptibly().isSuccess()) {
            channel.close();
        }
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        switch (message) {
            case FullHttpResponse handshake when handshake.status().code() == 101 -> context.write(handshake, promise);
            case FullHttpResponse refusal
            when refusal.status().code() >= 400 ->
                writeLast(context, new TextWebSocketFrame(refusal.content()), promise);
            case LastHttpContent last -> writeLast(context, new BinaryWebSocketFrame(last.content()), promise);
            case HttpContent piece -> context.write(new BinaryWebSocketFrame(piece.content()), promise);
            case HttpResponse _ -> promise.setSuccess();
            default -> context.write(message, promise);
        }
    }

    /** A stream that is cut off, as when its user is removed, must say so: the JDK's client can overlook a bare hang-up. */
    @Override
    public void close(ChannelHandlerContext context, ChannelPromise promise) {
        if (isFinished || isClosing) {
            context.close(promise);
            return;
        }
        isFinished = true;
        // This is usually called from within a flush, where Netty ignores another.
        context.executor().execute(() -> {
            context.writeAndFlush(new CloseWebSocketFrame(WebSocketCloseStatus.ENDPOINT_UNAVAILABLE));
            context.close(promise);
        });
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        switch (message) {
            case Object _ when isClosing -> {}
            case CloseWebSocketFrame _ -> close(context, WebSocketCloseStatus.NORMAL_CLOSURE);
            case PingWebSocketFrame ping
            when admitsPing() ->
                context.writeAndFlush(new PongWebSocketFrame(ping.content().retain()));
            case PongWebSocketFrame _ when admitsPing() -> {}
            default -> close(context, WebSocketCloseStatus.POLICY_VIOLATION);
        }
        ReferenceCountUtil.release(message);
    }

    /** A ping takes six bytes to send, and is answered on a thread that other connections need. */
    private boolean admitsPing() {
        long second = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime());
        pings = second == countedSecond ? pings + 1 : 1;
        countedSecond = second;
        return pings <= Limit.WEBSOCKET_PINGS.max();
    }

    private void writeLast(ChannelHandlerContext context, WebSocketFrame last, ChannelPromise promise) {
        isFinished = true;
        context.write(last);
        context.write(new CloseWebSocketFrame(WebSocketCloseStatus.NORMAL_CLOSURE), promise);
    }

    /** Only once: under TLS a close takes seconds if the client does not read, and each further one throws. */
    private void close(ChannelHandlerContext context, WebSocketCloseStatus status) {
        isClosing = true;
        context.channel().config().setAutoRead(false);
        if (context.channel().isActive()) {
            context.writeAndFlush(new CloseWebSocketFrame(status));
            context.close();
        }
    }
}
