package tideline.server.net;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.server.TestServer.eventually;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import javax.jmdns.JmDNS;
import javax.jmdns.ServiceInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tideline.server.net.DnsPacket.Resource;

@Timeout(120)
class MdnsPresenceTest {
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

    private final String fleet = UUID.randomUUID().toString();

    @Test
    void trainsFindEachOtherThroughAStrangersFloodOfWhichLittleIsKept() throws Exception {
        try (var stranger = DatagramChannel.open(StandardProtocolFamily.INET);
                var front = new MdnsPresence(LOOPBACK, 7001, fleet)) {
            stranger.bind(new InetSocketAddress("127.0.0.66", 0));
            stranger.setOption(StandardSocketOptions.IP_MULTICAST_IF, NetworkInterface.getByInetAddress(LOOPBACK));
            var group = new InetSocketAddress("224.0.0.251", MdnsPresence.PORT);
            for (int i = 0; i < 2_000; i++, Thread.sleep(1)) {
                stranger.send(madeUpTrain(i).toBytes(), group);
            }
            assertTrue(front.browse().size() <= 256);

            try (var rear = new MdnsPresence(LOOPBACK, 7002, fleet);
                    var foreign = new MdnsPresence(LOOPBACK, 7003, "another")) {
                eventually("each is among the first that the other lists", () -> {
                    foreign.browse();
                    List<String> heard = front.browse();
                    return rear.browse().contains("127.0.0.1:7001")
                            && heard.stream().limit(64).anyMatch("127.0.0.1:7002"::equals);
                });
                assertFalse(front.browse().contains("127.0.0.1:7003"));
            }
        }
    }

    @Test
    void namesThatUnpackToMoreThanDnsAllowsAreNotRead() {
        String oneQuestion = "000000000001000000000000";
        for (String name : List.of("c00c", "0161c00c", "0161".repeat(200) + "00", "c0ff")) {
            byte[] packet = HexFormat.of().parseHex(oneQuestion + name + "000c0001");
            assertEquals(Optional.empty(), DnsPacket.read(ByteBuffer.wrap(packet)), name);
        }
    }

    @Test
    void trainsOfThisReleaseAndAnOlderOneFindEachOther() throws Exception {
        try (var older = JmDNS.create(LOOPBACK, "older");
                var newer = new MdnsPresence(LOOPBACK, 7005, fleet)) {
            older.registerService(
                    ServiceInfo.create(MdnsPresence.SERVICE, "older", 7004, 0, 0, Map.of("fleet", fleet)));

            eventually("the older is found", () -> newer.browse().contains("127.0.0.1:7004"));
            eventually("the newer is found", () -> {
                newer.browse();
                return Arrays.stream(older.list(MdnsPresence.SERVICE, 300))
                        .anyMatch(found -> found.getPort() == 7005
                                && fleet.equals(found.getPropertyString("fleet"))
                                && List.of(found.getInetAddresses()).contains(LOOPBACK));
            });
        }
    }

    private static DnsPacket madeUpTrain(int number) {
        byte[] numbers =
                ByteBuffer.allocate(6).putChar(4, (char) (10_000 + number)).array();
        return new DnsPacket(
                0,
                true,
                List.of(),
                List.of(
                        new Resource(
                                "n" + number + "." + MdnsPresence.SERVICE, DnsPacket.SRV, 86_400, numbers, "h.local."),
                        new Resource("h.local.", DnsPacket.A, 86_400, LOOPBACK.getAddress(), "")));
    }
}
