package tideline.server.net;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A few threads that serve any number of sockets. */
public final class SocketThreads implements AutoCloseable {
    /** Left alone, the kernel queues megabytes, and on a slow link an acknowledgement waits seconds behind them. */
    private static final long MAX_UNSENT_KERNEL_BYTES = 128 * 1024;

    /** A busy thread comes round only a few times a second, and Netty's 16 would leave a newcomer behind a crowd for long. */
    private static final int MAX_ACCEPTED_AT_ONCE = 256;

    /**
     * TCP doubles its wait after each lost packet, so five losses in a row keep a link quiet until it counts as silent.
     * A crowd of streams on a full link can lose that many. With this bound it takes a dozen.
     */
    private static final int LONGEST_RETRANSMIT_MILLIS = 1_000;

    /** Netty has no name for it, so these are Linux's numbers for the level and the option. */
    static final IntegerUnixChannelOption TCP_RTO_MAX_MS = new IntegerUnixChannelOption("TCP_RTO_MAX_MS", 6, 44);

    private final boolean epoll;
    private final EventLoopGroup threads;
    private final Consumer<Channel> tuning;

    /** By epoll where there is one, since only that can keep the kernel's queue short and choose congestion control. */
    static SocketThreads forLinks(CongestionControl congestionControl) {
        int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);
        var pace = new CrowdPace(PacedSocket.nowMillis());
        return new SocketThreads("links", threadCount, Epoll.isAvailable(), channel -> {
            channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_UNSENT_KERNEL_BYTES);
            congestionControl.applyTo(channel);
            limitBackoff(channel, 0);
            if (Epoll.isAvailable()) {
                PacedSocket.watch(channel, pace);
            }
        });
    }

    /** Never by Netty's epoll, which loses track of a socket that is half closed while reading is paused. */
    public static SocketThreads forClients() {
        return new SocketThreads("http", 2, false, _ -> {});
    }

    private SocketThreads(String name, int threadCount, boolean epoll, Consumer<Channel> tuning) {
        this.tuning = tuning;
        this.epoll = epoll;
        threads = new MultiThreadIoEventLoopGroup(
                threadCount, ThreadedLoop.named(name), epoll ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    }

    /** Takes the port, but accepts nobody until the returned channel is set to read. */
    public Channel bind(Address address, Consumer<Channel> onAccepted) throws IOException {
        ChannelFuture bound = new ServerBootstrap()
                .group(threads)
                .channelFactory(() -> epoll ? new EpollServerSocketChannel() : new NioServerSocketChannel())
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(ChannelOption.AUTO_READ, false)
                .option(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new ServerChannelRecvByteBufAllocator().maxMessagesPerRead(MAX_ACCEPTED_AT_ONCE))
                .childHandler(initializer(onAccepted))
                .bind(address.resolve())
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            String reason = LinkChannelHandler.describe(bound.cause()).replaceFirst("^bind.*: ", "");
            throw new IOException(reason, bound.cause());
        }
        return bound.channel();
    }

    ChannelFuture connect(InetSocketAddress address, Duration timeout, Consumer<Channel> setUp) {
        return new Bootstrap()
                .group(threads)
                .channelFactory(() -> epoll ? new EpollSocketChannel() : new NioSocketChannel())
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, (int) timeout.toMillis())
                .handler(initializer(setUp))
                .connect(address);
    }

    /** Closes every socket. */
    @Override
    public void close() {
        threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(5, TimeUnit.SECONDS);
    }

    static void limitBackoff(Channel channel, int extraMillis) {
        try {
            channel.config().setOption(TCP_RTO_MAX_MS, LONGEST_RETRANSMIT_MILLIS + extraMillis);
        } catch (ChannelException _) {
            // Linux before 6.15 has no such option. A link that then falls silent is dialled again.
        }
    }

    private ChannelInitializer<Channel> initializer(Consumer<Channel> setUp) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                tuning.accept(channel);
                setUp.accept(channel);
            }
        };
    }
}
