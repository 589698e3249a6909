package tideline.simulator.scripted.link;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.clock.Verdict;
import tideline.simulator.world.Fleet;
import tideline.simulator.world.Machine;
import tideline.sync.host.Connection;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Role;
import tideline.sync.wire.Codec;
import tideline.sync.wire.Membership;
import tideline.sync.wire.Message;
import tideline.sync.wire.Message.Ack;
import tideline.sync.wire.Message.Ancestry;
import tideline.sync.wire.Message.AncestryWanted;
import tideline.sync.wire.Message.Cancel;
import tideline.sync.wire.Message.Chunk;
import tideline.sync.wire.Message.CommonHeads;
import tideline.sync.wire.Message.End;
import tideline.sync.wire.Message.Heartbeat;
import tideline.sync.wire.Message.Hello;
import tideline.sync.wire.Message.MapAnnouncement;
import tideline.sync.wire.Message.MembershipUpdate;
import tideline.sync.wire.Message.Offer;
import tideline.sync.wire.Message.PeerStatus;
import tideline.sync.wire.Message.Report;
import tideline.sync.wire.Message.ReportWanted;
import tideline.sync.wire.Message.ReportsHeld;
import tideline.sync.wire.Message.Request;
import tideline.sync.wire.Message.RunsRelease;
import tideline.sync.wire.Message.SnapshotSent;
import tideline.sync.wire.Message.VerdictReply;
import tideline.sync.wire.Message.Writes;
import tideline.sync.wire.ReportChanges;
import tideline.sync.wire.Sighting;
import tideline.sync.wire.UpstreamLag;

/**
 * A peer whose every move is spelt out by a fuzzer's bytes: junk, mangled frames, and well-formed messages with wild
 * fields in any order. Random bytes alone would never get past the hello.
 */
final class Impostor implements Connection {
    /** Real things to send out of place: the maps, blocks and snapshot of a replica that is ahead of the victim. */
    record Loot(List<ClockMap> maps, List<byte[]> blocks, List<byte[]> chunks) {}

    private static final long[] WILD = {0, 1, 1, 2, 7, 100, Integer.MAX_VALUE, 1L << 32, (1L << 60) - 1, Long.MAX_VALUE
    };

    static final String CERTIFICATE = "stolen";

    private final Fleet fleet;
    private final Machine victim;
    private final Loot loot;
    private final ByteArrayInputStream moves;
    private final Codec codec = new Codec();
    private Listener listener;
    private Hello greeting;
    private byte[] lastFrame = {};
    private long theirStream;
    private long ourStream;
    private int nextBlock;
    private int nextChunk;
    private boolean closed;

    Impostor(Fleet fleet, Machine victim, Loot loot, ByteArrayInputStream moves) {
        this.fleet = fleet;
        this.victim = victim;
        this.loot = loot;
        this.moves = moves;
    }

    /** Until the moves run out, or the victim hangs up. */
    void play() {
        victim.loop().run(() -> listener = victim.replica().accept(this));
        Stream.of(hello(), announcement(), new CommonHeads(map(), map()))
                .limit(below(8))
                .forEach(this::say);
        while (moves.available() > 0 && !closed) {
            switch (below(24)) {
                case 0 -> deliver(junk());
                case 1 -> deliver(mangled(frameOf(anyMessage())));
                case 2, 3, 4, 5, 6, 7 -> fleet.runFor(Duration.ofMillis(4L * below(256)));
                default -> say(anyMessage());
            }
        }
        fleet.runFor(Duration.ofMillis(4L * below(256)));
        if (!closed) {
            victim.loop().run(() -> listener.onClosed("it hung up"));
        }
    }

    @Override
    public void send(byte[]... parts) {
        byte[] frame = joined(parts);
        // Other kinds may build on a map of ours, which the two codecs remember differently if it was mangled.
        if ("HMR".indexOf(frame[0]) >= 0) {
            Message message = codec.decode(frame);
            greeting = message instanceof Hello hello ? hello : greeting;
            theirStream = message instanceof Request request ? request.stream() : theirStream;
        }
    }

    @Override
    public OptionalLong linkBytesPerSecond() {
        return OptionalLong.empty();
    }

    @Override
    public boolean isWritable() {
        return true;
    }

    @Override
    public String provenName() {
        return null;
    }

    @Override
    public String certificate() {
        return CERTIFICATE;
    }

    /** The last that it sent, as if it had been cut short. */
    @Override
    public byte[] partialFrame() {
        return lastFrame;
    }

    @Override
    public void close() {
        closed = true;
    }

    private Message anyMessage() {
        return switch (below(23)) {
            case 0 -> below(4) > 0 ? announcement() : flag() ? hello() : new MembershipUpdate(membership());
            case 1, 2 -> new Heartbeat(signed(), signed(), signed(), wild(), wild(), status());
            case 3, 4 -> new Request(++ourStream, map(), map(), wild(), wild());
            case 5 -> new Ancestry(ourStream, List.of(new Clock(wild(), "impostor", tags())), flag());
            case 6, 7 -> new Ack(ourStream, below(4) == 0 ? wild() : 0);
            case 8 -> flag() ? new Cancel(ourStream) : new End(theirStream);
            case 9 -> new AncestryWanted(theirStream, map().heads());
            case 10, 11, 12 ->
                new VerdictReply(
                        theirStream, new Verdict(pick(List.of(Verdict.Kind.values())), wild()), wild(), wild(), flag());
            case 13, 14, 15 -> new Writes(theirStream, wild(), flag(), List.of(piece(loot.blocks(), nextBlock++)));
            case 16 -> new Offer(theirStream, wild(), map(), map(), flag() ? 0 : wild());
            case 17, 18 -> new Chunk(theirStream, wild(), piece(loot.chunks(), nextChunk++));
            case 19 -> new SnapshotSent(theirStream);
            default -> fleetNews();
        };
    }

    private Message fleetNews() {
        return switch (below(6)) {
            case 0 -> new RunsRelease(pick(List.of("9.9.9", "", "<b>")));
            case 1 -> new ReportsHeld(List.of(edition(), edition()));
            case 2 -> new ReportWanted(edition());
            default ->
                new Report(new ReportChanges(
                        name(),
                        edition(),
                        flag() ? 0 : wild(),
                        wild(),
                        List.of(edition()),
                        List.of(sighting(), sighting())));
        };
    }

    private ReportChanges.Edition edition() {
        return new ReportChanges.Edition(below(4) == 0 ? greeting.instance() : wild(), wild());
    }

    private Sighting sighting() {
        return new Sighting(
                name(),
                pick(List.of(Sighting.Presence.values())),
                signed(),
                new Sighting.Build(pick(List.of(Role.values())), wild(), below(256), null),
                new Sighting.Progress(pick(List.of(ReplicaState.values())), wild(), wild(), flag() ? name() : null));
    }

    private String name() {
        return pick(List.of("impostor", "train-1", "depot-0", "depot-1"));
    }

    private Hello hello() {
        return new Hello(
                ProtocolVersions.NEWEST,
                pick(List.of("impostor", "train-1", "depot-0")),
                pick(List.of(Role.values())),
                wild(),
                greeting.membership());
    }

    private Membership membership() {
        return new Membership(pick(List.of(Membership.Stage.values())), null, List.of(wild()));
    }

    private MapAnnouncement announcement() {
        return new MapAnnouncement(map(), flag(), flag(), flag());
    }

    private PeerStatus status() {
        List<UpstreamLag> lacks = tags().stream()
                .map(tag -> new UpstreamLag(tag, below(UpstreamLag.MAX_HOPS + 1)))
                .toList();
        return new PeerStatus(pick(List.of(ReplicaState.values())), flag(), below(4) > 0, lacks, below(256), below(2));
    }

    private ClockMap map() {
        List<Tag> heads = new ArrayList<>(pick(loot.maps()).heads());
        heads.addAll(flag() ? tags() : List.of());
        return ClockMap.of(heads);
    }

    private List<Tag> tags() {
        return Stream.generate(() -> new Tag(
                        flag() ? wild() : pick(loot.maps().getLast().heads()).clock(), Math.max(1, wild())))
                .limit(below(3))
                .toList();
    }

    /** Mostly the one that is due, but also one out of turn, or cut short. */
    private byte[] piece(List<byte[]> pieces, int due) {
        byte[] piece = below(4) == 0 ? pick(pieces) : pieces.get(due % pieces.size());
        return below(8) == 0 ? Arrays.copyOf(piece, below(piece.length)) : piece;
    }

    private byte[] mangled(byte[] frame) {
        // A chunk of the simulator's own store has no checksum. The real store's format is fuzzed on its own.
        frame[below(frame[0] == 'S' ? 2 : frame.length)] = (byte) below(256);
        return frame;
    }

    private byte[] junk() {
        byte[] junk = new byte[below(64)];
        moves.readNBytes(junk, 0, junk.length);
        return junk;
    }

    private void say(Message message) {
        deliver(frameOf(message));
    }

    private void deliver(byte[] frame) {
        lastFrame = frame;
        victim.loop().run(() -> {
            if (!closed) {
                listener.onBytes(frame.length);
                listener.onFrame(frame);
            }
        });
    }

    private byte[] frameOf(Message message) {
        return joined(codec.encode(message));
    }

    private static byte[] joined(byte[][] parts) {
        ByteArrayOutputStream frame = new ByteArrayOutputStream();
        Arrays.stream(parts).forEach(frame::writeBytes);
        return frame.toByteArray();
    }

    private long signed() {
        return flag() ? wild() : ~wild();
    }

    private long wild() {
        // The last two end the link wherever they are out of range, so they are rare.
        return WILD[below(8) == 0 ? below(WILD.length) : below(WILD.length - 2)];
    }

    private boolean flag() {
        return below(2) == 1;
    }

    private <T> T pick(List<T> choices) {
        return choices.get(below(choices.size()));
    }

    private int below(int bound) {
        return Math.max(0, moves.read()) % bound;
    }
}
