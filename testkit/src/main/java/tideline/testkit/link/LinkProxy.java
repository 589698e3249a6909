package tideline.testkit.link;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A link that can be cut, reset, slowed, made to flap or to lose packets, and metered. A replica is given {@link #address()} as its peer.
 *
 * <p>A cut is a black hole, as in a tunnel: nothing is refused or closed, and neither data nor a close gets through
 * until the link heals. Thread-safe.
 */
public final class LinkProxy implements AutoCloseable {
    private static final int BACKLOG = 1024;

    private final InetSocketAddress target;
    private final ServerSocket listener;
    private final ProxyLane out = new ProxyLane();
    private final ProxyLane back = new ProxyLane();
    private final Set<Relay> relays = ConcurrentHashMap.newKeySet();

    private volatile boolean refusing;
    private @Nullable Thread flapper;

    private LinkProxy(InetSocketAddress target) throws IOException {
        this.target = target;
        this.listener = new ServerSocket(0, BACKLOG, InetAddress.getLoopbackAddress());
    }

    /** Opens a whole, unshaped link to {@code target} on a free loopback port. */
    public static LinkProxy to(InetSocketAddress target) throws IOException {
        LinkProxy proxy = new LinkProxy(target);
        Thread.ofVirtual().name("link-to-" + target).start(proxy::acceptUntilClosed);
        return proxy;
    }

    public InetSocketAddress address() {
        return new InetSocketAddress(listener.getInetAddress(), listener.getLocalPort());
    }

    public void cut() {
        out.setCut(true);
        back.setCut(true);
    }

    /** Cuts or heals one direction alone. */
    public void setCut(Direction direction, boolean cut) {
        lane(direction).setCut(cut);
    }

    public void heal() {
        out.setCut(false);
        back.setCut(false);
    }

    /** Breaks the connections that exist now. New ones get through as before. */
    public void reset() {
        relays.forEach(Relay::reset);
    }

    /** While it refuses, the link resets the connections that exist and every new one. */
    public void setRefusing(boolean refusing) {
        this.refusing = refusing;
        if (refusing) {
            reset();
        }
    }

    /** Once, ends the connection that would carry more than so many further bytes in that direction. */
    public void breakAfter(Direction direction, long bytes) {
        lane(direction).breakAfter(bytes);
    }

    /** Whether the break that {@link #breakAfter} asked for has happened. */
    public boolean hasBroken(Direction direction) {
        return lane(direction).hasBroken();
    }

    public void shape(LinkShape shape) {
        out.shape(shape);
        back.shape(shape);
    }

    /** Shapes one direction alone. */
    public void shape(Direction direction, LinkShape shape) {
        lane(direction).shape(shape);
    }

    /** From now on this link also crosses the bottleneck, behind which stands either the dialler or its peer. */
    public void share(Bottleneck bottleneck, boolean diallerIsBehind) {
        out.share(diallerIsBehind ? bottleneck.outward : bottleneck.inward);
        back.share(diallerIsBehind ? bottleneck.inward : bottleneck.outward);
    }

    /** From now on the link works for a while, and then resets its connections and all new ones for a while. */
    public synchronized void flap(Duration up, Duration down) {
        if (flapper == null) {
            flapper = Thread.ofVirtual().start(() -> flapUntilInterrupted(up, down));
        }
    }

    public synchronized void stopFlapping() {
        if (flapper != null) {
            flapper.interrupt();
            flapper = null;
        }
    }

    /** A proxy cannot lose packets, but it can stall as TCP does while it sends one again. 0 ends it. */
    public void lose(double shareOfPackets) {
        out.lose(shareOfPackets);
        back.lose(shareOfPackets);
    }

    /** The bytes delivered so far, above TCP. */
    public long bytes(Direction direction) {
        return lane(direction).deliveredBytes();
    }

    @Override
    public void close() throws IOException {
        stopFlapping();
        listener.close();
        reset();
    }

    private ProxyLane lane(Direction direction) {
        return switch (direction) {
            case OUT -> out;
            case BACK -> back;
        };
    }

    private void flapUntilInterrupted(Duration up, Duration down) {
        try {
            while (true) {
                setRefusing(false);
                Thread.sleep(up);
                setRefusing(true);
                Thread.sleep(down);
            }
        } catch (InterruptedException _) {
            refusing = false;
        }
    }

    private void acceptUntilClosed() {
        try {
            while (true) {
                Relay relay = new Relay(listener.accept(), out, back);
                relays.add(relay);
                if (refusing) {
                    relay.reset();
                }
                Thread.ofVirtual().start(() -> {
                    relay.run(target);
                    relays.remove(relay);
                });
            }
        } catch (IOException e) {
            if (!listener.isClosed()) {
                throw new UncheckedIOException("the link to " + target + " stopped accepting", e);
            }
        }
    }
}
