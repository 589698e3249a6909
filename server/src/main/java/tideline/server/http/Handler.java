package tideline.server.http;

import io.netty.handler.codec.http.HttpHeaders;
import java.io.IOException;

/** What the HTTP layer serves. Each connection calls it on a virtual thread of its own, so it may block. */
public interface Handler {
    /**
     * @throws Problem if the request cannot be served
     * @throws IOException if the client has gone
     */
    Response handle(Request request) throws IOException;

    /** The answer to a problem, whether the handler raised it or the request never got that far. */
    Response explain(Problem problem);

    /** Adds what follows from a request's headers to any answer to it, explanations included. */
    default void addHeaders(HttpHeaders asked, Response response) {}
}
