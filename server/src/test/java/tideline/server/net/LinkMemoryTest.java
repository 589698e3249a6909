package tideline.server.net;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufAllocatorMetricProvider;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tideline.base.budget.DiskBudget;
import tideline.base.budget.DiskShare;
import tideline.server.http.SpoolSpace;
import tideline.sync.host.Connection;

/** Real sockets, with a megabyte for all their frames. */
@Timeout(120)
class LinkMemoryTest {
    private static final int MEGABYTE = 1 << 20;
    private static final int LINKS = 20;

    @TempDir
    Path folder;

    private final ThreadedLoop loop = new ThreadedLoop(Throwable::printStackTrace);
    private final BlockingQueue<Connection> accepted = new LinkedBlockingQueue<>();
    private final BlockingQueue<byte[]> received = new LinkedBlockingQueue<>();
    private final BlockingQueue<String> closed = new LinkedBlockingQueue<>();
    private final List<Socket> peers = new ArrayList<>();
    private SocketNetwork network;

    @AfterEach
    void close() throws Exception {
        for (Socket peer : peers) {
            peer.close();
        }
        network.close();
        loop.halt(Duration.ofSeconds(10));
    }

    @Test
    void unfinishedFramesBeyondTheMemoryWaitOnTheDiskAndHoldUpNoOtherLink() throws Exception {
        link(Long.MAX_VALUE);
        for (int i = 0; i < LINKS; i++) {
            peers.get(i).getOutputStream().write(framed(frame(i)), 0, MEGABYTE);
        }
        for (int i = LINKS - 1; i >= 0; i--) {
            byte[] framed = framed(frame(i));
            peers.get(i).getOutputStream().write(framed, MEGABYTE, framed.length - MEGABYTE);
            assertArrayEquals(frame(i), received.take());
        }
    }

    @Test
    void aFrameThatFitsNeitherInMemoryNorOnTheDiskCostsOnlyItsLink() throws Exception {
        link(0);
        peers.getFirst().getOutputStream().write(framed(frame(0)), 0, MEGABYTE + (100 << 10));
        assertTrue(closed.take().contains("no room"));
        peers.getLast().getOutputStream().write(framed(new byte[20_000]));
        assertEquals(20_000, received.take().length);
    }

    @Test
    void withNoRoomOnTheDiskAFrameThatIsStuckGivesWayToANewOne() throws Exception {
        link(0);
        Connection stuck = accepted.take();
        Connection healthy = accepted.take();
        loop.execute(() -> stuck.send(frame(0)));
        assertEquals(1, peers.get(0).getInputStream().readNBytes(1).length);

        loop.execute(() -> healthy.send(frame(1)));

        byte[] framed = framed(frame(1));
        assertArrayEquals(framed, peers.get(1).getInputStream().readNBytes(framed.length));
        assertTrue(closed.take().contains("gave way"));
    }

    @Test
    void peersThatDoNotReadTakeNoCopyOfTheirFramesInDirectMemory() throws Exception {
        link(Long.MAX_VALUE);
        var allocator = (ByteBufAllocatorMetricProvider) ByteBufAllocator.DEFAULT;
        long before = allocator.metric().usedDirectMemory();
        for (int i = 0; i < LINKS; i++) {
            Connection connection = accepted.take();
            loop.execute(() -> connection.send(frame(0)));
        }
        for (Socket peer : peers) {
            assertEquals(1, peer.getInputStream().readNBytes(1).length);
        }
        long taken = allocator.metric().usedDirectMemory() - before;
        assertTrue(taken < LINKS * frame(0).length / 2, taken + " bytes");
        byte[] framed = framed(frame(0));
        for (Socket peer : peers) {
            assertArrayEquals(
                    Arrays.copyOfRange(framed, 1, framed.length),
                    peer.getInputStream().readNBytes(framed.length - 1));
        }
    }

    private void link(long freeDiskBytes) throws Exception {
        var spools =
                new SpoolSpace(folder, MEGABYTE, new DiskBudget(1L << 40, () -> freeDiskBytes), DiskShare.LINK_SPOOLS);
        network = new SocketNetwork(loop, null, true, new LinkMemory(spools, MEGABYTE, MEGABYTE));
        Channel port = network.bind(Address.parse("127.0.0.1:0"), this::accept);
        port.config().setAutoRead(true);
        for (int i = 0; i < LINKS; i++) {
            peers.add(new Socket("127.0.0.1", ((InetSocketAddress) port.localAddress()).getPort()));
            peers.getLast().getOutputStream().write(framed(new byte[1]));
            received.take();
        }
    }

    private Connection.Listener accept(Connection connection) {
        accepted.add(connection);
        return new Connection.Listener() {
            @Override
            public void onBytes(int count) {}

            @Override
            public void onFrame(byte[] frame) {
                received.add(frame);
            }

            @Override
            public void onWritable() {}

            @Override
            public void onClosed(String reason) {
                closed.add(reason);
            }
        };
    }

    private static byte[] frame(int seed) {
        byte[] frame = new byte[8 * MEGABYTE];
        new SplittableRandom(seed).nextBytes(frame);
        return frame;
    }

    private static byte[] framed(byte[] frame) {
        return ByteBufUtil.getBytes(LinkFrames.encode(frame));
    }
}
