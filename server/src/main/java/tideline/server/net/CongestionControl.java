package tideline.server.net;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses the TCP congestion control of links. Linux's default, CUBIC, takes each lost packet for congestion, and a
 * radio link that loses 1% then carries a twentieth of what it could. BBR goes by the rate and delay that it measures.
 * The choice is the sender's, so both ends of a link make it.
 *
 * <p>A kernel may lack BBR, or keep it from unprivileged processes. Links then work as before, and {@link #warning}
 * tells the operator what to do. Thread-safe.
 */
final class CongestionControl {
    private static final Logger LOG = LoggerFactory.getLogger(CongestionControl.class);
    private static final Path SETTINGS = Path.of("/proc/sys/net/ipv4");
    private static final int IPPROTO_TCP = 6;
    private static final int TCP_CONGESTION = 13;
    private static final int NAME_BYTES = 16;

    static final RawUnixChannelOption OPTION =
            new RawUnixChannelOption("TCP_CONGESTION", IPPROTO_TCP, TCP_CONGESTION, NAME_BYTES);

    private final String algorithm;
    private volatile @Nullable String warning;

    static CongestionControl bbr() {
        return new CongestionControl("bbr");
    }

    CongestionControl(String algorithm) {
        this.algorithm = algorithm;
    }

    /** What this host denies its links, and the remedy. Null if nothing, as of the last {@link #review}. */
    @Nullable
    String warning() {
        return warning;
    }

    /** Tries a socket of its own, and logs any change. Returns whether the algorithm has just become available. */
    synchronized boolean review() {
        String obstacle = findObstacle();
        String before = warning;
        warning = obstacle == null ? null : describe(obstacle);
        if (warning != null && !warning.equals(before)) {
            LOG.warn("{}", warning);
        }
        boolean repaired = before != null && warning == null;
        if (repaired) {
            LOG.info("links now use the congestion control {}", algorithm);
        }
        return repaired;
    }

    /** Returns whether the socket now uses the algorithm. It may be changed at any point in a connection's life. */
    boolean applyTo(Channel channel) {
        ByteBuffer name = ByteBuffer.allocate(NAME_BYTES).put(0, algorithm.getBytes(US_ASCII));
        try {
            return channel.config().setOption(OPTION, name);
        } catch (ChannelException _) {
            return false;
        }
    }

    private @Nullable String findObstacle() {
        if (setting("tcp_congestion_control").contains(algorithm)) {
            return null;
        }
        if (!Epoll.isAvailable()) {
            return "on this platform a socket can only have the host's default";
        }
        if (isGranted()) {
            return null;
        }
        return setting("tcp_available_congestion_control").contains(algorithm)
                ? "it is not in net.ipv4.tcp_allowed_congestion_control"
                : "the kernel module tcp_" + algorithm + " is not loaded";
    }

    private boolean isGranted() {
        try {
            var probe = new EpollSocketChannel();
            boolean granted = applyTo(probe);
            probe.fd().close();
            return granted;
        } catch (ChannelException | IOException _) {
            // No socket to be had just now, which says nothing new about the algorithm.
            return warning == null;
        }
    }

    private String describe(String obstacle) {
        return ("links cannot use the TCP congestion control %s, so one that loses packets will be many times slower:"
                        + " %s. Run deploy/allow-bbr as root on this host; no restart is needed")
                .formatted(algorithm, obstacle);
    }

    private static List<String> setting(String name) {
        try {
            return List.of(Files.readAllLines(SETTINGS.resolve(name)).getFirst().split(" ", -1));
        } catch (IOException _) {
            return List.of();
        }
    }
}
