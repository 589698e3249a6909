package tideline.server;

import io.netty.channel.Channel;
import java.io.IOException;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tideline.server.http.BodyBudget;
import tideline.server.http.Handler;
import tideline.server.http.HttpService;
import tideline.server.net.Address;
import tideline.server.net.SocketThreads;

/**
 * The port that clients call, and their connections. These outlive a restart within the process, so that those who call
 * meanwhile only wait. Thread-safe.
 */
final class ClientPort implements AutoCloseable {

    private @Nullable SocketThreads threads;
    private @Nullable Channel port;
    private @Nullable Consumer<Channel> serve;
    private @Nullable HttpService http;
    private Runnable resume = () -> {};

    /** Takes the port, unless it has it already. */
    synchronized Channel bind(Address address) throws IOException {
        threads = threads == null ? SocketThreads.forClients() : threads;
        port = port == null ? threads.bind(address, this::onAccepted) : port;
        return port;
    }

    /** @param server is called on each channel's own thread */
    synchronized void open(Consumer<Channel> server) {
        serve = server;
        resume.run();
        Objects.requireNonNull(port).config().setAutoRead(true);
    }

    /** The one service, which gives its requests to this handler from the next {@link #open} on. */
    synchronized HttpService serveWith(Handler handler, int maxConnections, BodyBudget budget) {
        http = http == null ? new HttpService(handler, maxConnections, budget) : http;
        this.resume = () -> Objects.requireNonNull(http).resume(handler, budget);
        return http;
    }

    /** Closes every client's socket too. */
    @Override
    public void close() {
        SocketThreads started;
        synchronized (this) {
            started = threads;
            if (http != null) {
                http.abandon();
            }
        }
        if (started != null) {
            started.close();
        }
    }

    private synchronized void onAccepted(Channel channel) {
        Objects.requireNonNull(serve).accept(channel);
    }
}
