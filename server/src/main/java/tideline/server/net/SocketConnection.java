package tideline.server.net;

import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import tideline.sync.host.Connection;
import tideline.sync.host.RateEstimator;

/** The loop's side of a link. {@link LinkChannelHandler} is the socket's side, and calls this only by way of the loop. */
@SuppressWarnings("FutureReturnValueIgnored") // a failed write or close ends the channel, which is noticed
final class SocketConnection implements Connection {
    private static final int WRITABLE_BELOW_BYTES = 256 * 1024;

    /** A peer that asks and asks but never reads would otherwise fill the memory with answers. */
    private static final long MAX_QUEUED_BYTES = 2L * LinkFrames.MAX_BYTES;

    /** What Netty keeps for each queued frame, roughly. */
    private static final int FRAME_OVERHEAD_BYTES = 512;

    private final Executor loop;
    private final AtomicLong queuedBytes = new AtomicLong();
    private final LinkMemory memory;
    private final LinkFrames decoder;
    private final RateEstimator rate = new RateEstimator();
    private final List<byte[][]> early = new ArrayList<>();
    private final Runnable wake;
    private @Nullable Listener listener;
    private @Nullable Channel channel;
    private @Nullable String provenName;
    private String certificate = "";
    private @Nullable FrameWriter writer;
    private volatile boolean closed;

    SocketConnection(Executor loop, LinkMemory memory) {
        this.loop = loop;
        this.memory = memory;
        decoder = new LinkFrames(memory);
        wake = () -> loop.execute(this::drained);
    }

    @Override
    public void send(byte[]... parts) {
        if (closed) {
            return;
        }
        if (LinkFrames.lengthOf(parts) > LinkFrames.MAX_BYTES) {
            // What followed would have a gap before it.
            queuedBytes.addAndGet(2 * MAX_QUEUED_BYTES);
            loop.execute(() -> lost("a message for it is too large for a frame"));
        } else if (queuedBytes.addAndGet(weight(parts)) > MAX_QUEUED_BYTES) {
            loop.execute(() -> lost("the peer does not read what it is sent"));
        } else if (writer != null) {
            writer.send(parts, weight(parts));
        } else {
            early.add(parts);
        }
    }

    @Override
    public boolean isWritable() {
        return queuedBytes.get() < WRITABLE_BELOW_BYTES && memory.keepsUp(wake);
    }

    @Override
    public OptionalLong linkBytesPerSecond() {
        return rate.bytesPerSecond();
    }

    @Override
    public @Nullable String provenName() {
        return provenName;
    }

    @Override
    public String certificate() {
        return certificate;
    }

    @Override
    public byte[] partialFrame() {
        return decoder.partial();
    }

    @Override
    public void close() {
        if (closed) {
            return;
        }
        closed = true;
        listener = null;
        early.clear();
        if (channel != null) {
            channel.close();
        }
        // Not at once, since the listener may yet ask for the partial frame.
        loop.execute(decoder::close);
    }

    /** From any thread. */
    boolean isClosed() {
        return closed;
    }

    LinkMemory memory() {
        return memory;
    }

    /** For the socket's thread to feed. */
    LinkFrames decoder() {
        return decoder;
    }

    /** For the socket's thread to feed. */
    RateEstimator rate() {
        return rate;
    }

    void reportTo(Listener listener) {
        this.listener = closed ? null : listener;
    }

    void opened(Channel channel) {
        this.channel = channel;
        if (closed) {
            channel.close();
        }
    }

    /** Nothing is sent before this, so a revoked peer is told nothing. */
    void admitted(Channel channel, @Nullable String provenName, String certificate) {
        this.certificate = certificate;
        this.provenName = provenName;
        var opened = new FrameWriter(channel, memory, this::sent);
        writer = opened;
        early.forEach(parts -> opened.send(parts, weight(parts)));
        early.clear();
    }

    void received(int byteCount, List<byte[]> frames) {
        if (listener != null) {
            listener.onBytes(byteCount);
        }
        for (byte[] frame : frames) {
            if (listener != null) {
                listener.onFrame(frame);
            }
        }
    }

    void lost(String reason) {
        Listener last = listener;
        close();
        if (last != null) {
            last.onClosed(reason);
        }
    }

    private void sent(int weight) {
        long left = queuedBytes.addAndGet(-weight);
        if (left < WRITABLE_BELOW_BYTES && left + weight >= WRITABLE_BELOW_BYTES) {
            wake.run();
        }
    }

    private void drained() {
        if (listener != null && isWritable()) {
            listener.onWritable();
        }
    }

    private static int weight(byte[][] parts) {
        return LinkFrames.lengthOf(parts) + FRAME_OVERHEAD_BYTES;
    }
}
