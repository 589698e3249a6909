package tideline.server.net;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tideline.server.TestServer;

@Timeout(120)
class DiallingTest {
    private static final String PEER = "depot-1:7500";

    private final SocketThreads sockets = SocketThreads.forLinks(CongestionControl.bbr());
    private final DialHistory history = new DialHistory();
    private final List<AutoCloseable> opened = new ArrayList<>(List.of(sockets));
    private final List<InetSocketAddress> winners = new CopyOnWriteArrayList<>();

    @AfterEach
    void close() throws Exception {
        for (AutoCloseable each : opened) {
            each.close();
        }
    }

    @Test
    void anAddressThatAcceptsIsFoundBehindOneThatRefusesAndOneThatIsSilent() throws Exception {
        InetSocketAddress good = addressOf(listening());
        race(Duration.ofMinutes(10), refusing(), addressOf(silent()), good, addressOf(silent()))
                .start()
                .get();

        TestServer.eventually("a winner", () -> !winners.isEmpty());
        assertEquals(List.of(good), winners);
    }

    @Test
    void aDialFailsOnceEveryAddressHas() throws Exception {
        AddressRace race = race(Duration.ofMillis(300), addressOf(silent()), refusing());

        var failure = assertThrows(ExecutionException.class, () -> race.start().get());
        assertInstanceOf(ConnectException.class, failure.getCause());
        assertEquals(List.of(), winners);
    }

    @Test
    void aDialOutlastsAHandshakeOfThreeSeconds() throws Exception {
        ServerSocket slow = silent();
        CompletableFuture<Void> dial = history.withTimeout(
                PEER, timeout -> race(timeout, addressOf(slow)).start());
        Thread.sleep(DialHistory.QUICK.plusMillis(200));
        assertFalse(dial.isDone());
        opened.add(slow.accept());

        dial.get(1, TimeUnit.MINUTES);
        TestServer.eventually("a winner", () -> !winners.isEmpty());
    }

    @Test
    void onlyOneDialOfAPeerAtATimeIsPatient() {
        var first = new CompletableFuture<Void>();
        assertEquals(DialHistory.PATIENT, timeoutOf(PEER, first));
        assertEquals(DialHistory.QUICK, timeoutOf(PEER, new CompletableFuture<>()));
        assertEquals(DialHistory.PATIENT, timeoutOf("depot-2:7500", new CompletableFuture<>()));

        first.completeExceptionally(new ConnectException());
        assertEquals(DialHistory.PATIENT, timeoutOf(PEER, new CompletableFuture<>()));
    }

    @Test
    void anAddressThatAcceptsButNeverSpeaksLosesItsPlaceToOneThatDoes() {
        var mute = new InetSocketAddress("127.0.0.2", 7500);
        var good = new InetSocketAddress("127.0.0.3", 7500);
        List<InetSocketAddress> resolved = List.of(mute, good);
        assertEquals(resolved, history.inOrder(PEER, resolved));

        history.onAccepted(PEER, resolved, mute);
        assertEquals(List.of(good, mute), history.inOrder(PEER, resolved));

        history.onAccepted(PEER, resolved, good);
        history.onFirstFrame(PEER, good);
        assertEquals(List.of(good, mute), history.inOrder(PEER, resolved));
    }

    private Duration timeoutOf(String peer, CompletableFuture<Void> dial) {
        List<Duration> given = new ArrayList<>();
        var _ = history.withTimeout(peer, timeout -> {
            given.add(timeout);
            return dial;
        });
        return given.getFirst();
    }

    private AddressRace race(Duration timeout, InetSocketAddress... addresses) {
        return new AddressRace(sockets, List.of(addresses), timeout, (winner, _) -> winners.add(winner));
    }

    private ServerSocket listening() throws IOException {
        var port = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        opened.add(port);
        return port;
    }

    /** Linux drops every SYN for a port whose queue is full, and a backlog of one holds two. */
    private ServerSocket silent() throws IOException {
        ServerSocket port = listening();
        for (int i = 0; i < 2; i++) {
            opened.add(new Socket(port.getInetAddress(), port.getLocalPort()));
        }
        return port;
    }

    /** Bound, so that no other test takes the port, but not listening. */
    private InetSocketAddress refusing() throws IOException {
        var socket = new Socket();
        opened.add(socket);
        socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        return (InetSocketAddress) socket.getLocalSocketAddress();
    }

    private static InetSocketAddress addressOf(ServerSocket port) {
        return (InetSocketAddress) port.getLocalSocketAddress();
    }
}
