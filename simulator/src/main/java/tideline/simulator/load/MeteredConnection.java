package tideline.simulator.load;

import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.Queue;
import tideline.sync.host.Connection;
import tideline.sync.model.Role;

/** One end of a connection that is never the bottleneck. As with real sockets, links take turns on a busy loop. */
final class MeteredConnection implements Connection {
    private static final int WINDOW_BYTES = 1 << 20;
    private static final int FRAMES_A_TURN = 8;

    private final MeteredReplica owner;
    private final MeteredReplica peer;
    private final MeteredConnection other;
    private final Queue<byte[]> inbox = new ArrayDeque<>();

    @SuppressWarnings("NullAway.Init") // The end that accepts has one before its first frame arrives.
    private Listener listener;

    private int unreadBytes;
    private int readBytes;
    private long queuedBytes;
    private boolean hasTurn;
    private boolean closed;

    MeteredConnection(MeteredReplica from, MeteredReplica to, Listener listener) {
        owner = from;
        peer = to;
        this.listener = listener;
        other = new MeteredConnection(this);
        from.post(to, () -> to.loop.schedule(0, () -> other.listener = to.replica.accept(other)));
    }

    private MeteredConnection(MeteredConnection dialler) {
        owner = dialler.peer;
        peer = dialler.owner;
        other = dialler;
    }

    @Override
    public void send(byte[]... parts) {
        if (closed) {
            return;
        }
        var joined = new ByteArrayOutputStream();
        Arrays.stream(parts).forEach(joined::writeBytes);
        byte[] frame = joined.toByteArray();
        queuedBytes += frame.length;
        owner.loop.costs.countSent(frame);
        owner.post(peer, () -> other.arrive(frame));
    }

    private void arrive(byte[] frame) {
        if (!closed) {
            inbox.add(frame);
            unreadBytes += frame.length;
            askForTurn();
        }
    }

    private void askForTurn() {
        if (!hasTurn && !inbox.isEmpty()) {
            hasTurn = true;
            owner.loop.schedule(0, this::takeTurn);
        }
    }

    private void takeTurn() {
        hasTurn = false;
        if (!closed && unreadBytes > 0) {
            listener.onBytes(unreadBytes);
            unreadBytes = 0;
        }
        for (int i = 0; i < FRAMES_A_TURN && !closed && !inbox.isEmpty(); i++) {
            byte[] frame = inbox.remove();
            readBytes += frame.length;
            listener.onFrame(frame);
        }
        if (readBytes >= WINDOW_BYTES / 8) {
            int bytes = readBytes;
            readBytes = 0;
            owner.post(peer, () -> other.drained(bytes));
        }
        askForTurn();
    }

    private void drained(int bytes) {
        boolean wasWritable = isWritable();
        queuedBytes -= bytes;
        if (!wasWritable && isWritable()) {
            owner.loop.schedule(0, () -> {
                if (!closed) {
                    listener.onWritable();
                }
            });
        }
    }

    @Override
    public boolean isWritable() {
        return !closed && queuedBytes < WINDOW_BYTES;
    }

    @Override
    public OptionalLong linkBytesPerSecond() {
        return OptionalLong.empty();
    }

    @Override
    public String provenName() {
        return peer.name;
    }

    @Override
    public Role provenRole() {
        return peer.role;
    }

    @Override
    public String certificate() {
        return peer.certificate;
    }

    @Override
    public byte[] partialFrame() {
        return new byte[0];
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            inbox.clear();
            owner.post(peer, () -> peer.loop.schedule(0, other::lose));
        }
    }

    private void lose() {
        if (!closed) {
            closed = true;
            inbox.clear();
            listener.onClosed("connection reset");
        }
    }
}
