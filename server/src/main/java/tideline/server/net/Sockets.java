package tideline.server.net;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A few threads that serve any number of sockets: by epoll where there is one, and by the JDK's selector elsewhere. */
public final class Sockets implements AutoCloseable {
    private static final boolean EPOLL = Epoll.isAvailable();

    /** TCP doubles its wait after each lost SYN. Giving up and dialling again finds a restored link sooner. */
    private static final int CONNECT_TIMEOUT_MILLIS = 2_500;

    /** Left alone, the kernel queues megabytes, and on a slow link an acknowledgement waits seconds behind them. */
    private static final long MAX_UNSENT_KERNEL_BYTES = 128 * 1024;

    private final EventLoopGroup threads;

    public Sockets(String name, int threadCount) {
        threads = new MultiThreadIoEventLoopGroup(
                threadCount, ThreadedLoop.named(name), EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    }

    /** Takes the port, but accepts nobody until the returned channel is set to read. */
    public Channel bind(Address address, Consumer<Channel> onAccepted) throws IOException {
        ChannelFuture bound = new ServerBootstrap()
                .group(threads)
                .channelFactory(() -> EPOLL ? new EpollServerSocketChannel() : new NioServerSocketChannel())
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(ChannelOption.AUTO_READ, false)
                .childHandler(initializer(onAccepted))
                .bind(address.resolve())
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            String reason = Receiver.describe(bound.cause()).replaceFirst("^bind.*: ", "");
            throw new IOException(reason, bound.cause());
        }
        return bound.channel();
    }

    ChannelFuture connect(InetSocketAddress address, Consumer<Channel> setUp) {
        return new Bootstrap()
                .group(threads)
                .channelFactory(() -> EPOLL ? new EpollSocketChannel() : new NioSocketChannel())
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .handler(initializer(setUp))
                .connect(address);
    }

    static void keepKernelQueueShort(Channel channel) {
        if (EPOLL) {
            channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_UNSENT_KERNEL_BYTES);
        }
    }

    /** Closes every socket. */
    @Override
    public void close() {
        threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(5, TimeUnit.SECONDS);
    }

    private static ChannelInitializer<Channel> initializer(Consumer<Channel> setUp) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                setUp.accept(channel);
            }
        };
    }
}
