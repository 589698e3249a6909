package tideline.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import tideline.client.TidelineException.NoAnswer;

/** A streamed answer, as bytes. Like {@link Lines}, it gives up on a link that has gone silent. */
final class Download extends FilterInputStream {
    private final Endpoint endpoint;

    Download(InputStream body, Endpoint endpoint) {
        super(body);
        this.endpoint = endpoint;
    }

    @Override
    public int read(byte[] bytes, int offset, int length) {
        var done = new CompletableFuture<Boolean>().completeOnTimeout(false, Http.PATIENCE.toMillis(), MILLISECONDS);
        var _ = done.thenAccept(this::closeUnless);
        try {
            return in.read(bytes, offset, length);
        } catch (IOException e) {
            throw new NoAnswer(endpoint, e);
        } finally {
            done.complete(true);
        }
    }

    private void closeUnless(boolean inTime) {
        try {
            if (!inTime) {
                in.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
