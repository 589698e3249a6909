package tideline.server.http;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.IOException;
import java.io.OutputStream;

/** An answer. Its body is written after the handler returns, at the pace at which the client reads. */
public record Response(int status, HttpHeaders headers, Body body) {
    /** Without this header, nginx holds an endless answer back until its buffer is full. */
    private static final String BUFFERING = "X-Accel-Buffering";

    public interface Body {
        /** Flushing sends what there is so far, and the head with it. Until then a {@link Problem} can replace it. */
        void writeTo(OutputStream out) throws IOException;
    }

    public static Response of(int status, String contentType, Body body) {
        return new Response(status, new DefaultHttpHeaders().set("Content-Type", contentType), body);
    }

    public static Response ofEvents(Body body) {
        return endless("text/event-stream", body);
    }

    /** An answer that goes on for as long as its client listens. */
    public static Response endless(String contentType, Body body) {
        return of(200, contentType, body).header(BUFFERING, "no");
    }

    public boolean isEndless() {
        return headers.contains(BUFFERING);
    }

    public Response header(String name, String value) {
        headers.set(name, value);
        return this;
    }
}
