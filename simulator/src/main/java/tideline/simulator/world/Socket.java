package tideline.simulator.world;

import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tideline.simulator.audit.TappedMessage;
import tideline.simulator.time.Timeline;
import tideline.simulator.time.VirtualLoop;
import tideline.sync.host.Connection;
import tideline.sync.host.RateEstimator;
import tideline.sync.host.Signatures;
import tideline.sync.model.Role;
import tideline.sync.wire.Message;

/**
 * One end of a simulated TCP connection, with the bytes that are on their way from it. They travel in pieces, so a cut
 * can fall inside a frame. While the route is blocked they wait, as TCP would keep sending them again.
 */
public final class Socket implements Connection {
    private static final int LENGTH_PREFIX_BYTES = 4;
    private static final int CONNECT_RETRY_MILLIS = 3000;

    private sealed interface Packet {
        record Connect() implements Packet {}

        /**
         * @param whole the same as the bytes, unless those leave out what crossed before a cut
         * @param dueMillis the soonest that its first byte can arrive
         */
        record Frame(byte[] bytes, byte[] whole, long dueMillis, TappedMessage tapped) implements Packet {}

        record Close() implements Packet {}
    }

    private final VirtualNetwork network;
    private final Timeline timeline;
    private final Machine machine;
    private final Machine remote;
    private String remoteCertificate = "";
    private Signatures.@Nullable Signer proven;
    private final Socket other;
    private final Queue<Packet> outbound = new ArrayDeque<>();
    private final RateEstimator rate = new RateEstimator();
    private @Nullable WireTap tap;
    private @Nullable VirtualLoop loop;
    private @Nullable Listener listener;
    private boolean closed;
    private boolean moving;
    /** Time passes in whole milliseconds, and many small frames may cross in one. */
    private double owedMillis;

    private int queuedBytes;
    private int deliveredOfFirstFrame;
    private Packet.@Nullable Frame arriving;
    private int arrivedBytes;
    private byte[] lastWrites = {};
    private byte[] writesBeforeLast = {};

    /** The dialling end. */
    Socket(VirtualNetwork network, Machine from, Machine to, Listener listener) {
        this.network = network;
        this.timeline = network.timeline();
        this.machine = from;
        this.remote = to;
        this.other = new Socket(this);
        this.loop = from.loop();
        this.listener = listener;
        this.tap = from.process().tap(to);
        from.sockets().add(this);
        enqueue(new Packet.Connect());
    }

    private Socket(Socket dialler) {
        this.network = dialler.network;
        this.timeline = dialler.timeline;
        this.machine = dialler.remote;
        this.remote = dialler.machine;
        this.other = dialler;
    }

    @Override
    public void send(byte[]... parts) {
        ByteArrayOutputStream frame = new ByteArrayOutputStream();
        Arrays.stream(parts).forEach(frame::writeBytes);
        byte[] bytes = frame.toByteArray();
        byte[] whole = network.cutFrames().whole(bytes);
        TappedMessage tapped = tap().sent(whole);
        if (!closed) {
            queuedBytes += LENGTH_PREFIX_BYTES + bytes.length;
            enqueue(new Packet.Frame(bytes, whole, timeline.nowMillis() + delayMillis(), tapped));
        }
    }

    @Override
    public boolean isWritable() {
        return !closed && queuedBytes < network.route(machine, remote).windowBytes();
    }

    @Override
    public OptionalLong linkBytesPerSecond() {
        return rate.bytesPerSecond();
    }

    @Override
    public String certificate() {
        return remoteCertificate;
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
    public byte[] partialFrame() {
        // The last may have ended the link unread, and the replica then keeps the one before.
        network.cutFrames().note(writesBeforeLast, 0);
        network.cutFrames().note(lastWrites, 0);
        if (arriving == null || arrivedBytes <= LENGTH_PREFIX_BYTES) {
            return new byte[0];
        }
        byte[] partial = Arrays.copyOf(arriving.bytes(), arrivedBytes - LENGTH_PREFIX_BYTES);
        network.cutFrames().note(arriving.whole(), arriving.bytes().length - partial.length);
        return partial;
    }

    @Override
    public void close() {
        listener = null;
        tap().closed();
        if (!closed) {
            shutDown(network.random().nextBoolean(), true);
        }
    }

    /** A middlebox resets the connection. Each end finds out in its own time. */
    public void reset() {
        fail();
        timeline.after(network.random().nextInt(200), other::fail);
    }

    /** The process has died. Its kernel tells the other end, unless the power went too. */
    void abandon(boolean silently) {
        listener = null;
        shutDown(true, !silently);
    }

    public Machine remote() {
        return remote;
    }

    private WireTap tap() {
        return Objects.requireNonNull(tap);
    }

    private void fail() {
        if (!closed) {
            shutDown(true, false);
            tell(listener -> {
                tap().closed();
                listener.onClosed("connection reset");
            });
        }
    }

    private void shutDown(boolean dropQueued, boolean tellOther) {
        closed = true;
        machine.sockets().remove(this);
        if (dropQueued) {
            outbound.clear();
        }
        if (tellOther) {
            enqueue(new Packet.Close());
        }
    }

    private void enqueue(Packet packet) {
        outbound.add(packet);
        move();
    }

    private void move() {
        if (moving || outbound.isEmpty()) {
            return;
        }
        moving = true;
        Packet packet = outbound.element();
        if (!(packet instanceof Packet.Frame frame)) {
            timeline.after(delayMillis(), () -> arrive(packet, 0));
        } else if (frame.dueMillis() > timeline.nowMillis()) {
            timeline.after(frame.dueMillis() - timeline.nowMillis(), () -> carryPieceOf(frame));
        } else {
            carryPieceOf(frame);
        }
    }

    private void carryPieceOf(Packet.Frame frame) {
        NetworkRoute route = network.route(machine, remote);
        List<SharedLink.Way> ways = network.sharedWays(machine, remote);
        double share = route.bytesPerMilli();
        for (SharedLink.Way way : ways) {
            share = Math.min(share, way.enter(this, route.bytesPerMilli(), timeline.nowMillis()));
        }
        int left = LENGTH_PREFIX_BYTES + frame.bytes().length - deliveredOfFirstFrame;
        int piece = Math.min(left, route.longestPieceBytes(share));
        owedMillis += route.millisToCarry(piece, share, network.random());
        long millis = (long) owedMillis;
        owedMillis -= (double) millis;
        timeline.after(millis, () -> {
            ways.forEach(way -> way.leave(this, piece));
            arrive(frame, piece);
        });
    }

    private long delayMillis() {
        long millis = network.route(machine, remote).latencyMillis();
        for (SharedLink.Way way : network.sharedWays(machine, remote)) {
            millis += way.queueMillis(timeline.nowMillis());
        }
        return millis;
    }

    @SuppressWarnings("ReferenceEquality")
    private void arrive(Packet packet, int pieceBytes) {
        if (network.isBlocked(machine, remote)) {
            if (!(packet instanceof Packet.Connect)) {
                network.whenUnblocked(machine, remote, () -> arrive(packet, pieceBytes));
            } else if (!closed) {
                timeline.after(CONNECT_RETRY_MILLIS, () -> arrive(packet, pieceBytes));
            }
            return;
        }
        if (outbound.peek() == packet) {
            switch (packet) {
                case Packet.Frame frame -> deliver(frame, pieceBytes);
                case Packet.Connect _ -> {
                    outbound.remove();
                    other.accept();
                }
                case Packet.Close _ -> {
                    outbound.remove();
                    other.fail();
                }
            }
        }
        moving = false;
        move();
    }

    private void deliver(Packet.Frame frame, int pieceBytes) {
        boolean wasWritable = isWritable();
        queuedBytes -= pieceBytes;
        deliveredOfFirstFrame += pieceBytes;
        boolean whole = deliveredOfFirstFrame == LENGTH_PREFIX_BYTES + frame.bytes().length;
        if (whole) {
            deliveredOfFirstFrame = 0;
            outbound.remove();
        }
        if (!other.closed) {
            other.arriving = whole ? null : frame;
            other.arrivedBytes = deliveredOfFirstFrame;
        }
        other.receive(pieceBytes, whole ? frame : null);
        if (!wasWritable && isWritable()) {
            tell(Listener::onWritable);
        }
    }

    private void accept() {
        if (closed || !machine.isUp()) {
            shutDown(true, true);
            return;
        }
        loop = machine.loop();
        tap = machine.process().tap(remote);
        remoteCertificate = remote.certificate();
        other.remoteCertificate = machine.certificate();
        proven = remote.signatures() instanceof Signatures theirs ? theirs.self() : null;
        other.proven = machine.signatures() instanceof Signatures ours ? ours.self() : null;
        machine.sockets().add(this);
        loop.run(() -> listener = machine.replica().accept(this));
    }

    private void receive(int bytes, Packet.@Nullable Frame completed) {
        if (closed) {
            if (outbound.isEmpty() && !other.closed && machine.isUp()) {
                enqueue(new Packet.Close());
            }
            return;
        }
        rate.onRead(bytes);
        rate.onDrained(TimeUnit.MILLISECONDS.toNanos(timeline.nowMillis()), completed == null);
        tell(listener -> {
            tap().receivedBytes(timeline.nowMillis());
            listener.onBytes(bytes);
        });
        if (completed != null) {
            timeline.mix(Arrays.hashCode(completed.bytes()));
            tell(listener -> {
                tap().received(completed.tapped(), timeline.nowMillis());
                network.delivered(remote, machine, completed.tapped().message());
                if (completed.tapped().message() instanceof Message.Writes writes
                        && !writes.blocks().isEmpty()) {
                    writesBeforeLast = lastWrites;
                    lastWrites = completed.whole();
                }
                listener.onFrame(
                        network.rewriter().rewrite(remote, completed.tapped().message(), completed.bytes()));
            });
        }
    }

    private void tell(Consumer<Listener> news) {
        if (loop != null) {
            loop.run(() -> {
                if (listener != null) {
                    news.accept(listener);
                }
            });
        }
    }
}
