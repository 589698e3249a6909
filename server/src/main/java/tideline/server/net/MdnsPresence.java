package tideline.server.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tideline.server.net.DnsPacket.Question;
import tideline.server.net.DnsPacket.Resource;

/**
 * A train's DNS-SD announcement on one interface (RFC 6762 and 6763), and the announcements of other trains that it has
 * heard there. Its own thread deals with each packet before it reads the next, and keeps only {@link HeardTrains}, so a
 * stranger's flood takes no memory. Every question gets the same whole announcement, and only so often.
 */
final class MdnsPresence implements AutoCloseable {
    static final String SERVICE = "_tideline._tcp.local.";
    static final int PORT = 5353;

    private static final String FLEET_KEY = "fleet=";
    private static final int BROWSES_TO_A_QUERY = 3;
    private static final long DIRECT_ANSWER_GAP_MILLIS = 100;

    /** A train that drives off says no goodbye. */
    private static final int TTL_SECONDS = 120;

    /** Random, since a replica's name may be too long for DNS, and is nothing for strangers to know. */
    private final String label = "tideline-" + UUID.randomUUID();

    private final String instance = label + "." + SERVICE;
    private final String host = label + ".local.";
    private final InetAddress local;
    private final @Nullable Integer port;
    private final String fleet;
    private final InetSocketAddress group;
    private final DatagramChannel socket;
    private final HeardTrains heard = new HeardTrains();
    private volatile boolean wasAsked = true;
    private long nextDirectAnswerMillis = nowMillis();
    private int browses;

    /** @param fleet empty if it has no name */
    MdnsPresence(InetAddress local, @Nullable Integer port, String fleet) throws IOException {
        this.local = local;
        this.port = port;
        this.fleet = fleet;
        boolean isIpv4 = local instanceof Inet4Address;
        group = new InetSocketAddress(InetAddress.ofLiteral(isIpv4 ? "224.0.0.251" : "ff02::fb"), PORT);
        NetworkInterface network = interfaceOf(local);
        socket = DatagramChannel.open(isIpv4 ? StandardProtocolFamily.INET : StandardProtocolFamily.INET6);
        try {
            socket.setOption(StandardSocketOptions.SO_REUSEADDR, true);
            socket.setOption(StandardSocketOptions.IP_MULTICAST_IF, network);
            socket.setOption(StandardSocketOptions.IP_MULTICAST_TTL, 255);
            // Bound to the group, it hears nothing from beyond the local network.
            socket.bind(isIpv4 ? group : new InetSocketAddress(PORT));
            socket.join(group.getAddress(), network);
        } catch (IOException e) {
            socket.close();
            throw e;
        }
        Thread.ofPlatform().daemon().name("mdns").start(this::listen);
    }

    /**
     * The other trains' addresses. It is called about once a second, and answers whoever has asked since. It asks again
     * now and then, since nothing tells a train that it has reached a yard.
     */
    List<String> browse() {
        if (browses++ % BROWSES_TO_A_QUERY == 0) {
            send(new DnsPacket(0, false, List.of(new Question(SERVICE, DnsPacket.PTR)), List.of()), group);
        }
        if (wasAsked) {
            wasAsked = false;
            announce(0, List.of(), TTL_SECONDS, group);
        }
        return heard.addresses(nowMillis());
    }

    boolean isOpen() {
        return socket.isOpen();
    }

    @Override
    public void close() {
        announce(0, List.of(), 0, group);
        try {
            socket.close();
        } catch (IOException _) {
            // It is of no more use either way.
        }
    }

    private void listen() {
        ByteBuffer bytes = ByteBuffer.allocate(DnsPacket.MAX_BYTES);
        try (socket) {
            while (true) {
                var sender = (InetSocketAddress) socket.receive(bytes.clear());
                if (DnsPacket.read(bytes.flip()).orElse(null) instanceof DnsPacket packet) {
                    if (packet.isAnswer()) {
                        learn(packet.resources(), sender.getAddress());
                    } else {
                        answer(packet, sender);
                    }
                }
            }
        } catch (IOException _) {
            // It was closed. If that was not asked for, it is replaced.
        }
    }

    private void answer(DnsPacket query, InetSocketAddress asker) {
        List<Question> ours = query.questions().stream()
                .filter(question -> List.of(SERVICE, instance, host).contains(question.name()))
                .limit(1)
                .toList();
        if (!ours.isEmpty() && asker.getPort() == PORT) {
            wasAsked = true;
        } else if (!ours.isEmpty() && nowMillis() >= nextDirectAnswerMillis) {
            // A tool such as dig does not listen to the group.
            nextDirectAnswerMillis = nowMillis() + DIRECT_ANSWER_GAP_MILLIS;
            announce(query.id(), ours, TTL_SECONDS, asker);
        }
    }

    private void announce(int id, List<Question> questions, int ttlSeconds, InetSocketAddress to) {
        if (port == null) {
            return;
        }
        byte[] numbers =
                ByteBuffer.allocate(6).putChar(4, (char) port.intValue()).array();
        byte[] pair = (FLEET_KEY + fleet).getBytes(UTF_8);
        byte[] text = ByteBuffer.allocate(1 + pair.length)
                .put((byte) pair.length)
                .put(pair)
                .array();
        List<Resource> resources = List.of(
                new Resource(SERVICE, DnsPacket.PTR, ttlSeconds, new byte[0], instance),
                new Resource(instance, DnsPacket.SRV, ttlSeconds, numbers, host),
                new Resource(instance, DnsPacket.TXT, ttlSeconds, text, ""),
                new Resource(host, addressType(), ttlSeconds, local.getAddress(), ""));
        send(new DnsPacket(id, true, questions, resources), to);
    }

    private void learn(List<Resource> resources, InetAddress sender) throws UnknownHostException {
        for (Resource service : resources) {
            boolean isAnothers = service.type() == DnsPacket.SRV
                    && service.name().endsWith("." + SERVICE)
                    && !service.name().equals(instance);
            if (isAnothers
                    && find(resources, service.target(), addressType()) instanceof byte[] address
                    && address.length == local.getAddress().length
                    && !isNamedApart(find(resources, service.name(), DnsPacket.TXT))) {
                int itsPort = ByteBuffer.wrap(service.data()).getChar(4);
                heard.add(
                        sender,
                        service.name(),
                        new Address(InetAddress.getByAddress(address).getHostAddress(), itsPort).toString(),
                        nowMillis() + 1000 * Math.min(service.ttlSeconds(), TTL_SECONDS));
            }
        }
    }

    /** A train's text is one string, after a byte for its length. */
    private boolean isNamedApart(byte @Nullable [] text) {
        String pair = text == null || text.length == 0 ? "" : new String(text, 1, text.length - 1, UTF_8);
        String theirs = pair.startsWith(FLEET_KEY) ? pair.substring(FLEET_KEY.length()) : "";
        return !theirs.isEmpty() && !fleet.isEmpty() && !theirs.equals(fleet);
    }

    private static byte @Nullable [] find(List<Resource> resources, String name, int type) {
        for (Resource resource : resources) {
            if (resource.type() == type && resource.name().equals(name)) {
                return resource.data();
            }
        }
        return null;
    }

    private int addressType() {
        return local instanceof Inet4Address ? DnsPacket.A : DnsPacket.AAAA;
    }

    private void send(DnsPacket packet, InetSocketAddress to) {
        try {
            socket.send(packet.toBytes(), to);
        } catch (IOException _) {
            // The network is going down, or the asker's address is made up. It is all said again in seconds.
        }
    }

    /** All of 127.0.0.0/8 is the loopback's, though it lists one address. */
    private static NetworkInterface interfaceOf(InetAddress local) throws IOException {
        InetAddress listed = local.isLoopbackAddress() ? InetAddress.getLoopbackAddress() : local;
        if (NetworkInterface.getByInetAddress(listed) instanceof NetworkInterface network) {
            return network;
        }
        throw new IOException("no interface has the address " + local.getHostAddress());
    }

    private static long nowMillis() {
        return System.nanoTime() / 1_000_000;
    }
}
