package tideline.testkit.link;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** One connection through a {@link LinkProxy}, carried by a few virtual threads. */
final class Relay {
    private interface SocketWork {
        void run() throws IOException, InterruptedException;
    }

    /** How often TCP repeats an unanswered SYN at first. */
    private static final Duration DIAL_RETRY = Duration.ofSeconds(1);

    private static final int DIAL_TIMEOUT_MILLIS = 10_000;

    /** The kernel would otherwise take megabytes of each connection ahead of the bottleneck, which no router does. */
    private static final int SHARED_BUFFER_BYTES = 512 << 10;

    private final Socket dialler;
    private final Socket peer = new Socket();
    private final ProxyLane out;
    private final ProxyLane back;
    private final CountDownLatch ended = new CountDownLatch(1);

    Relay(Socket dialler, ProxyLane out, ProxyLane back) {
        this.dialler = dialler;
        this.out = out;
        this.back = back;
    }

    /** Carries the connection until either end has closed it, and the other has been told. */
    void run(InetSocketAddress target) {
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        try (dialler;
                peer) {
            Pipe outward = new Pipe(out);
            Pipe inward = new Pipe(back);
            threads.execute(() -> quietly(() -> outward.fill(dialler)));
            if (awaitPassage(outward)) {
                dialler.setTcpNoDelay(true);
                peer.setTcpNoDelay(true);
                if (back.isShared()) {
                    peer.setReceiveBufferSize(SHARED_BUFFER_BYTES);
                }
                peer.connect(target, DIAL_TIMEOUT_MILLIS);
                threads.execute(() -> quietly(() -> inward.fill(peer)));
                threads.execute(() -> lastly(() -> outward.drain(peer)));
                threads.execute(() -> lastly(() -> inward.drain(dialler)));
                ended.await();
            }
        } catch (IOException | InterruptedException _) {
            // The peer is not there, which the dialler sees as a close.
        } finally {
            threads.shutdownNow();
        }
    }

    /** Sends both ends a TCP reset at once, whatever is still under way. */
    void reset() {
        // Both before either is closed, or the relay could pass on the first close as an orderly one.
        quietly(() -> dialler.setSoLinger(true, 0));
        quietly(() -> peer.setSoLinger(true, 0));
        quietly(dialler::close);
        quietly(peer::close);
        ended.countDown();
    }

    /**
     * A dial into a cut link gets through with the first repeat of its SYN after the link heals, not at the very
     * instant, which would flatter every time to reconnect. A dial that was given up never reaches the peer.
     */
    private boolean awaitPassage(Pipe outward) throws InterruptedException {
        while (out.isCut() || back.isCut()) {
            Thread.sleep(DIAL_RETRY);
            if (outward.senderGone()) {
                return false;
            }
        }
        Thread.sleep(Duration.ofNanos(3 * out.shape().oneWayNanos())); // SYN, SYN-ACK, ACK
        return true;
    }

    private void lastly(SocketWork task) {
        quietly(task);
        ended.countDown();
    }

    private static void quietly(SocketWork task) {
        try {
            task.run();
        } catch (IOException | InterruptedException _) {
            // Either means that the connection is over, and run() cleans up.
        }
    }
}
