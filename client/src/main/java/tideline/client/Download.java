package tideline.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.EOFException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.util.Optional;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.hc.core5.concurrent.Cancellable;
import org.jspecify.annotations.Nullable;
import tideline.client.TidelineException.NoAnswer;

/**
 * A streamed answer, read either as bytes or as lines. One that is cut short, or falls silent, throws {@link NoAnswer}.
 * One thread reads, and any may close.
 */
final class Download extends FilterInputStream {
    /** Ends with an empty line, since a proxy may give a proper end to half of it. */
    static final String MARKED_NDJSON = "application/x-ndjson; end=empty-line";

    private final boolean marksEnd;
    private final Endpoint endpoint;
    private final Cancellable request;
    private final BufferedReader lines;

    Download(InputStream body, boolean marksEnd, Endpoint endpoint, Cancellable request) {
        super(body);
        this.marksEnd = marksEnd;
        this.endpoint = endpoint;
        this.request = request;
        this.lines = new BufferedReader(new InputStreamReader(body, UTF_8));
    }

    /** Empty at the proper end of the answer. */
    Optional<String> nextLine() {
        try {
            String line = lines.readLine();
            if (marksEnd && line == null) {
                throw new EOFException("the answer was cut short");
            }
            return Optional.ofNullable(line).filter(text -> !(marksEnd && text.isEmpty()));
        } catch (IOException e) {
            throw new NoAnswer(endpoint, e);
        }
    }

    /** One thread at a time reads them, in order, even if the stream is made parallel. Closing it closes this. */
    Stream<String> lines() {
        var each = new Spliterators.AbstractSpliterator<String>(Long.MAX_VALUE, Spliterator.ORDERED) {
            private boolean hasEnded;

            @Override
            public boolean tryAdvance(Consumer<? super String> action) {
                Optional<String> line = hasEnded ? Optional.empty() : nextLine();
                hasEnded = line.isEmpty();
                line.ifPresent(action);
                return !hasEnded;
            }

            // A split waits for a batch of lines, which an endless answer may never send.
            @Override
            public @Nullable Spliterator<String> trySplit() {
                return marksEnd ? super.trySplit() : null;
            }
        };
        return StreamSupport.stream(each, false).onClose(this::close);
    }

    @Override
    public int read(byte[] bytes, int offset, int length) {
        try {
            return in.read(bytes, offset, length);
        } catch (IOException e) {
            throw new NoAnswer(endpoint, e);
        }
    }

    /** Drops the connection. Closing the body instead would first read it to its end, which a feed does not have. */
    @Override
    public void close() {
        request.cancel();
    }
}
