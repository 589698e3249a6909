package tideline.sync.stream;

import tideline.base.bytes.MalformedException;
import tideline.sync.wire.Message.Ack;
import tideline.sync.wire.Peer;

/** The receiver's half of flow control: confirms messages in order, and bounds what a peer can make it hold. */
public final class ReceiveWindow {
    private final Peer peer;
    private final long stream;
    private long heldBytes;
    private long confirmed;

    /** Accepts the stream's verdict. */
    public ReceiveWindow(Peer peer, long stream) {
        this.peer = peer;
        this.stream = stream;
        peer.send(new Ack(stream, 0));
    }

    public void received(long payloadBytes) {
        MalformedException.unless(heldBytes < SendWindow.MAX_BYTES, "it overran its window");
        heldBytes += payloadBytes + SendWindow.MESSAGE_BYTES;
    }

    public void confirm(long payloadBytes) {
        heldBytes -= payloadBytes + SendWindow.MESSAGE_BYTES;
        peer.send(new Ack(stream, ++confirmed));
    }
}
