package tideline.server.net;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tideline.base.budget.DiskBudget;
import tideline.base.budget.DiskShare;
import tideline.server.http.SpoolSpace;
import tideline.sync.host.Connection;

/** A real socket, whose frames are small and each cost the loop some time. */
@Timeout(120)
class LinkTurnsTest {
    private static final Duration COST = Duration.ofMillis(20);

    private final ThreadedLoop loop = new ThreadedLoop(Throwable::printStackTrace);
    private final LinkMemory memory = new LinkMemory(
            new SpoolSpace(Path.of(""), Long.MAX_VALUE, new DiskBudget(0, () -> 0), DiskShare.LINK_SPOOLS), 1, 1);
    private final SocketNetwork network = new SocketNetwork(loop, null, true, memory);
    private final AtomicInteger seen = new AtomicInteger();
    private final CountDownLatch begun = new CountDownLatch(1);
    private final CompletableFuture<Integer> seenAtTheEnd = new CompletableFuture<>();

    @AfterEach
    void close() throws Exception {
        network.close();
        loop.halt(Duration.ofSeconds(10));
    }

    @Test
    void aFloodOfCostlyFramesKeepsNeitherOtherWorkNorItsOwnEndWaiting() throws Exception {
        var seenByOtherWork = new CompletableFuture<Integer>();
        try (Socket _ = send(1_000)) {
            begun.await();
            loop.execute(() -> seenByOtherWork.complete(seen.get()));
            assertTrue(seenByOtherWork.get() < 500, "other work waited for " + seenByOtherWork.get());
        }
        assertTrue(seenAtTheEnd.get() < 1_000);
    }

    @Test
    void aPeersLastFramesAreSeenBeforeItsEnd() throws Exception {
        send(3).close();

        assertEquals(3, seenAtTheEnd.get());
    }

    @Test
    void framesThatWaitTheirTurnHoldNoneOfTheMemoryThatAllLinksShare() throws Exception {
        try (Socket _ = send(1_000)) {
            begun.await();
            var seenWhenThereIsRoom = new CompletableFuture<Integer>();
            Runnable inTurn = () -> seenWhenThereIsRoom.complete(seen.get());
            if (memory.mayHandOver(0, inTurn)) {
                inTurn.run();
            }
            assertTrue(seenWhenThereIsRoom.get() < 500);
        }
    }

    private Socket send(int frames) throws IOException {
        Channel port = network.bind(Address.parse("127.0.0.1:0"), _ -> new Slow());
        port.config().setAutoRead(true);
        var all = new ByteArrayOutputStream();
        for (int i = 0; i < frames; i++) {
            all.writeBytes(ByteBufUtil.getBytes(LinkFrames.encode(new byte[2])));
        }
        var peer = new Socket("127.0.0.1", ((InetSocketAddress) port.localAddress()).getPort());
        peer.getOutputStream().write(all.toByteArray());
        return peer;
    }

    private final class Slow implements Connection.Listener {
        @Override
        public void onBytes(int count) {}

        @Override
        public void onFrame(byte[] frame) {
            begun.countDown();
            LockSupport.parkNanos(COST.toNanos());
            seen.incrementAndGet();
        }

        @Override
        public void onWritable() {}

        @Override
        public void onClosed(String reason) {
            seenAtTheEnd.complete(seen.get());
        }
    }
}
