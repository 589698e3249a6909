package tideline.server.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import tideline.sync.wire.Message.Heartbeat;

/** A depot's sockets, a router whose queue holds six packets, and a crowd of readers, each in a network namespace. */
class FullLinkTest {
    private static final int READERS = 120;
    private static final int PORT = 7500;
    private static final long READING_MILLIS = 25_000;

    private final List<Process> processes = new ArrayList<>();

    @AfterEach
    void stop() {
        processes.forEach(process -> process.destroyForcibly().onExit().join());
    }

    @Test
    void noneOfACrowdThatOverrunsTheQueueFallsSilent() throws Exception {
        assumeTrue(Files.exists(Path.of("/proc/sys/net/ipv4/tcp_rto_max_ms")), "needs Linux 6.15");
        assumeTrue(canShape() || System.getenv("CI") != null, "needs network namespaces, and tc");
        Process depot = start(java(Depot.class));
        Process router = start(List.of("sh", "-c", "echo; exec cat"));
        Process yard = start(java(Yard.class));
        join(depot, router, "10.1.0", "inward");
        join(yard, router, "10.2.0", "outward");
        run(router, "echo 1 > /proc/sys/net/ipv4/ip_forward");
        run(router, "tc qdisc add dev outward root tbf rate 200mbit burst 128k latency 10ms");

        yard.getOutputStream().close();

        assertEquals("0 fell silent", yard.inputReader().readLine());
        assertTrue(depot.isAlive());
    }

    /** Sends every caller as much as its socket takes. */
    static final class Depot {
        private static final byte[] PIECE = new byte[256 << 10];

        static void main() throws IOException {
            SocketThreads.forLinks(CongestionControl.bbr())
                    .bind(
                            Address.parse("0.0.0.0:" + PORT),
                            channel -> channel.eventLoop().execute(() -> feed(channel)))
                    .config()
                    .setAutoRead(true);
            System.out.println();
            System.in.read();
        }

        private static void feed(Channel channel) {
            var _ = channel.writeAndFlush(Unpooled.wrappedBuffer(PIECE)).addListener(written -> {
                if (written.isSuccess()) {
                    channel.eventLoop().execute(() -> feed(channel));
                }
            });
        }
    }

    /** Starts once its input ends. */
    static final class Yard {
        static void main() throws IOException {
            System.out.println();
            System.in.read();
            long endMillis = PacedSocket.nowMillis() + READING_MILLIS;
            AtomicInteger heard = new AtomicInteger();
            try (var readers = Executors.newVirtualThreadPerTaskExecutor()) {
                for (int i = 0; i < READERS; i++) {
                    var _ = readers.submit(() -> heard.addAndGet(isHeardUntil(endMillis) ? 1 : 0));
                }
            }
            System.out.println(READERS - heard.get() + " fell silent");
        }

        private static boolean isHeardUntil(long endMillis) throws IOException {
            try (Socket socket = new Socket()) {
                socket.setReceiveBufferSize(1 << 20);
                socket.setSoTimeout((int) Heartbeat.SILENCE_MILLIS);
                socket.connect(new InetSocketAddress("10.1.0.1", PORT));
                byte[] buffer = new byte[64 << 10];
                while (PacedSocket.nowMillis() < endMillis) {
                    if (socket.getInputStream().read(buffer) < 0) {
                        return false;
                    }
                }
                return true;
            } catch (SocketTimeoutException _) {
                return false;
            }
        }
    }

    private static List<String> java(Class<?> main) {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        String classes = System.getProperty("java.class.path");
        return List.of(java, "--enable-native-access=ALL-UNNAMED", "-cp", classes, main.getName());
    }

    /** In a namespace of its own. Each says with a line that it is there. */
    private Process start(List<String> command) throws IOException {
        List<String> words = new ArrayList<>(List.of("unshare", "--net"));
        words.addAll(command);
        Process process = new ProcessBuilder(words)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        processes.add(process);
        assertEquals("", process.inputReader().readLine());
        return process;
    }

    private static void join(Process host, Process router, String network, String port) throws Exception {
        run(host, "ip link add cable type veth peer name %s netns %d".formatted(port, router.pid()));
        run(host, "ip address add %s.1/24 dev cable && ip link set cable mtu 60000 up".formatted(network));
        run(router, "ip address add %s.2/24 dev %s && ip link set %2$s mtu 60000 up".formatted(network, port));
        run(host, "ip route add default via %s.2".formatted(network));
    }

    private static void run(Process beside, String command) throws Exception {
        Process process = new ProcessBuilder("nsenter", "--net", "--target", "" + beside.pid(), "sh", "-c", command)
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertEquals(0, process.waitFor(), output);
    }

    private static boolean canShape() throws InterruptedException {
        String command = "ip link add one type veth && tc qdisc add dev one root tbf rate 1mbit burst 128k latency 1ms";
        try {
            return new ProcessBuilder("unshare", "--net", "sh", "-c", command)
                            .start()
                            .waitFor()
                    == 0;
        } catch (IOException _) {
            return false;
        }
    }
}
