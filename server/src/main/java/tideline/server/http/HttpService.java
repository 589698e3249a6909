package tideline.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Speaks HTTP/1.1 on the channels that it is given, within bounded memory.
 *
 * <p>At the bound on connections, those that have been idle longest make room, so that holding sockets open locks
 * nobody out. So do those whose answer anybody could have asked for. If all are busy, newcomers wait in the kernel's backlog, and each connection ends with its answer.
 */
@SuppressWarnings("FutureReturnValueIgnored") // a failed write or close ends the channel, which is noticed
public final class HttpService {
    /** A connection that is newer than this may well have a request on its way. */
    private static final Duration MIN_IDLE = Duration.ofMillis(500);

    private static final long RETRY_MILLIS = 50;

    private final HandlerGate gate;
    private final int maxConnections;

    private final Map<Channel, HttpConnection> connections = new ConcurrentHashMap<>();
    private final AtomicBoolean paused = new AtomicBoolean();
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

    public HttpService(Handler handler, int maxConnections, BodyBudget budget) {
        this.gate = new HandlerGate(handler, budget);
        this.maxConnections = maxConnections;
    }

    /** Takes over a newly accepted channel. Called on that channel's thread. */
    public void serve(Channel channel) {
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        var connection = new HttpConnection(channel, gate, new HeldPermits(paused::get));
        connections.put(channel, connection);
        threads.execute(() -> {
            try {
                connection.run();
            } finally {
                // It holds a descriptor until it is closed, which waits for the client to read.
                channel.closeFuture().addListener(_ -> connections.remove(channel));
            }
        });
        if (connections.size() > maxConnections && paused.compareAndSet(false, true)) {
            channel.parent().config().setAutoRead(false);
            makeRoom(channel.parent());
        }
    }

    public int connectionCount() {
        return connections.size();
    }

    /** Keeps all connections, but makes new requests wait for {@link #resume}. */
    public void hold() {
        gate.hold();
    }

    /** Gives the requests from before {@link #hold} so long to end, and then closes their connections. */
    public void awaitAnswers(Duration grace) throws InterruptedException {
        gate.awaitAnswers(grace).forEach(Runnable::run);
    }

    public void resume(Handler handler, BodyBudget budget) {
        gate.open(handler, budget);
    }

    /** Lets go of the requests that are held, since nothing will resume. */
    public void abandon() {
        gate.close();
    }

    /** Closes each connection as it falls idle, and the rest when the grace is over. Stop accepting first. */
    public void drain(Duration grace) throws InterruptedException {
        threads.shutdown();
        long deadline = System.nanoTime() + grace.toNanos();
        do {
            connections.values().stream()
                    .filter(connection -> connection.idleSinceNanos() != HttpConnection.BUSY)
                    .forEach(HttpConnection::hangUp);
        } while (!threads.awaitTermination(20, TimeUnit.MILLISECONDS) && System.nanoTime() - deadline < 0);
        connections.values().forEach(HttpConnection::abort);
    }

    /** Whether every handler has returned since {@link #drain} or {@link #hold}, so that what they use can be closed. */
    public boolean awaitSilence(Duration timeout) throws InterruptedException {
        return gate.isHolding()
                ? gate.awaitAnswers(timeout).isEmpty()
                : threads.awaitTermination(timeout.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** Accepts again once the connections are within their bound. */
    private void makeRoom(Channel port) {
        int excess = connections.size() - maxConnections;
        if (excess <= 0) {
            paused.set(false);
            port.config().setAutoRead(true);
            return;
        }
        long idleBefore = System.nanoTime() - MIN_IDLE.toNanos();
        connections.values().stream()
                .map(connection -> Map.entry(connection, connection.dispensableSinceNanos()))
                .filter(entry -> entry.getValue() < idleBefore)
                .sorted(Map.Entry.comparingByValue())
                .limit(excess + maxConnections / 16)
                .forEach(entry -> entry.getKey().abort());
        port.eventLoop().schedule(() -> makeRoom(port), RETRY_MILLIS, TimeUnit.MILLISECONDS);
    }
}
