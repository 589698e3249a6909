package tideline.server;

import io.netty.channel.Channel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tideline.server.net.Address;
import tideline.server.net.SocketThreads;

/**
 * The port that clients call. It outlives a restart within the process, so that those who call meanwhile only wait, in
 * the kernel's backlog. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // a channel that cannot be served is closed, which its client notices
final class ClientPort implements AutoCloseable {
    private final List<Channel> early = new ArrayList<>();
    private @Nullable SocketThreads threads;
    private @Nullable Channel port;
    private @Nullable Consumer<Channel> serve;

    /** Takes the port, unless it has it already. */
    synchronized Channel bind(Address address) throws IOException {
        threads = threads == null ? SocketThreads.forClients() : threads;
        port = port == null ? threads.bind(address, this::onAccepted) : port;
        return port;
    }

    /** @param server is called on each channel's own thread */
    synchronized void open(Consumer<Channel> server) {
        serve = server;
        early.forEach(channel -> channel.eventLoop().execute(() -> {
            channel.config().setAutoRead(true);
            onAccepted(channel);
        }));
        early.clear();
        Objects.requireNonNull(port).config().setAutoRead(true);
    }

    /** Gives the server no more clients, and keeps them for the next. */
    synchronized void pause() {
        serve = null;
        Objects.requireNonNull(port).config().setAutoRead(false);
    }

    /** Closes every client's socket too. */
    @Override
    public void close() {
        SocketThreads started;
        synchronized (this) {
            started = threads;
        }
        if (started != null) {
            started.close();
        }
    }

    private synchronized void onAccepted(Channel channel) {
        if (serve == null) {
            channel.config().setAutoRead(false);
            early.add(channel);
        } else {
            serve.accept(channel);
        }
    }
}
