package tideline.server.net;

import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import tideline.sync.host.Connection;
import tideline.sync.host.RateEstimator;
import tideline.sync.host.Signatures.Signer;
import tideline.sync.model.Role;

/** The loop's side of a link. {@link LinkChannelHandler} is the socket's side, and calls this only by way of the loop. */
@SuppressWarnings("FutureReturnValueIgnored") // a failed write or close ends the channel, which is noticed
final class SocketConnection implements Connection {
    private static final int WRITABLE_BELOW_BYTES = 256 * 1024;

    /** A peer that asks and asks but never reads would otherwise fill the memory with answers. */
    private static final long MAX_QUEUED_BYTES = 2L * LinkFrames.MAX_BYTES;

    /** What Netty keeps for each queued frame, roughly. */
    private static final int FRAME_OVERHEAD_BYTES = 512;

    /** A link's frames keep the loop for this long, or for one frame, before everything else has a turn. */
    private static final long TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** What a link that has ended still brought gets this long. The rest is lost, as it might have been on its way. */
    private static final long LAST_TURNS_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Executor loop;
    private final AtomicLong queuedBytes = new AtomicLong();
    private final LinkMemory memory;
    private final LinkFrames decoder;
    private final RateEstimator rate = new RateEstimator();
    private final List<byte[][]> early = new ArrayList<>();
    private final Runnable wake;

    /** What the socket's side has told, in order. It is empty but while a turn is under way or asked for. */
    private final Queue<Runnable> unseen = new ArrayDeque<>();

    private @Nullable Long endedNanos;
    private String endReason = "";
    private @Nullable Listener listener;
    private @Nullable Channel channel;
    private @Nullable Signer proven;
    private String certificate = "";
    private @Nullable FrameWriter writer;
    private volatile boolean closed;
    private volatile Runnable stopConnecting = () -> {};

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
        return proven == null ? null : proven.name();
    }

    @Override
    public @Nullable Role provenRole() {
        return proven == null ? null : proven.role();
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
        stopConnecting.run();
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

    /** For sockets that have yet to connect. From any thread, and it may be run twice. */
    void whenClosed(Runnable stop) {
        stopConnecting = stop;
        if (closed) {
            stop.run();
        }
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
    void admitted(Channel channel, @Nullable Signer proven, String certificate) {
        this.certificate = certificate;
        this.proven = proven;
        var opened =
                new FrameWriter(channel, new FrameEncoder(proven == null, decoder::peerChecks), memory, this::sent);
        writer = opened;
        early.forEach(parts -> opened.send(parts, weight(parts)));
        early.clear();
    }

    /** @param then runs once they have all been looked at, or dropped */
    void received(int byteCount, List<byte[]> frames, Runnable then) {
        if (listener != null) {
            listener.onBytes(byteCount);
        }
        boolean awaitsTurn = !unseen.isEmpty();
        for (byte[] frame : frames) {
            unseen.add(() -> {
                if (listener != null) {
                    listener.onFrame(frame);
                }
            });
        }
        unseen.add(then);
        if (!awaitsTurn) {
            takeTurn();
        }
    }

    /** As {@link #lost}, but after the frames that came before. */
    void ended(String reason) {
        if (unseen.isEmpty()) {
            lost(reason);
        } else {
            endedNanos = System.nanoTime();
            endReason = reason;
        }
    }

    void lost(String reason) {
        Listener last = listener;
        close();
        if (last != null) {
            last.onClosed(reason);
        }
    }

    private void takeTurn() {
        long startNanos = System.nanoTime();
        do {
            unseen.remove().run();
        } while (!unseen.isEmpty() && System.nanoTime() - startNanos < TURN_NANOS);
        if (endedNanos != null && (unseen.isEmpty() || startNanos - endedNanos > LAST_TURNS_NANOS)) {
            lost(endReason);
        }
        if (!unseen.isEmpty()) {
            loop.execute(this::takeTurn);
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
