package tideline.simulator.world;

import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteWriter;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.clock.TickSet;
import tideline.clock.Verdict;
import tideline.log.outbox.Parcel;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.simulator.model.Milestone;
import tideline.simulator.model.Violation;
import tideline.simulator.time.VirtualLoop;
import tideline.sync.host.Connection;
import tideline.sync.host.Signatures;
import tideline.sync.host.Signatures.Signature;
import tideline.sync.host.Signatures.Signer;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Role;
import tideline.sync.trust.SignedMap;
import tideline.sync.trust.SignedMapCoder;
import tideline.sync.wire.Codec;
import tideline.sync.wire.Message;
import tideline.sync.wire.ParcelMessage;
import tideline.sync.wire.TrustMessage;

/**
 * One link from a thief, who has a train's certificate and tries one {@link Forgery}. The ledger knows of no such write, so
 * a run fails as soon as any replica logs or parks it. Everything here runs on the victim's loop.
 */
public final class StolenTrain implements Connection {
    public static final String NAME_PREFIX = "stolen-";

    private final Fleet fleet;
    private final Machine victim;
    private final VirtualLoop loop;
    private final Forgery forgery;
    private final String name;
    private final int version;
    private final Signatures signatures;
    private final Codec codec = new Codec();
    private @Nullable Listener listener;
    private boolean hasForged;
    private boolean isClosed;

    /** @param version of the protocol */
    public StolenTrain(Fleet fleet, Machine victim, String name, Forgery forgery, int version) {
        this.fleet = fleet;
        this.victim = victim;
        this.forgery = forgery;
        this.name = name;
        this.version = version;
        loop = victim.loop();
        signatures = new SimulatedSignatures(
                new Signer(name, forgery == Forgery.DEPOT_WITH_NO_ROLE ? null : Role.TRAIN), victim.authority());
        loop.schedule(0, () -> listener = victim.replica().accept(this));
    }

    /** Whether a thief can do no harm at this replica. */
    public static boolean isGuarded(Fleet fleet, Machine victim) {
        return fleet.hasCertificates() && victim.isUp();
    }

    /** Whether it has got as far as its forgery. */
    public boolean hasForged() {
        return hasForged;
    }

    public void hangUp() {
        later(() -> {
            isClosed = true;
            Objects.requireNonNull(listener).onClosed("it hung up");
        });
    }

    @Override
    public void send(byte[]... parts) {
        Message message = codec.decode(frameOf(parts));
        later(() -> on(message));
    }

    private void on(Message message) {
        boolean posesAsDepot = forgery == Forgery.DEPOTS_ROLE || forgery == Forgery.DEPOT_WITH_NO_ROLE;
        switch (message) {
            case Message.Hello hello -> {
                Role role = posesAsDepot ? Role.DEPOT : Role.TRAIN;
                hasForged = posesAsDepot;
                say(new Message.Hello(version, name, role, fleet.random().nextLong(), hello.membership()));
                say(new Message.MapAnnouncement(ClockMap.EMPTY, true, false, false));
            }
            case Message.MapAnnouncement _ when posesAsDepot -> throw new Violation(name + " has passed for a depot");
            case Message.CommonHeads _ -> {
                say(new Message.CommonHeads(ClockMap.EMPTY, ClockMap.EMPTY));
                beat();
            }
            case Message.Request request when !request.newest().isEmpty() -> forge(request);
            default -> {}
        }
    }

    private void forge(Message.Request request) {
        ClockMap newest = request.newest();
        Tag head = newest.heads().get(fleet.random().nextInt(newest.size()));
        String writer = victim.process().lineage().require(head.clock()).writer();
        // Any peer can falsely confirm a write, and a forgery that the victim has since written itself would do so.
        Tag next = new Tag(head.clock(), head.tick() + (writer.equals(victim.toString()) ? 1 << 20 : 1));
        ClockMap claimed = newest.union(ClockMap.of(List.of(next)));
        var opening = new Tag(Clock.idFor(writer, fleet.random().nextLong()), 1);
        Verdict.Kind verdict = forgery == Forgery.SNAPSHOT ? Verdict.Kind.BELOW_CUTOFF : Verdict.Kind.DELTA;
        say(new Message.VerdictReply(request.stream(), new Verdict(verdict, 1), 0, 1, false));
        switch (forgery) {
            case NEW_CLOCK -> stream(request, blockOf(opening, writer));
            case TAKEN_CLOCK_ID -> stream(request, blockOf(opening, name));
            case SNAPSHOT -> offerSnapshot(request, claimed);
            case PARCEL -> {
                if (!hasForged) {
                    offerParcel(Parcel.of(newest, List.of(blockOf(next, writer))));
                }
            }
            case NEXT_TICK, SELF_SIGNED_MAP, BAD_SIGNATURE -> {
                if (!hasForged && forgery != Forgery.NEXT_TICK) {
                    showMap(claimed);
                }
                stream(request, blockOf(next, writer));
            }
            case USER, USER_UNDER_OWN_SIGNATURE, USER_IN_PARCEL -> forgeUser(request, !hasForged);
            case DEPOTS_ROLE, DEPOT_WITH_NO_ROLE -> throw new IllegalStateException("its link never comes up");
        }
        hasForged = true;
        fleet.milestones().count(Milestone.FORGERY);
    }

    private void forgeUser(Message.Request request, boolean maySign) {
        var own = new Tag(Clock.idFor(name, fleet.random().nextLong()), 1);
        Block block = blockOf(own, name, new Key(Key.USERS, "user:thief"));
        if (maySign && forgery == Forgery.USER_IN_PARCEL) {
            offerParcel(Parcel.of(request.newest(), List.of(block)));
            return;
        }
        if (maySign && forgery == Forgery.USER_UNDER_OWN_SIGNATURE) {
            showMap(ClockMap.of(List.of(own)));
        }
        stream(request, block);
    }

    private void stream(Message.Request request, Block block) {
        say(new Message.Writes(request.stream(), 1, false, List.of(block.bytes())));
    }

    private void showMap(ClockMap claimed) {
        Signature signature = SignedMap.sign(claimed, signatures).signature();
        if (forgery == Forgery.BAD_SIGNATURE) {
            Signature depots =
                    new SimulatedSignatures(new Signer("depot-1", Role.DEPOT), victim.authority()).sign(new byte[0]);
            signature = new Signature(depots.certificate(), signature.value());
        }
        say(new TrustMessage.Signed(new SignedMapCoder(ClockMap.EMPTY)
                .write(new SignedMap(claimed, signature, true), new SignedMapCoder.Changes())));
    }

    private void offerParcel(Parcel parcel) {
        var signature = new ByteWriter();
        signatures.sign(parcel.signedBytes()).writeTo(signature);
        var bytes = new ByteWriter();
        parcel.withSignature(signature.toBytes()).writeTo(bytes, ClockMap.EMPTY);
        var writes = new TickSet();
        parcel.blocks().forEach(block -> writes.add(block.ranges()));
        say(new ParcelMessage.Offer(writes, writes, List.of(bytes.toBytes())));
    }

    /** A victim that has begun the snapshot is not ready for it to be offered again, and says so. */
    private void offerSnapshot(Message.Request request, ClockMap claimed) {
        var offer = new Message.Offer(request.stream(), 1, ClockMap.EMPTY, claimed, 0);
        say(offer);
        boolean wasOpen = !isClosed;
        say(offer);
        Violation.unless(wasOpen == !isClosed, "%s has begun a forged snapshot", victim);
    }

    private static Block blockOf(Tag tag, String writer) {
        return blockOf(tag, writer, new Key("junk", "forged"));
    }

    private static Block blockOf(Tag tag, String writer, Key key) {
        var lineage = new Lineage();
        lineage.add(new Clock(tag.clock(), writer, List.of()));
        var write = new Write(tag, 1, Op.PUT, Merge.LATEST, key, List.of(Field.of("by", "1")), List.of());
        return Blocks.encode(List.of(write), lineage).getFirst();
    }

    private void beat() {
        var status = new Message.PeerStatus(ReplicaState.RESTORING, false, true, List.of(), 0, 0);
        say(new Message.Heartbeat(fleet.nowMillis(), Long.MAX_VALUE, victim.wallMillis(), 0, 0, status));
        loop.schedule(Message.Heartbeat.INTERVAL_MILLIS, () -> later(this::beat));
    }

    private void say(Message message) {
        byte[] frame = frameOf(codec.encode(message));
        if (!isClosed) {
            Objects.requireNonNull(listener).onBytes(frame.length);
            listener.onFrame(frame);
        }
    }

    private void later(Runnable step) {
        loop.schedule(1, () -> {
            if (!isClosed) {
                step.run();
            }
        });
    }

    private static byte[] frameOf(byte[][] parts) {
        var frame = new ByteArrayOutputStream();
        Stream.of(parts).forEach(frame::writeBytes);
        return frame.toByteArray();
    }

    @Override
    public boolean isWritable() {
        return true;
    }

    @Override
    public OptionalLong linkBytesPerSecond() {
        return OptionalLong.empty();
    }

    @Override
    public String provenName() {
        return name;
    }

    @Override
    public @Nullable Role provenRole() {
        return signatures.self().role();
    }

    @Override
    public String certificate() {
        return name;
    }

    @Override
    public byte[] partialFrame() {
        return new byte[0];
    }

    @Override
    public void close() {
        isClosed = true;
    }
}
