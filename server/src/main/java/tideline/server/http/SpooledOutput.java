package tideline.server.http;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;

/**
 * An answer on its way to a client that may be slower than whatever makes it. Writing does not wait for the client
 * while the spool has room, so the maker can finish, or reach a good place to pause, and let go of what it holds.
 */
public final class SpooledOutput extends OutputStream {
    /** A maker that can pause should do so once the client is this far behind. */
    private static final long BACKLOG_BYTES = 2 << 20;

    /** The spool has no room, and none of the answer has been sent. */
    public static final class OverflowException extends IOException {
        private static final long serialVersionUID = 1;
    }

    private final ByteSpool spool;
    private final Request request;
    private final OutputStream client;
    private final boolean withheld;

    private SpooledOutput(SpoolSpace space, Request request, OutputStream client, boolean withheld) {
        this.spool = new ByteSpool(space);
        this.request = request;
        this.client = client;
        this.withheld = withheld;
    }

    /** Sends as fast as the client reads. When the spool has no room, writing waits for the client after all. */
    public static SpooledOutput streaming(SpoolSpace space, Request request, OutputStream client) {
        return new SpooledOutput(space, request, client, false);
    }

    /** Sends nothing before {@link #drain}, so the answer can still be abandoned. Writing may overflow. */
    public static SpooledOutput withheld(SpoolSpace space, Request request, OutputStream client) {
        return new SpooledOutput(space, request, client, true);
    }

    public long spooledBytes() {
        return spool.sizeBytes();
    }

    public boolean isClientBehind() {
        return spool.sizeBytes() >= BACKLOG_BYTES;
    }

    @Override
    public void write(int value) throws IOException {
        add(new byte[] {(byte) value});
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        for (int at = offset; at < offset + length; at += ByteSpool.PIECE_BYTES) {
            add(Arrays.copyOfRange(bytes, at, Math.min(at + ByteSpool.PIECE_BYTES, offset + length)));
        }
    }

    /** Hands the client all that is spooled, however long that takes. */
    public void drain() throws IOException {
        while (spool.poll() instanceof byte[] piece) {
            client.write(piece);
        }
    }

    @Override
    public void flush() throws IOException {
        drain();
        client.flush();
    }

    /** Sends these bytes at once if that takes no waiting, and otherwise drops them. They tell a client that work goes on. */
    public void sendSignOfLife(byte[] padding) throws IOException {
        if (!withheld && spool.sizeBytes() == 0 && request.canSendAtOnce()) {
            client.write(padding);
            client.flush();
        }
    }

    /** Discards whatever has not been drained. */
    @Override
    public void close() {
        spool.close();
    }

    private void add(byte[] piece) throws IOException {
        if (!spool.offer(piece)) {
            if (withheld) {
                throw new OverflowException();
            }
            drain();
            client.write(piece);
        }
        while (!withheld && request.canSendAtOnce() && spool.poll() instanceof byte[] next) {
            client.write(next);
        }
    }
}
