package tideline.server.net;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.Channel;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tideline.server.TestServer;

/** With Reno, which every kernel has and allows and none defaults to, so that the outcome is the same on any host. */
class CongestionControlTest {
    @BeforeEach
    void needsNativeSockets() {
        assumeTrue(Epoll.isAvailable() || System.getenv("CI") != null);
    }

    @Test
    void bothEndsOfALinkUseTheAlgorithm() throws IOException {
        var control = new CongestionControl("reno");
        control.review();

        assertNull(control.warning());
        assertEquals(List.of("reno", "reno"), algorithmsOfALink(control));
    }

    @Test
    void aHostThatLacksTheAlgorithmStillLinksAndIsToldWhatToDo() throws IOException {
        var control = new CongestionControl("nonesuch");
        control.review();

        assertTrue(control.warning().contains("tcp_nonesuch is not loaded. Run deploy/allow-bbr"), control.warning());
        assertEquals(2, algorithmsOfALink(control).size());
    }

    @Test
    void bothEndsOfALinkBoundTheirWaitToRetransmit() throws IOException {
        assumeTrue(Files.exists(Path.of("/proc/sys/net/ipv4/tcp_rto_max_ms")), "needs Linux 6.15");
        assertEquals(
                List.of(1_000, 1_000),
                atBothEndsOfALink(
                        new CongestionControl("reno"), end -> end.config().getOption(SocketThreads.TCP_RTO_MAX_MS)));
    }

    private static List<String> algorithmsOfALink(CongestionControl control) throws IOException {
        return atBothEndsOfALink(control, CongestionControlTest::algorithmOf);
    }

    private static <T> List<T> atBothEndsOfALink(CongestionControl control, Function<Channel, T> setting)
            throws IOException {
        try (SocketThreads sockets = SocketThreads.forLinks(control)) {
            var accepted = new CompletableFuture<Channel>();
            Channel port = sockets.bind(TestServer.ANY_PORT, accepted::complete);
            port.config().setAutoRead(true);
            Channel dialled = sockets.connect((InetSocketAddress) port.localAddress(), DialHistory.QUICK, _ -> {})
                    .syncUninterruptibly()
                    .channel();
            return List.of(setting.apply(dialled), setting.apply(accepted.join()));
        }
    }

    private static String algorithmOf(Channel channel) {
        return StandardCharsets.US_ASCII
                .decode(channel.config().getOption(CongestionControl.OPTION))
                .toString()
                .trim();
    }
}
