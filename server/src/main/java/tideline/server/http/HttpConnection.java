package tideline.server.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tideline.base.budget.Limit;
import tideline.base.budget.LimitExceededException;

/** The requests of one connection, answered in order on one virtual thread. */
@SuppressWarnings("FutureReturnValueIgnored") // a failed write or close ends the channel, which is noticed
final class HttpConnection implements Runnable {
    static final long BUSY = Long.MAX_VALUE;

    private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);
    private static final Duration HEAD_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(15);
    private static final Duration LINGER = Duration.ofSeconds(10);

    private final Channel channel;
    private final BlockingChannel wire;
    private final HeldPermits permits;
    private final HandlerGate gate;
    private final Runnable abort = this::abort;

    private volatile long idleSinceNanos = System.nanoTime();
    private volatile long dispensableSinceNanos = idleSinceNanos;
    private volatile boolean hasEnded;

    HttpConnection(Channel channel, Handler handler, BodyBudget budget, HeldPermits permits) {
        this(channel, new HandlerGate(handler, budget), permits);
    }

    HttpConnection(Channel channel, HandlerGate gate, HeldPermits permits) {
        this.permits = permits;
        this.channel = channel;
        this.wire = new BlockingChannel(channel, permits);
        this.gate = gate;
    }

    /** When it last finished an answer, or {@link #BUSY}. */
    long idleSinceNanos() {
        return idleSinceNanos;
    }

    /** As {@link #idleSinceNanos}, but an answer that takes no token does not count, since a stranger can leave it unread. */
    long dispensableSinceNanos() {
        // On a busy machine its thread may take seconds to come to a request that has arrived.
        return !hasEnded && idleSinceNanos != BUSY && wire.hasRequestWaiting() ? BUSY : dispensableSinceNanos;
    }

    @Override
    public void run() {
        try {
            boolean more = true;
            while (more) {
                more = serveNext();
            }
            wire.awaitSent();
        } catch (IOException | Problem e) {
            LOG.debug("dropped {}: {}", channel.remoteAddress(), e.toString());
        } finally {
            hasEnded = true;
            permits.releaseAll();
            dispensableSinceNanos = Math.min(dispensableSinceNanos, System.nanoTime());
            hangUp();
        }
    }

    /** Closes once what was written has gone out, or the client has had long enough to read it. */
    void hangUp() {
        channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> wire.close());
        if (channel.isOpen()) {
            var timer = channel.eventLoop().schedule(this::abort, LINGER.toMillis(), TimeUnit.MILLISECONDS);
            channel.closeFuture().addListener(_ -> timer.cancel(false));
        }
    }

    void abort() {
        wire.abort();
    }

    private boolean serveNext() throws IOException {
        BlockingChannel.Part part = awaitHead();
        if (!(part instanceof BlockingChannel.Head || part instanceof BlockingChannel.Malformed)) {
            return false;
        }
        idleSinceNanos = BUSY;
        HandlerGate.Serving serving = gate.enter(abort);
        try {
            if (part instanceof BlockingChannel.Head(var head)) {
                return serve(head, serving, Duration.ZERO);
            }
            Response response = serving.handler()
                    .explain(unreadable(((BlockingChannel.Malformed) part).cause()))
                    .header("Connection", "close");
            write(response, new ResponseStream(wire, response, false));
            return false;
        } finally {
            gate.leave(abort);
        }
    }

    private BlockingChannel.@Nullable Part awaitHead() throws IOException {
        boolean lastChance = false;
        while (System.nanoTime() - idleSinceNanos < IDLE_TIMEOUT.toNanos()) {
            BlockingChannel.Part part = wire.take(HEAD_TIMEOUT);
            if (part != null || lastChance) {
                return part;
            }
            lastChance = wire.isMidRequest();
        }
        return null;
    }

    private boolean serve(HttpRequest head, HandlerGate.Serving serving, Duration waited) throws IOException {
        Handler handler = serving.handler();
        dispensableSinceNanos = BUSY;
        var request = new Request(head, wire, serving.budget(), permits, waited);
        Response response;
        try {
            request.checkHead();
            response = handler.handle(request);
        } catch (RuntimeException | Error e) {
            response = explain(handler, head, e);
        } finally {
            request.releaseBody();
        }
        if (request.isForNextHandler() && gate.isHolding()) {
            permits.releaseAll();
            gate.leave(abort);
            return serve(head, gate.enter(abort), request.waitedEarlier());
        }
        if (request.isPublic() || response.status() >= 400) {
            dispensableSinceNanos = System.nanoTime();
        }
        boolean isWebSocket = WebSocketBridge.suits(head, response);
        if (isWebSocket) {
            // Now, and not with the first event: a browser makes its handshakes with a host one at a time.
            WebSocketBridge.install(channel, head);
        }
        // A client that always has another request ready is never idle, and would keep newcomers out for ever.
        boolean usable = !isWebSocket && request.leavesConnectionUsable() && !permits.isConnectionWanted();
        boolean keepOpen = answer(handler, head, response, usable);
        permits.releaseAll();
        idleSinceNanos = System.nanoTime();
        dispensableSinceNanos = idleSinceNanos;
        request.skipRest();
        return keepOpen;
    }

    private boolean answer(Handler handler, HttpRequest head, Response response, boolean usable) throws IOException {
        boolean modern = !head.protocolVersion().equals(HttpVersion.HTTP_1_0);
        if (!usable || !modern) {
            response.header("Connection", usable ? "keep-alive" : "close");
        }
        handler.addHeaders(head.headers(), response);
        var out = new ResponseStream(wire, response, modern);
        try {
            if (head.method().equals(HttpMethod.HEAD) || response.status() == ReadConditions.NOT_MODIFIED) {
                out.finishWithoutBody();
            } else {
                write(response, out);
            }
        } catch (RuntimeException | Error e) {
            Response explanation = explain(handler, head, e);
            return !out.hasStarted() && answer(handler, head, explanation, usable);
        }
        return !response.headers().contains(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE, true);
    }

    private static void write(Response response, ResponseStream out) throws IOException {
        response.body().writeTo(out);
        out.finish();
    }

    private static Response explain(Handler handler, HttpRequest head, Throwable failure) {
        if (failure instanceof Problem problem) {
            return handler.explain(problem);
        }
        if (failure instanceof LimitExceededException exceeded) {
            return handler.explain(Problem.over(exceeded.limit()));
        }
        LOG.error("failed to answer {} {}", head.method(), Problem.quote(head.uri()), failure);
        return handler.explain(
                new Problem(
                        500,
                        "The replica failed, and its log says why. A write may have been saved, so repeat it only on this replica, with the same Idempotency-Key. A read can go to another replica."));
    }

    private static Problem unreadable(Throwable cause) {
        return switch (cause) {
            case TooLongHttpLineException _ -> Problem.over(Limit.REQUEST_LINE_BYTES);
            case TooLongHttpHeaderException _ -> Problem.over(Limit.HEADER_BYTES);
            case LimitExceededException exceeded -> Problem.over(exceeded.limit());
            default -> Problem.badRequest("This is not a well-formed HTTP/1.1 request.");
        };
    }
}
