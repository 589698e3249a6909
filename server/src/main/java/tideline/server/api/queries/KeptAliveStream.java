package tideline.server.api.queries;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import tideline.server.http.Problem;

/**
 * An event stream that sends an empty line whenever it has been silent for an interval, so that its client can tell a
 * long run from a lost connection. A thread of its own does that, since a run can block anywhere. The writer must flush
 * after each event, and nowhere else. Closing this leaves the client's stream open.
 */
final class KeptAliveStream extends OutputStream {
    static final String HEADER = "Tideline-Keep-Alive-Millis";

    /**
     * A page may doubt its result after seven seconds of silence, which a long run must still cause, and give up
     * its connection after fifteen.
     */
    static final Duration INTERVAL = Duration.ofSeconds(10);

    private final OutputStream client;
    private long sentNanos = System.nanoTime();
    private boolean isWithinEvent;
    private boolean isClosed;

    private KeptAliveStream(OutputStream client) {
        this.client = client;
    }

    static KeptAliveStream over(OutputStream client, Duration interval) {
        var stream = new KeptAliveStream(client);
        Thread.ofVirtual().name("keep-alive").start(() -> stream.keepAlive(interval.toNanos()));
        return stream;
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public synchronized void write(byte[] bytes, int offset, int length) throws IOException {
        isWithinEvent |= length > 0;
        client.write(bytes, offset, length);
    }

    @Override
    public synchronized void flush() throws IOException {
        client.flush();
        isWithinEvent = false;
        sentNanos = System.nanoTime();
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        notifyAll();
    }

    private synchronized void keepAlive(long intervalNanos) {
        try {
            while (!isClosed) {
                if (System.nanoTime() - sentNanos >= intervalNanos) {
                    // A line feed would cut an event in two, so what there is of the event has to serve.
                    if (!isWithinEvent) {
                        client.write('\n');
                    }
                    client.flush();
                    sentNanos = System.nanoTime();
                }
                TimeUnit.NANOSECONDS.timedWait(this, sentNanos + intervalNanos - System.nanoTime());
            }
        } catch (IOException | Problem | InterruptedException _) {
            // The client has gone, or its token is withdrawn. The writer finds that out for itself.
        }
    }
}
