package tideline.testkit.link;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.util.Random;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class LinkProxyTest {
    private final ServerSocket listener = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
    private final LinkProxy link =
            LinkProxy.to(new InetSocketAddress(listener.getInetAddress(), listener.getLocalPort()));
    private final Socket dialler = dial();
    private final Socket peer = listener.accept();

    LinkProxyTest() throws IOException {}

    @AfterEach
    void close() throws IOException {
        try (listener;
                link;
                dialler) {
            peer.close();
        }
    }

    @Test
    void aShapedLinkDeliversEveryByteNoSoonerThanItsRateAndDelayAllow() throws Exception {
        link.shape(new LinkShape(40, 200));
        byte[] sent = new byte[2_000_000];
        new Random().nextBytes(sent);
        FutureTask<byte[]> received =
                new FutureTask<>(() -> peer.getInputStream().readAllBytes());
        Thread.ofVirtual().start(received);

        long startNanos = System.nanoTime();
        dialler.getOutputStream().write(sent);
        dialler.close();

        assertArrayEquals(sent, received.get());
        assertTrue(System.nanoTime() - startNanos > 480_000_000, "0.4 s to send and 0.1 s to arrive");
        assertEquals(sent.length, link.bytes(Direction.OUT));
        assertEquals(0, link.bytes(Direction.BACK));
    }

    @Test
    void linksThatShareABottleneckTogetherDeliverNoSoonerThanItsRateAllows() throws Exception {
        Bottleneck bottleneck = new Bottleneck();
        bottleneck.setRate(4);
        link.share(bottleneck, true);
        try (LinkProxy second =
                        LinkProxy.to(new InetSocketAddress(listener.getInetAddress(), listener.getLocalPort()));
                Socket secondDialler = new Socket(
                        second.address().getAddress(), second.address().getPort());
                Socket secondPeer = listener.accept()) {
            second.share(bottleneck, false);
            long startNanos = System.nanoTime();

            dialler.getOutputStream().write(new byte[100_000]);
            secondPeer.getOutputStream().write(new byte[100_000]);

            assertEquals(100_000, peer.getInputStream().readNBytes(100_000).length);
            assertEquals(100_000, secondDialler.getInputStream().readNBytes(100_000).length);
            assertTrue(System.nanoTime() - startNanos > 380_000_000, "0.2 s for each");
        }
    }

    @Test
    void aCutHidesBothDataAndACloseUntilItHeals() throws IOException {
        link.cut();
        dialler.getOutputStream().write(7);
        dialler.close();
        assertSilent(peer);

        link.heal();
        assertArrayEquals(new byte[] {7}, peer.getInputStream().readAllBytes());
    }

    @Test
    void aOneWayCutLeavesTheOtherWayOpen() throws IOException {
        link.setCut(Direction.BACK, true);
        peer.getOutputStream().write(1);
        dialler.getOutputStream().write(2);

        assertEquals(2, peer.getInputStream().read());
        assertSilent(dialler);
    }

    @Test
    void aDialThatWasGivenUpDuringACutNeverArrives() throws Exception {
        link.cut();
        try (Socket abandoned = dial()) {
            abandoned.getOutputStream().write(1);
        }
        try (Socket patient = dial()) {
            patient.getOutputStream().write(2);
            listener.setSoTimeout(500);
            assertThrows(SocketTimeoutException.class, listener::accept);

            link.heal();
            listener.setSoTimeout(0);
            try (Socket first = listener.accept()) {
                assertEquals(2, first.getInputStream().read());
            }
        }
    }

    @Test
    void aResetReachesBothEndsEvenThroughACut() {
        link.cut();
        link.reset();

        assertThrows(SocketException.class, () -> dialler.getInputStream().read());
        assertThrows(SocketException.class, () -> peer.getInputStream().read());
    }

    @Test
    void aRefusingLinkResetsOldAndNewConnectionsUntilItStops() throws IOException {
        link.setRefusing(true);

        assertThrows(SocketException.class, () -> peer.getInputStream().read());
        assertThrows(SocketException.class, () -> {
            try (Socket refused = dial()) {
                refused.getInputStream().read();
            }
        });
        link.setRefusing(false);
        assertANewConnectionCarriesBytesBack();
    }

    @Test
    void aBreakAfterSomeBytesEndsOneConnectionAndSparesTheNext() throws IOException {
        link.breakAfter(Direction.BACK, 3);
        peer.getOutputStream().write(new byte[3]);
        assertEquals(3, dialler.getInputStream().readNBytes(3).length);
        assertFalse(link.hasBroken(Direction.BACK));

        peer.getOutputStream().write(4);

        assertEquals(-1, dialler.getInputStream().read());
        assertTrue(link.hasBroken(Direction.BACK));
        assertANewConnectionCarriesBytesBack();
    }

    private void assertANewConnectionCarriesBytesBack() throws IOException {
        try (Socket near = dial();
                Socket far = listener.accept()) {
            far.getOutputStream().write(5);
            assertEquals(5, near.getInputStream().read());
        }
    }

    private Socket dial() throws IOException {
        return new Socket(link.address().getAddress(), link.address().getPort());
    }

    private static void assertSilent(Socket socket) throws IOException {
        socket.setSoTimeout(200);
        assertThrows(SocketTimeoutException.class, () -> socket.getInputStream().read());
        socket.setSoTimeout(0);
    }
}
