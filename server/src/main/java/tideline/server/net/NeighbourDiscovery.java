package tideline.server.net;

import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds other trains on the local network, by multicast DNS. A train's interfaces come and go, so its own thread looks
 * them over every second. What it finds is only a hint of whom to dial: the link's handshake decides whom to trust.
 */
public final class NeighbourDiscovery implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(NeighbourDiscovery.class);
    private static final long INTERVAL_MILLIS = 1_000;

    /** Each is dialled and sent heartbeats, and anyone on the network can announce as many as it likes. */
    private static final int MOST_NEIGHBOURS = 64;

    private final InetAddress scope;
    private final @Nullable Integer port;
    private final String fleet;
    private final Consumer<List<String>> onChange;
    private final Map<InetAddress, MdnsPresence> presences = new HashMap<>();
    private final Thread thread =
            Thread.ofPlatform().daemon().name("neighbour-discovery").unstarted(this::run);
    private List<String> reported = List.of();
    private @Nullable String lastProblem;

    /**
     * @param listening where the train accepts links. If it accepts none, it looks for others but is not announced.
     * @param loopbackOnly whether its links are unprotected, and so may not leave this machine
     * @param onChange is given all the addresses, on this class's thread
     */
    public NeighbourDiscovery(
            @Nullable InetSocketAddress listening,
            boolean loopbackOnly,
            @Nullable String fleet,
            Consumer<List<String>> onChange) {
        InetAddress anywhere = loopbackOnly ? InetAddress.getLoopbackAddress() : new InetSocketAddress(0).getAddress();
        this.scope = listening == null ? anywhere : listening.getAddress();
        this.port = listening == null ? null : listening.getPort();
        this.fleet = fleet == null ? "" : fleet;
        this.onChange = onChange;
        thread.start();
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private void run() {
        try {
            while (true) {
                followInterfaces();
                report();
                Thread.sleep(INTERVAL_MILLIS);
            }
        } catch (InterruptedException _) {
            presences.values().forEach(MdnsPresence::close);
        }
    }

    private void followInterfaces() {
        try {
            List<InetAddress> addresses = localAddresses();
            for (InetAddress address : List.copyOf(presences.keySet())) {
                if (!addresses.contains(address)
                        || !Objects.requireNonNull(presences.get(address)).isOpen()) {
                    Objects.requireNonNull(presences.remove(address)).close();
                }
            }
            for (InetAddress address : addresses) {
                if (!presences.containsKey(address)) {
                    presences.put(address, new MdnsPresence(address, port, fleet));
                }
            }
            lastProblem = null;
        } catch (IOException e) {
            if (!e.toString().equals(lastProblem)) {
                LOG.warn("cannot look for neighbours, and will keep trying: {}", e.toString());
            }
            lastProblem = e.toString();
        }
    }

    private void report() {
        List<String> found = presences.values().stream()
                .flatMap(presence -> presence.browse().stream())
                .distinct()
                .limit(MOST_NEIGHBOURS)
                .sorted()
                .toList();
        if (!found.equals(reported)) {
            reported = found;
            onChange.accept(found);
        }
    }

    private List<InetAddress> localAddresses() throws SocketException {
        if (!scope.isAnyLocalAddress()) {
            return List.of(scope);
        }
        List<InetAddress> addresses = new ArrayList<>();
        for (NetworkInterface each : NetworkInterface.networkInterfaces().toList()) {
            // A point-to-point interface is a modem or a tunnel, and what is beyond it is no neighbour.
            if (each.isUp() && each.supportsMulticast() && !each.isLoopback() && !each.isPointToPoint()) {
                each.inetAddresses()
                        .filter(Inet4Address.class::isInstance)
                        .limit(1)
                        .forEach(addresses::add);
            }
        }
        return addresses;
    }
}
