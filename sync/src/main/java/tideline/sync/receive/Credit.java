package tideline.sync.receive;

import tideline.clock.MalformedException;
import tideline.sync.send.Window;
import tideline.sync.wire.Message.Ack;
import tideline.sync.wire.Peer;

/** The receiver's half of flow control: confirms messages in order, and bounds what a peer can make it hold. */
final class Credit {
    private final Peer peer;
    private final long stream;
    private long heldBytes;
    private long confirmed;

    /** Accepts the stream's verdict. */
    Credit(Peer peer, long stream) {
        this.peer = peer;
        this.stream = stream;
        peer.send(new Ack(stream, 0));
    }

    void received(long payloadBytes) {
        MalformedException.unless(heldBytes < Window.MAX_BYTES, "it overran its window");
        heldBytes += payloadBytes + Window.MESSAGE_BYTES;
    }

    void confirm(long payloadBytes) {
        heldBytes -= payloadBytes + Window.MESSAGE_BYTES;
        peer.send(new Ack(stream, ++confirmed));
    }
}
