package tideline.server.http;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.IOException;
import java.io.OutputStream;

/** An answer. Its body is written after the handler returns, at the pace at which the client reads. */
public record Response(int status, HttpHeaders headers, Body body) {
    public interface Body {
        /** Flushing sends what there is so far, and the head with it. Until then a {@link Problem} can replace it. */
        void writeTo(OutputStream out) throws IOException;
    }

    public static Response of(int status, String contentType, Body body) {
        return new Response(status, new DefaultHttpHeaders().set("Content-Type", contentType), body);
    }

    /** Without that header, nginx holds events back until its buffer is full. */
    public static Response ofEvents(Body body) {
        return of(200, "text/event-stream", body).header("X-Accel-Buffering", "no");
    }

    public Response header(String name, String value) {
        headers.set(name, value);
        return this;
    }
}
