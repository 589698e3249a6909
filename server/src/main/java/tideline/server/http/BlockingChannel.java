package tideline.server.http;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.nio.AbstractNioChannel;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A blocking view of one HTTP channel. Netty's thread fills a short queue and stops reading when it is full; the
 * connection's virtual thread takes from it, and waits when the client is slow to read.
 */
@SuppressWarnings("FutureReturnValueIgnored") // a failed write or close ends the channel, which is noticed
final class BlockingChannel extends ChannelInboundHandlerAdapter {
    sealed interface Part {}

    record Head(HttpRequest request) implements Part {}

    record Content(byte[] bytes, boolean last) implements Part {}

    record Malformed(Throwable cause) implements Part {}

    record End() implements Part {}

    private static final int MAX_QUEUED_PARTS = 2;
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final Duration PATIENCE_WHILE_OTHERS_WAIT = Duration.ofSeconds(3);
    private static final Duration HALF_OPEN = Duration.ofSeconds(2);
    private static final Duration PIPELINE_PATIENCE = Duration.ofSeconds(2);
    private static final long NOT_SERVING = Long.MIN_VALUE;
    private static final long ALARM_MILLIS = 500;
    private static final Optional<Part> END = Optional.of(new End());

    private final Channel channel;
    private final HeldPermits permits;
    private final RequestDecoder decoder;
    private final CloseNotifyDelay closeNotify;
    private final BlockingQueue<Optional<Part>> parts = new LinkedBlockingQueue<>();

    /** At most two messages are unsent. Netty's own writability will not do, as it flickers while one is handed over. */
    private ChannelFuture sentBefore;

    private ChannelFuture sent;
    /** Only the channel's thread uses it. */
    private long partsDecoded;

    private long partsTaken;
    private volatile long partsAskedFor = 1;
    private volatile long deadlineNanos;
    private volatile long servingSinceNanos = NOT_SERVING;
    private volatile boolean isUnfinished;
    private volatile boolean inputEnded;
    private volatile long inputEndedAtNanos;

    BlockingChannel(Channel channel, HeldPermits permits) {
        this.channel = channel;
        this.permits = permits;
        this.decoder = new RequestDecoder(channel, () -> parts.size() < MAX_QUEUED_PARTS);
        this.sent = channel.newSucceededFuture();
        this.sentBefore = sent;
        channel.config().setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(512, 2048, ByteSpool.PIECE_BYTES));
        channel.pipeline().addLast(decoder, new HttpResponseEncoder(), this);
        // A WebSocket has no decoder, and takes every frame as it comes.
        closeNotify = new CloseNotifyDelay(
                () -> partsAskedFor > partsDecoded || channel.pipeline().context(decoder) == null,
                () -> decoder.isMidRequest() && !decoder.isPaused());
        if (channel.pipeline().context(SslHandler.class) instanceof ChannelHandlerContext tls) {
            channel.pipeline().addBefore(tls.name(), null, closeNotify);
        }
        var alarm = channel.eventLoop()
                .scheduleWithFixedDelay(this::wakeIfOverdue, ALARM_MILLIS, ALARM_MILLIS, TimeUnit.MILLISECONDS);
        channel.closeFuture().addListener(_ -> alarm.cancel(false));
    }

    /** The next part, or null if none came in time. Time is kept only to within {@link #ALARM_MILLIS}. */
    @Nullable
    Part take(Duration timeout) throws InterruptedIOException {
        deadlineNanos = System.nanoTime() + timeout.toNanos();
        partsAskedFor = partsTaken + 1;
        closeNotify.noteInputWanted();
        try {
            Optional<Part> part = parts.take();
            while (part.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
                part = parts.take();
            }
            if (part.equals(END)) {
                parts.add(END);
            } else if (parts.isEmpty()) {
                decoder.resumeIfPaused();
            }
            partsTaken += part.isPresent() ? 1 : 0;
            if (part.orElse(null) instanceof Head) {
                servingSinceNanos = System.nanoTime();
            }
            return part.orElse(null);
        } catch (InterruptedException _) {
            throw new InterruptedIOException();
        }
    }

    // One coarse alarm for the connection, because a timer for each wait wakes another thread twice a request.
    private void wakeIfOverdue() {
        if (parts.isEmpty() && System.nanoTime() - deadlineNanos >= 0) {
            parts.add(Optional.empty());
        }
        dropPipelineIfHeldUp();
    }

    /**
     * Only reading shows that a client has gone, and reading pauses for requests that are pipelined behind a long one.
     * So those are dropped, and the connection will close without answering them, which HTTP tells clients to expect.
     */
    private void dropPipelineIfHeldUp() {
        long sinceNanos = servingSinceNanos;
        if (sinceNanos != NOT_SERVING
                && System.nanoTime() - sinceNanos > PIPELINE_PATIENCE.toNanos()
                && decoder.isPaused()
                && parts.stream().flatMap(Optional::stream).anyMatch(BlockingChannel::endsOrBeginsRequest)) {
            decoder.discardRest();
            parts.add(END);
        }
    }

    private static boolean endsOrBeginsRequest(Part part) {
        return part instanceof Head || (part instanceof Content content && content.last());
    }

    boolean hasRequestWaiting() {
        return parts.stream().flatMap(Optional::stream).findFirst().orElse(null) instanceof Head;
    }

    /** Whether some of a request has come, but not all. */
    boolean isMidRequest() {
        return decoder.isMidRequest();
    }

    /** A client that has closed looks like one that has only finished sending, so both get a moment more. */
    boolean isOpen() {
        return channel.isActive() && !(inputEnded && System.nanoTime() - inputEndedAtNanos > HALF_OPEN.toNanos());
    }

    boolean isEncrypted() {
        return channel.pipeline().get(SslHandler.class) != null;
    }

    /** Whether the next {@link #send} will return without waiting. */
    boolean isWritable() {
        return sentBefore.isDone();
    }

    /** It goes out with the next message that is sent, and that one's failure tells of its own. */
    void sendWithNext(HttpResponse head) {
        channel.write(head);
    }

    void send(Object message) throws IOException {
        awaitWritten(sentBefore);
        if (message instanceof LastHttpContent) {
            servingSinceNanos = NOT_SERVING;
        }
        sentBefore = sent;
        sent = channel.writeAndFlush(message);
        if (message instanceof LastHttpContent && isUnfinished) {
            sent.addListener(written -> setUnfinished(!written.isSuccess()));
        }
    }

    /** Waits until the kernel has all that was sent. Closing then loses nothing, however slowly the client reads. */
    void awaitSent() throws IOException {
        awaitWritten(sentBefore);
        awaitWritten(sent);
    }

    private void awaitWritten(ChannelFuture written) throws IOException {
        long start = System.nanoTime();
        while (!written.awaitUninterruptibly(ALARM_MILLIS)) {
            boolean othersWait = permits.areWanted();
            if (System.nanoTime() - start > (othersWait ? PATIENCE_WHILE_OTHERS_WAIT : PATIENCE).toNanos()) {
                throw new IOException("the client has stopped reading");
            }
            // Linux calls a socket writable only once a third of its buffer is free, which a steady reader may take
            // minutes to achieve. A write succeeds as soon as any of it is free.
            if (!othersWait && channel.unsafe() instanceof AbstractNioChannel.NioUnsafe socket) {
                channel.eventLoop().execute(socket::forceFlush);
            }
        }
        if (written.cause() != null) {
            throw new IOException("the client has gone", written.cause());
        }
    }

    /**
     * For an answer whose end is marked only by the end of the connection. Until its last byte is written, any close is
     * a reset, even if the process is killed. Otherwise a part of it would pass for the whole.
     */
    void resetUnlessFinished() {
        setUnfinished(true);
    }

    /** Closes without a last word from TLS, which would wait for the client, and would vouch for an unfinished answer. */
    void abort() {
        if (channel.pipeline().firstContext() instanceof ChannelHandlerContext first) {
            first.close();
        }
    }

    /** Closes in order, unless that would end an answer that is not whole. */
    void close() {
        if (isUnfinished) {
            abort();
        } else {
            channel.close();
        }
    }

    private void setUnfinished(boolean unfinished) {
        isUnfinished = unfinished;
        try {
            channel.config().setOption(ChannelOption.SO_LINGER, unfinished ? 0 : -1);
        } catch (ChannelException _) {
            // It is closed already.
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        partsDecoded++;
        if (((HttpObject) message).decoderResult().isFailure()) {
            parts.add(Optional.of(
                    new Malformed(((HttpObject) message).decoderResult().cause())));
        } else if (message instanceof HttpRequest request) {
            parts.add(Optional.of(new Head(request)));
        } else if (message instanceof HttpContent content) {
            parts.add(Optional.of(
                    new Content(ByteBufUtil.getBytes(content.content()), content instanceof LastHttpContent)));
        }
        ReferenceCountUtil.release(message);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            inputEndedAtNanos = System.nanoTime();
            inputEnded = true;
            parts.add(END);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        parts.add(END);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        close();
    }
}
