package tideline.server.http;

import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** One request. Its body stays on the wire until the handler asks for it, so a stranger's is never held in memory. */
public final class Request {
    /** So much of every body is outside the budget, so that small writes never wait behind large ones. */
    private static final int FREE_BYTES = 16 * 1024;

    private static final long MAX_SKIPPED_BYTES = 256L << 20;
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final Duration PATIENCE_WHILE_OTHERS_WAIT = Duration.ofSeconds(3);
    private static final Duration RECHECK = Duration.ofMillis(500);

    private enum Progress {
        AWAITING_INVITATION,
        COMING,
        COMPLETE,
        BROKEN
    }

    private final HttpRequest head;
    private final Wire wire;
    private final Turn turn;
    private final BodyBudget.Share share;
    private Progress progress;
    private long waitedNanos;

    Request(HttpRequest head, Wire wire, BodyBudget budget, Turn turn) {
        this.turn = turn;
        this.head = head;
        this.wire = wire;
        this.share = budget.new Share();
        this.progress = HttpUtil.is100ContinueExpected(head) ? Progress.AWAITING_INVITATION : Progress.COMING;
    }

    public String method() {
        return head.method().name();
    }

    public Target target() {
        return Target.parse(head.uri());
    }

    public @Nullable String header(String name) {
        return head.headers().get(name);
    }

    /** For a header that is a list, which may come over several lines. */
    public @Nullable String listHeader(String name) {
        return head.headers().contains(name) ? String.join(",", head.headers().getAll(name)) : null;
    }

    public boolean clientHasGone() {
        return !wire.isOpen();
    }

    /** For long work to call now and then: virtual threads are not pre-empted, and the client may have given up. */
    @SuppressWarnings("ThreadPriorityCheck") // the yield is for fairness, not for correctness
    public void giveWay() throws IOException {
        if (clientHasGone()) {
            throw new IOException("the client has gone");
        }
        Thread.yield();
    }

    /** Waits until there is room for an answer that may hold much memory. It has that room until it is sent. */
    public void awaitTurn() throws IOException {
        turn.take();
        giveWay();
    }

    /** Reads the whole body, waiting for memory if need be. A body over the limit is refused with this advice. */
    public byte[] body(int maxBytes, String advice) throws IOException {
        long declared = HttpUtil.getContentLength(head, 0L);
        if (declared > maxBytes) {
            throw Problem.tooLarge(advice);
        }
        if (progress == Progress.AWAITING_INVITATION) {
            wire.send(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
            progress = Progress.COMING;
        }
        var body = new ByteArrayOutputStream((int) Math.min(declared, FREE_BYTES));
        while (progress == Progress.COMING) {
            byte[] more = next();
            if (body.size() + more.length > maxBytes) {
                throw Problem.tooLarge(advice);
            }
            if (body.size() + more.length > FREE_BYTES && more.length > 0) {
                share.grow(more.length);
            }
            body.writeBytes(more);
        }
        return body.toByteArray();
    }

    /** Whether another request can follow this one on the connection. */
    boolean leavesConnectionUsable() {
        return HttpUtil.isKeepAlive(head) && (progress == Progress.COMING || progress == Progress.COMPLETE);
    }

    /**
     * Discards what the handler did not read. Closing with bytes unread would reset the connection, and a client that
     * is still sending would never see the answer.
     */
    void skipRest() throws IOException {
        long skipped = 0;
        while (progress == Progress.COMING) {
            skipped += next().length;
            if (skipped > MAX_SKIPPED_BYTES) {
                throw new IOException("the client keeps sending a body that was refused");
            }
        }
    }

    private byte[] next() throws IOException {
        progress = Progress.BROKEN;
        return switch (nextPart()) {
            case Wire.Content content -> {
                progress = content.last() ? Progress.COMPLETE : Progress.COMING;
                yield content.bytes();
            }
            case Wire.Malformed _, Wire.Head _ -> throw Problem.badRequest("The body's chunked encoding is broken.");
            case Wire.End _ -> throw new EOFException("the client left in the middle of a body");
        };
    }

    private Wire.Part nextPart() throws IOException {
        while (waitedNanos < (share.isInTheWay() ? PATIENCE_WHILE_OTHERS_WAIT : PATIENCE).toNanos()) {
            long start = System.nanoTime();
            Wire.Part part = wire.take(RECHECK);
            waitedNanos += System.nanoTime() - start;
            if (part != null) {
                return part;
            }
        }
        throw new Problem(408, "The body came too slowly, and nothing was saved. Send it again, or in smaller parts.");
    }

    /** Gives the body's memory back to the budget. */
    public void releaseBody() {
        share.close();
    }
}
