package tideline.server.http;

import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One request. Its body stays on the wire until the handler asks for it, so a stranger's is never held in memory. */
public final class Request {
    private static final long MAX_SKIPPED_BYTES = 256L << 20;
    private static final Patience USUAL = new Patience(Duration.ofMinutes(2), 1024);
    private static final Patience WHILE_OTHERS_WAIT = new Patience(Duration.ofSeconds(3), 16 * 1024);
    private static final Duration RECHECK = Duration.ofMillis(500);

    /** A sender is given up once it has fallen so far behind this rate. A steady one never is, however long it takes. */
    private record Patience(Duration lag, long bytesPerSecond) {}

    private enum Progress {
        AWAITING_INVITATION,
        COMING,
        COMPLETE,
        BROKEN
    }

    private final HttpRequest head;
    private final BlockingChannel wire;
    private final HeldPermits permits;
    private final BodyBudget budget;
    private int heldBodyBytes;
    private Progress progress;
    private long lagNanos;
    private boolean isPublic;
    private Duration waitedEarlier;
    private boolean isForNextHandler;

    Request(HttpRequest head, BlockingChannel wire, BodyBudget budget, HeldPermits permits, Duration waitedEarlier) {
        this.waitedEarlier = waitedEarlier;
        this.head = head;
        this.wire = wire;
        this.budget = budget;
        this.permits = permits;
        this.progress = HttpUtil.is100ContinueExpected(head) ? Progress.AWAITING_INVITATION : Progress.COMING;
    }

    /** Should the replica be starting again within its process, a GET then goes to the next handler, unanswered. */
    public void passToNextHandler(Duration waited) {
        waitedEarlier = waitedEarlier.plus(waited);
        isForNextHandler = method().equals("GET");
    }

    /** For how long earlier handlers have kept it. */
    public Duration waitedEarlier() {
        return waitedEarlier;
    }

    boolean isForNextHandler() {
        return isForNextHandler;
    }

    public String method() {
        return head.method().name();
    }

    public RequestTarget target() {
        return RequestTarget.parse(head.uri());
    }

    public @Nullable String header(String name) {
        return head.headers().get(name);
    }

    /** For a header that is a list, which may come over several lines. */
    public @Nullable String listHeader(String name) {
        return head.headers().contains(name) ? String.join(",", head.headers().getAll(name)) : null;
    }

    /**
     * Whether only its length can show this client that a long answer was cut short. HTTP/1.0 has no chunks, and under
     * TLS nginx takes even a reset for a proper end.
     */
    public boolean needsLength() {
        return head.protocolVersion().equals(HttpVersion.HTTP_1_0) && wire.isEncrypted();
    }

    /** Whether the client holds its body back until it is asked for it. */
    public boolean awaitsInvitation() {
        return progress == Progress.AWAITING_INVITATION;
    }

    public boolean clientHasGone() {
        return !wire.isOpen();
    }

    /** For long work to call now and then, since the client may have given up. */
    public void requireClient() throws IOException {
        if (clientHasGone()) {
            throw new IOException("the client has gone");
        }
    }

    /** Waits for a permit, and keeps it until it is released or the answer is sent. */
    public void acquire(Semaphore pool) throws IOException {
        acquire(pool, 1);
    }

    public void acquire(Semaphore pool, int count) throws IOException {
        permits.acquire(pool, count);
        requireClient();
    }

    /** Takes a place until the answer is sent, or refuses the request if there is none. */
    public void join(Quota quota) {
        if (!permits.tryAcquire(quota.places())) {
            throw Problem.over(quota.limit());
        }
    }

    /** Whether the replica has all the connections that it can take, and more are waiting. */
    public boolean isConnectionWanted() {
        return permits.isConnectionWanted();
    }

    /** Says that anybody may ask for this, so its answer gives way when connections run out. */
    public void markPublic() {
        isPublic = true;
    }

    boolean isPublic() {
        return isPublic;
    }

    /** Gives back the permit from this pool, if it holds one. */
    public void release(Semaphore pool) {
        permits.release(pool);
    }

    boolean canSendAtOnce() {
        return wire.isWritable();
    }

    /** Reads the whole body, waiting for memory if need be. A body over the limit is refused with this advice. */
    public byte[] body(int maxBytes, String advice) throws IOException {
        long declared = declaredBytes(maxBytes, advice);
        invite();
        try (var spool = new ByteSpool(budget.arriving())) {
            byte[] unspooled = {};
            int size = 0;
            while (progress == Progress.COMING && unspooled.length == 0) {
                byte[] piece = next(maxBytes - size, advice);
                size += piece.length;
                unspooled = spool.offer(piece) ? unspooled : piece;
            }

            // If the spool had no room, the rest comes straight to the heap, which must be charged for the worst.
            int mostBytes = progress == Progress.COMPLETE ? size : declared > 0 ? (int) declared : maxBytes;
            if (mostBytes > ByteSpool.FREE_BYTES) {
                permits.acquire(budget.heap(), Math.min(mostBytes, budget.heapLimitBytes()));
            }
            heldBodyBytes = mostBytes;
            ByteBuffer body = ByteBuffer.allocate(mostBytes);
            while (spool.poll() instanceof byte[] piece) {
                body.put(piece);
            }
            body.put(unspooled);
            while (progress == Progress.COMING) {
                body.put(next(body.remaining(), advice));
            }
            return body.hasRemaining() ? Arrays.copyOf(body.array(), body.position()) : body.array();
        }
    }

    /** What {@link #body} took of the heap. */
    public int heldBodyBytes() {
        return heldBodyBytes;
    }

    /** The body's length, or 0 if it comes in chunks. A body over the limit is refused with this advice. */
    public long declaredBytes(long maxBytes, String advice) {
        HeadChecks.requireWholePlainBody(head);
        long declared = HttpUtil.getContentLength(head, 0L);
        if (declared > maxBytes) {
            throw Problem.tooLarge(advice);
        }
        return declared;
    }

    /** For a body that is not held in memory, of which so many bytes may remain. Null after the last piece. */
    public byte @Nullable [] nextPiece(long maxBytes, String advice) throws IOException {
        invite();
        return progress == Progress.COMING ? next(maxBytes, advice) : null;
    }

    /** Gives the body's memory back to the budget. */
    public void releaseBody() {
        permits.release(budget.heap());
    }

    /** Before the handler sees it. */
    void checkHead() {
        Progress before = progress;
        progress = Progress.BROKEN;
        HeadChecks.requireUnambiguous(head);
        progress = before;
        HeadChecks.reduceToPath(head);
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

    private void invite() throws IOException {
        if (progress == Progress.AWAITING_INVITATION) {
            wire.send(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
            progress = Progress.COMING;
        }
    }

    private byte[] next(long maxBytes, String advice) throws IOException {
        byte[] piece = next();
        if (piece.length > maxBytes) {
            throw Problem.tooLarge(advice);
        }
        return piece;
    }

    private byte[] next() throws IOException {
        progress = Progress.BROKEN;
        return switch (nextPart()) {
            case BlockingChannel.Content content -> {
                progress = content.last() ? Progress.COMPLETE : Progress.COMING;
                long earnedNanos = TimeUnit.SECONDS.toNanos(content.bytes().length)
                        / patience().bytesPerSecond();
                lagNanos = Math.max(0, lagNanos - earnedNanos);
                yield content.bytes();
            }
            case BlockingChannel.Malformed _, BlockingChannel.Head _ ->
                throw Problem.badRequest("The body's chunked encoding is broken.");
            case BlockingChannel.End _ -> throw new EOFException("the client left in the middle of a body");
        };
    }

    private BlockingChannel.Part nextPart() throws IOException {
        while (lagNanos < patience().lag().toNanos()) {
            long start = System.nanoTime();
            BlockingChannel.Part part = wire.take(RECHECK);
            lagNanos += System.nanoTime() - start;
            if (part != null) {
                return part;
            }
        }
        throw new Problem(408, "The body came too slowly, and nothing was saved. Send it again, or in smaller parts.");
    }

    private Patience patience() {
        return permits.areWanted() ? WHILE_OTHERS_WAIT : USUAL;
    }
}
