package tideline.lab.bench.stub;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.lab.bench.harness.Testbed;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.measure.Stopwatch;
import tideline.lab.prepare.PreparedFolder;
import tideline.server.certs.Credentials;
import tideline.server.net.LinkMemory;
import tideline.server.net.SocketNetwork;
import tideline.sync.host.Connection;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Role;
import tideline.sync.wire.Codec;
import tideline.sync.wire.Message;
import tideline.sync.wire.Message.Ack;
import tideline.sync.wire.Message.CommonHeads;
import tideline.sync.wire.Message.Heartbeat;
import tideline.sync.wire.Message.Hello;
import tideline.sync.wire.Message.MapAnnouncement;
import tideline.sync.wire.Message.PeerStatus;
import tideline.sync.wire.Message.Refusal;
import tideline.sync.wire.Message.Request;
import tideline.sync.wire.Message.VerdictReply;
import tideline.sync.wire.Message.Writes;

/**
 * A train with no log or store behind it, for when one machine cannot hold enough real ones. It speaks the real
 * protocol over real TLS, so the depot cannot tell. For one thread, which waits for each answer.
 */
public final class StubTrain implements AutoCloseable {
    private static final int PATIENCE_SECONDS = 60;

    /** Once closed it drops what the sockets still report. */
    private final ExecutorService loop = new ThreadPoolExecutor(
            1, 1, 0, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), new ThreadPoolExecutor.DiscardPolicy());

    private final BlockingQueue<Message> inbox = new LinkedBlockingQueue<>();
    private final Codec codec = new Codec();
    private final Stopwatch watch = new Stopwatch();
    private final String name;
    private final SocketNetwork network;
    private @Nullable Connection connection;
    private long stream;
    private volatile boolean isFollowing;

    public StubTrain(Testbed testbed, String name) throws IOException {
        this.name = name;
        try {
            Credentials credentials = new Credentials(testbed.certify(name), name);
            this.network = new SocketNetwork(loop, () -> credentials, true, LinkMemory.withoutDisk());
        } catch (GeneralSecurityException e) {
            throw new IOException(e);
        }
    }

    /** Dials and shakes hands, as a train that holds these writes. */
    public void link(ReplicaProcess depot, ClockMap held) throws IOException, InterruptedException {
        String address = "127.0.0.1:" + depot.spec().link().getPort();
        loop.execute(() -> connection = network.dial(address, new Listener()));
        send(new Hello(
                ProtocolVersions.NEWEST,
                name,
                Role.TRAIN,
                RandomGenerator.getDefault().nextLong(),
                PreparedFolder.MEMBERSHIP));
        await(Hello.class);
        send(new MapAnnouncement(held, false, true, false));
        await(MapAnnouncement.class);
        await(CommonHeads.class);
        send(new CommonHeads(ClockMap.EMPTY, ClockMap.EMPTY));
    }

    /** Asks for a verdict. No transfer starts until it is accepted. */
    public VerdictReply ask(ClockMap held) throws IOException, InterruptedException {
        send(new Request(++stream, held, ClockMap.EMPTY, 0, 0));
        return await(VerdictReply.class);
    }

    /** Takes the depot's stream from here on. Each message is confirmed as it comes, and thrown away. */
    void follow(ClockMap held) throws IOException, InterruptedException {
        isFollowing = true;
        send(new Ack(ask(held).stream(), 0));
    }

    /** Due every second, on a link that is to last. */
    void beat(boolean wantsStream) {
        PeerStatus status = new PeerStatus(ReplicaState.CURRENT, false, wantsStream, List.of(), 0, 0);
        send(new Heartbeat((long) (watch.seconds() * 1000), 0, System.currentTimeMillis(), 0, 0, status));
    }

    public void send(Message message) {
        loop.execute(() -> {
            if (connection != null) {
                connection.send(codec.encode(message));
            }
        });
    }

    /** The next message of this kind. Others are passed over. */
    public <T extends Message> T await(Class<T> kind) throws IOException, InterruptedException {
        while (true) {
            Message message = inbox.poll(PATIENCE_SECONDS, TimeUnit.SECONDS);
            if (message == null || message instanceof Refusal) {
                throw new IOException("%s waited for %s, and got %s".formatted(name, kind.getSimpleName(), message));
            }
            if (kind.isInstance(message)) {
                return kind.cast(message);
            }
        }
    }

    @Override
    public void close() {
        loop.close();
        network.close();
    }

    private final class Listener implements Connection.Listener {
        private long messagesTaken;

        @Override
        public void onBytes(int count) {}

        @Override
        public void onFrame(byte[] frame) {
            switch (codec.decode(frame)) {
                case Writes writes when isFollowing -> send(new Ack(writes.stream(), ++messagesTaken));
                case Message other -> inbox.add(other);
            }
        }

        @Override
        public void onWritable() {}

        @Override
        public void onClosed(String reason) {
            inbox.add(new Refusal(reason));
        }
    }
}
