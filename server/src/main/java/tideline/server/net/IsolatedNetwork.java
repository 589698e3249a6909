package tideline.server.net;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tideline.sync.host.Connection;
import tideline.sync.host.Network;

/**
 * The network of a replica that must have no links. Every attempt fails without opening a socket, so the replica
 * behaves as in a tunnel, and its status says why.
 */
public record IsolatedNetwork(ThreadedLoop loop) implements Network {
    @Override
    public Connection dial(String address, Connection.Listener listener) {
        var attempt = new Attempt();
        loop.execute(() -> {
            if (!attempt.closed) {
                listener.onClosed("this replica was started with --isolated");
            }
        });
        return attempt;
    }

    private static final class Attempt implements Connection {
        private boolean closed;

        @Override
        public void send(byte[]... parts) {}

        @Override
        public boolean isWritable() {
            return false;
        }

        @Override
        public @Nullable String provenName() {
            return null;
        }

        @Override
        public OptionalLong linkBytesPerSecond() {
            return OptionalLong.empty();
        }

        @Override
        public byte[] partialFrame() {
            return new byte[0];
        }

        @Override
        public void close() {
            closed = true;
        }
    }
}
