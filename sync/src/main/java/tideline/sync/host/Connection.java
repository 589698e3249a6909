package tideline.sync.host;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tideline.sync.model.Role;

/**
 * An ordered, two-way stream of frames, which may be cut or fall silent at any byte. Calls in both directions happen on
 * the {@link Loop}, and the listener is never called from within a call to the connection.
 */
public interface Connection {
    /** Queues one frame, made of the parts in order. They are shared, and nobody changes them. Ignored once closed. */
    void send(byte[]... parts);

    /** False while so much is queued that a further frame would only wait. */
    boolean isWritable();

    /**
     * How fast the link itself can bring bytes to this end. A busy sender or receiver, flow control and idleness do not
     * lower it. Empty until large frames have been arriving for a second or two, and on a link too fast to be timed.
     */
    OptionalLong linkBytesPerSecond();

    /** The name that the peer's certificate proves, known by its first frame. Null on a link without TLS. */
    @Nullable
    String provenName();

    /** The role that the same certificate states. Null if it states none. */
    default @Nullable Role provenRole() {
        return null;
    }

    /** Names that certificate to {@link Revocations#isRevoked}. Empty on a link without TLS. */
    default String certificate() {
        return "";
    }

    /** What has arrived of the frame that is under way, or that was when the connection ended. Often empty. */
    byte[] partialFrame();

    /** The listener hears nothing more. What is queued is sent if that can be done at once. */
    void close();

    interface Listener {
        /** Bytes arrived, framing and TLS included. On a slow link one frame may take many seconds. */
        void onBytes(int count);

        void onFrame(byte[] frame);

        /** {@link Connection#isWritable} has turned true. */
        void onWritable();

        void onClosed(String reason);
    }
}
