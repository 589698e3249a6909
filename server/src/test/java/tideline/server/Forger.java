package tideline.server;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.Checksums;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.clock.Verdict;
import tideline.log.outbox.Parcel;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.record.merge.RecordState;
import tideline.record.page.NumberedHeads;
import tideline.record.page.PageWriter;
import tideline.server.net.Address;
import tideline.store.row.RowKeys;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Role;
import tideline.sync.wire.Codec;
import tideline.sync.wire.Message;
import tideline.sync.wire.ParcelMessage;
import tideline.sync.wire.TrustMessage;

/** A member that speaks the link protocol by hand, as the thief of a train could. */
final class Forger implements AutoCloseable {
    private final Socket socket;
    private final Codec codec = new Codec();
    private final Lineage lineage = new Lineage();
    private final ClockMap victimsMap;
    private long stream;
    private long messages;

    /** @param claimed the map that it says it holds */
    Forger(TestServer victim, ClockMap claimed) throws IOException {
        this(victim, claimed, Role.TRAIN);
    }

    Forger(TestServer victim, ClockMap claimed, Role role) throws IOException {
        this(victim, claimed, role, ProtocolVersions.NEWEST);
    }

    Forger(TestServer victim, ClockMap claimed, Role role, int version) throws IOException {
        this(new Socket(), victim, claimed, role, version);
    }

    /** @param tls the stolen train's folder of certificates */
    Forger(TestServer victim, Path tls) throws IOException {
        this(secureSocket(tls), victim, ClockMap.EMPTY, Role.TRAIN, ProtocolVersions.NEWEST);
    }

    private Forger(Socket socket, TestServer victim, ClockMap claimed, Role role, int version) throws IOException {
        this.socket = socket;
        socket.connect(Address.parse(victim.listenAddress()).resolve());
        socket.setSoTimeout(60_000);
        Message.Hello hello = next(Message.Hello.class);
        codec.agreeOn(version);
        send(new Message.Hello(version, "stolen", role, socket.getLocalPort(), hello.membership()));
        send(new Message.MapAnnouncement(claimed, false, true, false));
        victimsMap = next(Message.MapAnnouncement.class).newest();
        send(new Message.CommonHeads(ClockMap.EMPTY, ClockMap.EMPTY));
        send(new Message.Revoked(0, List.of()));
        beat();
    }

    static Write put(long clock, long tick, long stamp, String id) {
        return new Write(
                new Tag(clock, tick),
                stamp,
                Op.PUT,
                Merge.LATEST,
                new Key("notes", id),
                List.of(Field.of("by", "\"thief\"")),
                List.of());
    }

    ClockMap victimsMap() {
        return victimsMap;
    }

    /** Clocks that are not in its lineage are made up. */
    Block blockOf(List<Write> writes) {
        writes.forEach(write -> lineage.add(new Clock(write.tag().clock(), "stolen", List.of())));
        return Blocks.encode(writes, lineage).getFirst();
    }

    /** The first write of a clock that is defined so, whatever it has been before. Its parents are of the same writer. */
    static byte[] opening(Clock clock, String id) {
        Lineage own = new Lineage();
        clock.parents().forEach(parent -> own.add(new Clock(parent.clock(), clock.writer(), List.of())));
        own.add(clock);
        return Blocks.encode(List.of(put(clock.id(), 1, 1, id)), own).getFirst().bytes();
    }

    /** Begins a snapshot that has these clocks, and never ends it. */
    void plant(Clock... clocks) throws IOException {
        ClockMap map = ClockMap.of(
                Stream.of(clocks).map(clock -> new Tag(clock.id(), 1)).toList());
        insistOnASnapshot();
        send(new Message.Offer(stream, 1, ClockMap.EMPTY, map, 0));
        var start = new ByteWriter().fixedLong(1);
        map.writeTo(start);
        send(new Message.Chunk(stream, 9, chunk(0, 0, start)));
        send(new Message.Chunk(stream, 9, chunk(1, 1, new ByteWriter().list(List.of(clocks), Clock::writeTo))));
        beat();
    }

    /** Asks for writes with a map that has these clocks, and defines them when it is asked to. */
    void explain(List<Clock> clocks) throws IOException {
        ClockMap map = ClockMap.of(List.of(new Tag(clocks.getLast().id(), 1)));
        send(new Message.Request(1, map, map, 0, 0));
        next(Message.AncestryWanted.class);
        send(new Message.Ancestry(1, clocks, true));
        next(Message.VerdictReply.class);
    }

    /** Asks for writes, and says that it lacks some before it defines the clock that it is asked about. Waits for the verdict. */
    void explainAfterLacking(Tag lacked, Clock unknown) throws IOException {
        ClockMap map = ClockMap.of(List.of(lacked, new Tag(unknown.id(), 1)));
        send(new Message.Request(1, map, map, 0, 0));
        next(Message.AncestryWanted.class);
        send(new Message.Lacking(ClockMap.of(List.of(lacked))));
        send(new Message.Ancestry(1, List.of(unknown), true));
        next(Message.VerdictReply.class);
    }

    /** Whether the victim logged it. If not, it has ended the link. */
    boolean upload(byte[] block) throws IOException {
        try {
            if (messages == 0) {
                answer(Verdict.Kind.DELTA);
            }
            send(new Message.Writes(stream, ++messages, false, List.of(block)));
            while (next(Message.Ack.class).messages() < messages) {
                beat();
            }
            return true;
        } catch (EOFException | SocketException _) {
            return false;
        }
    }

    /** In one message, and without waiting for the victim to log them. */
    void push(List<byte[]> blocks) throws IOException {
        answer(Verdict.Kind.DELTA);
        send(new Message.Writes(stream, ++messages, false, blocks));
    }

    /** Of no records at all, and with every tombstone reclaimed. Returns once the victim says that it holds that map. */
    void installSnapshotOf(ClockMap map, Clock... madeUp) throws IOException {
        answer(Verdict.Kind.BELOW_CUTOFF);
        sendChunksOf(map, reclaimedChunk(map), madeUp);
        while (next(Message.MapAnnouncement.class).newest().equals(victimsMap)) {
            beat();
        }
    }

    /**
     * Sends a snapshot of no records, and returns once the victim has asked for writes again or has ended the link.
     *
     * @param reclaimed the values of these writes count as removed, since the snapshot lacks them
     */
    void sendSnapshotOf(ClockMap map, ClockMap reclaimed, Clock... madeUp) throws IOException {
        sendSnapshotOf(map, reclaimedChunk(reclaimed), madeUp);
    }

    /** The same, for a snapshot that adds the first write of a clock. */
    void sendSnapshotOf(Write write, Clock madeUp) throws IOException {
        ClockMap map = victimsMap.union(ClockMap.of(List.of(write.tag())));
        var page = new PageWriter(new NumberedHeads(map), new ByteWriter());
        byte[] key = RowKeys.of(write.key());
        byte[] state = RecordState.of(write).bytes();
        page.add(key, 0, key.length, state, 0, state.length);
        sendSnapshotOf(map, chunk(2, 2, new ByteWriter().raw(page.pack())), madeUp);
    }

    /** Returns whether the victim keeps it. */
    boolean offer(Parcel parcel) throws IOException {
        var bytes = new ByteWriter();
        parcel.writeTo(bytes, ClockMap.EMPTY);
        send(new ParcelMessage.Offer(parcel.writes(), parcel.writes(), List.of(bytes.toBytes())));
        return !next(ParcelMessage.ParcelAck.class).kept().isEmpty();
    }

    private void sendSnapshotOf(ClockMap map, byte[] contents, Clock... madeUp) throws IOException {
        insistOnASnapshot();
        try {
            sendChunksOf(map, contents, madeUp);
            next(Message.Request.class);
        } catch (EOFException | SocketException _) {
            // It has refused a chunk.
        }
    }

    /** A depot turns a snapshot down at first, while its peer depot may yet answer. */
    private void insistOnASnapshot() throws IOException {
        do {
            beat();
            answer(Verdict.Kind.BELOW_CUTOFF);
        } while (!(next(Message.ToSource.class) instanceof Message.Ack));
    }

    private static byte[] reclaimedChunk(ClockMap removed) {
        var out = new ByteWriter();
        removed.writeTo(out);
        return chunk(9, 2, out.oneByte(0));
    }

    private void sendChunksOf(ClockMap map, byte[] contents, Clock... madeUp) throws IOException {
        send(new Message.Offer(stream, 1, ClockMap.EMPTY, map, 0));
        var start = new ByteWriter().fixedLong(1);
        map.writeTo(start);
        send(new Message.Chunk(stream, 4, chunk(0, 0, start)));
        send(new Message.Chunk(stream, 4, chunk(1, 1, new ByteWriter().list(List.of(madeUp), Clock::writeTo))));
        send(new Message.Chunk(stream, 4, contents));
        send(new Message.Chunk(stream, 4, chunk(5, 3, new ByteWriter())));
        send(new Message.SnapshotSent(stream));
    }

    /** By a snapshot that removes nothing. */
    void raiseCutoffTo(ClockMap map) throws IOException {
        insistOnASnapshot();
        send(new Message.Offer(stream, 2, ClockMap.EMPTY, map, 0));
        var start = new ByteWriter().fixedLong(1);
        map.writeTo(start);
        send(new Message.Chunk(stream, 2, chunk(0, 0, start)));
        send(new Message.Chunk(stream, 2, chunk(5, 1, new ByteWriter())));
        send(new Message.SnapshotSent(stream));
        while (next(Message.MapAnnouncement.class).newest().equals(victimsMap)) {
            beat();
        }
    }

    /** Answers the victim's comparison: all of its writes differ, and these are the others. */
    void showOtherWrites(List<byte[]> copies) throws IOException {
        int asked = next(Message.CompareWrites.class).hashes().size();
        send(new Message.WritesCompared(0, asked, copies));
    }

    /** Returns once the victim is holding back what was pushed. */
    void awaitRequestForSignature() throws IOException {
        next(TrustMessage.SignatureWanted.class);
    }

    /** Says nothing more, until the victim ends the link. */
    void awaitEnd() throws IOException {
        try {
            socket.getInputStream().transferTo(OutputStream.nullOutputStream());
        } catch (SocketException _) {
            // A reset ends it too.
        }
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    private static Socket secureSocket(Path tls) throws IOException {
        var context = (JdkSslContext) SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .keyManager(
                        tls.resolve("cert.pem").toFile(), tls.resolve("key.pem").toFile())
                .trustManager(tls.resolve("ca.pem").toFile())
                .build();
        return context.context().getSocketFactory().createSocket();
    }

    private static byte[] chunk(int kind, int number, ByteWriter payload) {
        var out = new ByteWriter()
                .oneByte(5)
                .oneByte(kind)
                .fixedLong(1)
                .varLong(number)
                .raw(payload.toBytes());
        return out.fixedInt(Checksums.of(out.buffer(), 0, out.size())).toBytes();
    }

    private void answer(Verdict.Kind kind) throws IOException {
        stream = next(Message.Request.class).stream();
        send(new Message.VerdictReply(stream, new Verdict(kind, 1), 0, 1, false));
    }

    private void beat() throws IOException {
        var status = new Message.PeerStatus(ReplicaState.CURRENT, false, true, List.of(), 0, 0);
        send(new Message.Heartbeat(0, Long.MAX_VALUE, 0, 0, 0, status));
    }

    private void send(Message message) throws IOException {
        var frame = new ByteWriter();
        Stream.of(codec.encode(message)).forEach(frame::raw);
        socket.getOutputStream().write(new ByteWriter().sized(frame.toBytes()).toBytes());
    }

    private <T extends Message> T next(Class<T> kind) throws IOException {
        var in = new DataInputStream(socket.getInputStream());
        while (true) {
            int length = 0;
            for (int shift = 0, next = 0x80; next >= 0x80; shift += 7) {
                next = in.readUnsignedByte();
                length |= (next & 0x7f) << shift;
            }
            byte[] frame = new byte[length];
            in.readFully(frame);
            Message message = codec.decode(frame);
            if (kind.isInstance(message)) {
                return kind.cast(message);
            }
            if (message instanceof Message.CompareWrites || message instanceof Message.ProbeWrites) {
                send(new Message.WritesCompared(0, 0, List.of()));
            }
        }
    }
}
