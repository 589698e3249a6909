package tideline.client;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.SocketTimeoutException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.hc.core5.http.HttpConnection;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.io.entity.HttpEntityWrapper;
import org.apache.hc.core5.io.CloseMode;

/**
 * A request's body, which drops its connection once the replica has taken none of it for the connection's time-out. A
 * socket applies that only to reads, so a body that outgrows the buffers would wait for a frozen replica for ever.
 */
final class TimedBody extends HttpEntityWrapper {
    private static final int PIECE_BYTES = 32 << 10;

    private final HttpConnection connection;

    TimedBody(HttpEntity body, HttpConnection connection) {
        super(body);
        this.connection = connection;
    }

    @Override
    public void writeTo(OutputStream socket) throws IOException {
        long timeoutMillis = connection.getSocketTimeout().toMilliseconds();
        super.writeTo(new FilterOutputStream(socket) {
            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
                for (int sent = 0; sent < length; sent += PIECE_BYTES) {
                    var written = new CompletableFuture<Boolean>();
                    var unused = written.orTimeout(timeoutMillis, TimeUnit.MILLISECONDS)
                            .exceptionally(late -> drop());
                    try {
                        out.write(bytes, offset + sent, Math.min(PIECE_BYTES, length - sent));
                        out.flush();
                    } catch (IOException e) {
                        throw written.isDone() ? new SocketTimeoutException("it has stopped taking the request") : e;
                    } finally {
                        written.complete(true);
                    }
                }
            }
        });
    }

    private boolean drop() {
        connection.close(CloseMode.IMMEDIATE);
        return false;
    }
}
