package tideline.server.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/**
 * Connects to whichever of a name's addresses accepts first, as RFC 8305 describes. Each address has a short head start
 * on the next, which it gives up if it fails. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // a failed close needs no more doing
final class AddressRace {
    private static final long HEAD_START_MILLIS = 250;

    private final SocketThreads sockets;
    private final List<InetSocketAddress> addresses;
    private final Duration timeout;
    private final BiConsumer<InetSocketAddress, Channel> setUp;
    private final List<Channel> entrants = new ArrayList<>();
    private final CompletableFuture<Void> outcome = new CompletableFuture<>();
    private int failures;

    /** @param setUp is given the winner on its own thread, before its handlers would hear that it is active */
    AddressRace(
            SocketThreads sockets,
            List<InetSocketAddress> addresses,
            Duration timeout,
            BiConsumer<InetSocketAddress, Channel> setUp) {
        this.sockets = sockets;
        this.addresses = addresses;
        this.timeout = timeout;
        this.setUp = setUp;
    }

    /** The result completes once the race is won or abandoned. If every address fails, it fails as the last one did. */
    CompletableFuture<Void> start() {
        enter(0);
        return outcome;
    }

    /** Leaves the winner alone, if there is one. */
    synchronized void abandon() {
        if (outcome.complete(null)) {
            entrants.stream().filter(Channel::isOpen).toList().forEach(Channel::close);
        }
    }

    private synchronized void enter(int index) {
        if (outcome.isDone() || index != entrants.size() || index == addresses.size()) {
            return;
        }
        InetSocketAddress address = addresses.get(index);
        ChannelFuture connecting = sockets.connect(
                address,
                timeout,
                channel -> channel.pipeline().addLast(new ChannelInboundHandlerAdapter() {
                    @Override
                    public void channelActive(ChannelHandlerContext context) {
                        if (wins(channel)) {
                            setUp.accept(address, channel);
                            context.fireChannelActive();
                            context.pipeline().remove(this);
                        }
                    }
                }));
        entrants.add(connecting.channel());
        connecting.addListener(connected -> {
            if (!connected.isSuccess()) {
                onFailure(connected.cause());
            }
        });
        if (index + 1 < addresses.size() && !connecting.isDone()) {
            CompletableFuture.delayedExecutor(HEAD_START_MILLIS, TimeUnit.MILLISECONDS)
                    .execute(() -> enter(index + 1));
        }
    }

    /** A channel that comes too late has been closed already. */
    private synchronized boolean wins(Channel channel) {
        if (outcome.isDone()) {
            return false;
        }
        entrants.remove(channel);
        abandon();
        return true;
    }

    private synchronized void onFailure(Throwable cause) {
        if (++failures == addresses.size()) {
            outcome.completeExceptionally(cause);
        } else {
            enter(entrants.size());
        }
    }
}
