package tideline.server.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tideline.server.certs.Credentials;
import tideline.server.certs.PeerTrust;
import tideline.sync.host.Connection;
import tideline.sync.host.Network;

/** Links over TCP, with mutual TLS if there are credentials. */
@SuppressWarnings("FutureReturnValueIgnored") // a failed close needs no more doing
public final class SocketNetwork implements Network, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SocketNetwork.class);

    /** Callers that have yet to send a frame. */
    private static final int MAX_STRANGERS = 1024;

    private static final long COMPLAINT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final Executor loop;
    private final @Nullable Supplier<Credentials> credentials;
    private final boolean loopbackOnly;
    private final LinkMemory memory;
    private final CongestionControl congestionControl = CongestionControl.bbr();
    private final SocketThreads sockets = SocketThreads.forLinks(congestionControl);
    private final ExecutorService resolver = ThreadedLoop.pool("resolver", 4);
    private final Map<Channel, LinkChannelHandler> links = new ConcurrentHashMap<>();
    private final Strangers<Channel> strangers = new Strangers<>(Math.min(MAX_STRANGERS, Descriptors.limit() / 8));
    private final DialHistory history = new DialHistory();
    private long refusals;
    private long revokedRefusals;
    private long lastComplaintNanos = System.nanoTime() - COMPLAINT_INTERVAL_NANOS;

    public SocketNetwork(
            Executor loop, @Nullable Supplier<Credentials> credentials, boolean loopbackOnly, LinkMemory memory) {
        this.loop = loop;
        this.memory = memory;
        this.credentials = credentials;
        this.loopbackOnly = loopbackOnly;
    }

    /** See {@link SocketThreads#bind}. The acceptor is called on the loop, and only for peers that TLS has let in. */
    public Channel bind(Address address, Function<Connection, Connection.Listener> acceptor) throws IOException {
        return sockets.bind(address, channel -> {
            var connection = new SocketConnection(loop, memory);
            meetStranger(channel);
            setUp(
                    channel,
                    connection,
                    Credentials::accepting,
                    () -> connection.reportTo(acceptor.apply(connection)),
                    () -> strangers.remove(channel));
            HandshakeRecords.guard(channel);
        });
    }

    @Override
    public Connection dial(String address, Connection.Listener listener) {
        var connection = new SocketConnection(loop, memory);
        connection.reportTo(listener);
        resolver.execute(() -> {
            try {
                if (!connection.isClosed()) {
                    connect(address, Address.parse(address).resolveAll(), connection);
                }
            } catch (UnknownHostException | IllegalArgumentException e) {
                loop.execute(() -> connection.lost("cannot resolve " + address));
            }
        });
        return connection;
    }

    /** Ends the links of peers whose certificates have been revoked, or have expired, since they were let in. */
    public void reviewCertificates() {
        links.values().forEach(LinkChannelHandler::reviewCertificate);
    }

    /** Looks at what the host allows. Links that are open get BBR as soon as it does. May block. */
    public void reviewCongestionControl() {
        if (!loopbackOnly && congestionControl.review()) {
            links.keySet().forEach(channel -> channel.eventLoop().execute(() -> congestionControl.applyTo(channel)));
        }
    }

    /** See {@link CongestionControl#warning}. Links over loopback lose nothing, and have nothing to be warned of. */
    public @Nullable String warning() {
        return congestionControl.warning();
    }

    /** How many links have failed before their first frame. */
    public synchronized long refusals() {
        return refusals;
    }

    /** How many of those had a revoked certificate, which may mean that a stolen key is in use. */
    public synchronized long revokedRefusals() {
        return revokedRefusals;
    }

    @Override
    public void close() {
        resolver.shutdown();
        sockets.close();
    }

    private void connect(String peer, List<InetSocketAddress> resolved, SocketConnection connection) {
        List<InetSocketAddress> allowed = resolved.stream()
                .filter(address -> !loopbackOnly || address.getAddress().isLoopbackAddress())
                .toList();
        if (allowed.isEmpty()) {
            loop.execute(() ->
                    connection.lost(resolved.getFirst() + " is beyond loopback, which needs --tls or --insecure"));
            return;
        }
        history.withTimeout(peer, timeout -> {
                    var race = new AddressRace(sockets, history.inOrder(peer, allowed), timeout, (winner, channel) -> {
                        history.onAccepted(peer, allowed, winner);
                        setUp(
                                channel,
                                connection,
                                Credentials::dialling,
                                () -> {},
                                () -> history.onFirstFrame(peer, winner));
                    });
                    connection.whenClosed(race::abandon);
                    return race.start();
                })
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
                        loop.execute(() -> connection.lost(LinkChannelHandler.describe(Objects.requireNonNull(cause))));
                    }
                });
    }

    private void setUp(
            Channel channel,
            SocketConnection connection,
            Function<Credentials, SslContext> side,
            Runnable onAdmitted,
            Runnable onFirstFrame) {
        if (credentials != null) {
            channel.pipeline().addLast(side.apply(credentials.get()).newHandler(channel.alloc()));
        }
        var handler = new LinkChannelHandler(
                channel, loop, connection, this::requireStillGood, new LinkChannelHandler.Observer() {
                    @Override
                    public void admitted() {
                        loop.execute(onAdmitted);
                    }

                    @Override
                    public void firstFrameCame() {
                        onFirstFrame.run();
                    }

                    @Override
                    public void refused(String reason) {
                        complain(channel, reason);
                    }

                    @Override
                    public void lost() {
                        countQuietly();
                    }
                });
        handler.install();
        links.put(channel, handler);
        channel.closeFuture().addListener(_ -> {
            links.remove(channel);
            strangers.remove(channel);
        });
    }

    private void requireStillGood(X509Certificate certificate) throws CertificateException {
        Objects.requireNonNull(credentials).get().peerTrust().requireStillGood(certificate);
    }

    private void meetStranger(Channel channel) {
        if (!(channel.remoteAddress() instanceof InetSocketAddress from)) {
            channel.close();
            return;
        }
        // Past TLS, which would keep the socket for seconds to say its last word.
        strangers.add(channel, from.getAddress()).ifPresent(evicted -> {
            if (evicted.pipeline().firstContext() instanceof ChannelHandlerContext first) {
                first.close();
            }
        });
        channel.pipeline().addFirst(new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object bytes) {
                strangers.heardFrom(channel);
                context.fireChannelRead(bytes);
                context.pipeline().remove(this);
            }
        });
    }

    /** An outage is routine for a train, whose status has the reason for each depot. */
    private synchronized void countQuietly() {
        refusals++;
    }

    /** Now and then only, or a stranger could fill the disk with our log. */
    private synchronized void complain(Channel channel, String reason) {
        refusals++;
        revokedRefusals += reason.endsWith(PeerTrust.IS_REVOKED) ? 1 : 0;
        if (System.nanoTime() - lastComplaintNanos >= COMPLAINT_INTERVAL_NANOS) {
            lastComplaintNanos = System.nanoTime();
            LOG.warn("no link with {}: {} ({} such so far)", channel.remoteAddress(), reason, refusals);
        }
    }
}
