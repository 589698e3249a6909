package tideline.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Date;

/** Sends one response: a short one whole and with its length, a long or flushed one in chunks unless it states its length. */
final class ResponseStream extends OutputStream {
    private static final int CHUNK_BYTES = ByteSpool.PIECE_BYTES;

    private final BlockingChannel wire;
    private final Response response;
    private final boolean chunked;
    private ByteBuf pending = Unpooled.buffer();
    private boolean started;

    /** @param chunked false for an HTTP/1.0 client, to which the end of the connection marks the end of a long body */
    ResponseStream(BlockingChannel wire, Response response, boolean chunked) {
        this.wire = wire;
        this.response = response;
        this.chunked = chunked;
    }

    boolean hasStarted() {
        return started;
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        for (int at = offset; at < offset + length; ) {
            int taken = Math.min(offset + length - at, CHUNK_BYTES - pending.readableBytes());
            pending.writeBytes(bytes, at, taken);
            at += taken;
            if (pending.readableBytes() == CHUNK_BYTES) {
                flush();
            }
        }
    }

    @Override
    public void flush() throws IOException {
        if (!started) {
            started = true;
            if (!chunked) {
                response.headers().set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
                wire.resetUnlessFinished();
            } else if (!response.headers().contains(HttpHeaderNames.CONTENT_LENGTH)) {
                response.headers().set("Transfer-Encoding", HttpHeaderValues.CHUNKED);
            }
            wire.sendWithNext(new DefaultHttpResponse(HttpVersion.HTTP_1_1, status(), datedHeaders()));
        }
        ByteBuf chunk = pending;
        pending = Unpooled.buffer();
        wire.send(new DefaultHttpContent(chunk));
    }

    /** Ends the response. One that failed half-way is never finished, so that the client can tell. */
    void finish() throws IOException {
        if (started) {
            wire.send(new DefaultLastHttpContent(pending));
            // Or the connection would count as idle, and could be closed with the end still in its queue.
            wire.awaitSent();
        } else {
            response.headers().setInt("Content-Length", pending.readableBytes());
            sendWhole();
        }
    }

    /** For a HEAD or a 304. A length here would have to be that of the body which was never made, so there is none. */
    void finishWithoutBody() throws IOException {
        sendWhole();
    }

    private void sendWhole() throws IOException {
        wire.send(new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1, status(), pending, datedHeaders(), EmptyHttpHeaders.INSTANCE));
    }

    @SuppressWarnings("JavaUtilDate") // Netty's formatter takes nothing else.
    private HttpHeaders datedHeaders() {
        return response.headers().set("Date", DateFormatter.format(new Date()));
    }

    private HttpResponseStatus status() {
        return HttpResponseStatus.valueOf(response.status());
    }
}
