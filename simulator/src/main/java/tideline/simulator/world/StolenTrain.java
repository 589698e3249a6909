package tideline.simulator.world;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.UUID;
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
import tideline.record.Replaced;
import tideline.record.Write;
import tideline.record.block.BaseMap;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.record.block.Needs;
import tideline.record.block.Seal;
import tideline.simulator.model.Milestone;
import tideline.simulator.model.Violation;
import tideline.simulator.time.VirtualLoop;
import tideline.sync.host.Connection;
import tideline.sync.host.FeatureLevel;
import tideline.sync.host.Keyring;
import tideline.sync.host.Signatures;
import tideline.sync.host.Signatures.Signature;
import tideline.sync.host.Signatures.Signer;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Role;
import tideline.sync.trust.SignedMap;
import tideline.sync.trust.SignedMapCoder;
import tideline.sync.trust.SignedMapFile;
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

    private static final Signatures DEPOT = new SimulatedSignatures(new Signer("depot-1", Role.DEPOT));
    private static final List<Forgery> SNAPSHOTS =
            List.of(Forgery.SNAPSHOT, Forgery.SELF_SIGNED_MAP, Forgery.BADLY_SIGNED_MAP);

    /** @param writer of a write in the map that the victim lacks */
    private record Loot(List<SignedMap> signed, Tag lacked, String writer) {}

    private final Fleet fleet;
    private final Machine victim;
    private final VirtualLoop loop;
    private final Forgery forgery;
    private final String name;
    private final int version;
    private final Signatures signatures;
    private final Codec codec = new Codec();
    private @Nullable Listener listener;
    private final SignedMapCoder maps = new SignedMapCoder(ClockMap.EMPTY);
    private @Nullable Loot loot;
    private @Nullable Tag taken;
    private final List<Message> introductions = new ArrayList<>();
    private List<Block> realBlocks = List.of();
    private boolean hasForged;
    private boolean isClosed;

    /** @param version of the protocol. The previous one has no signatures, which must not help. */
    public StolenTrain(Fleet fleet, Machine victim, String name, Forgery forgery, int version) {
        this.fleet = fleet;
        this.victim = victim;
        this.forgery = forgery;
        this.name = name;
        this.version = version;
        loop = victim.loop();
        signatures =
                new SimulatedSignatures(new Signer(name, forgery == Forgery.DEPOT_WITH_NO_ROLE ? null : Role.TRAIN));
        loop.schedule(0, () -> listener = victim.replica().accept(this));
    }

    /** Whether a thief can do no harm at this replica. */
    public static boolean isGuarded(Fleet fleet, Machine victim) {
        return fleet.hasCertificates() && victim.isUp() && victim.status().featureLevel() >= FeatureLevel.SIGNED;
    }

    /** It first shows the map that this depot signs for any train, and then forges a real write of that depot's which the victim lacks. */
    public void useMapOf(Machine depot) {
        ClockMap held = victim.process().log().extent().newest();
        ClockMap signed = depot.process().log().extent().newest();
        long clock =
                signed.writtenBy(depot.toString(), depot.process().lineage()).clock(0);
        var lacked = new Tag(clock, held.headTick(clock) + 1);
        Violation.unless(lacked.tick() <= signed.headTick(clock), "%s lacks no write of %s", victim, depot);
        loot = new Loot(List.of(SignedMap.sign(signed, signed, DEPOT)), lacked, depot.toString());
    }

    /** After {@link #useMapOf}: it forges the next write of another writer instead, which that map need not cover. */
    public void forgeNextWriteOf(Machine writer) {
        Tag last = victim.process()
                .log()
                .extent()
                .newest()
                .writtenBy(writer.toString(), victim.process().lineage())
                .heads()
                .getFirst();
        loot = new Loot(
                Objects.requireNonNull(loot).signed(), new Tag(last.clock(), last.tick() + 1), writer.toString());
    }

    /** As {@link #useMapOf}, but with the maps that are really on a train's disk. */
    public void useMapsOnDiskOf(Machine train, Machine depot) {
        useMapOf(depot);
        List<SignedMap> signed = new SignedMapFile(train.process().outbox().folder()).load();
        Tag lacked = Objects.requireNonNull(loot).lacked();
        Violation.unless(
                signed.stream().anyMatch(map -> map.writes().headTick(lacked.clock()) >= lacked.tick()),
                "%s has no signed map with %s",
                train,
                lacked);
        loot = new Loot(signed, lacked, depot.toString());
    }

    /**
     * In place of its forgery, it passes on these real blocks with the certificates and base maps on a train's disk. They go
     * in a parcel for {@link Forgery#PARCEL}, and otherwise in a stream.
     */
    public void relay(List<Block> blocks, Machine train) {
        realBlocks = blocks;
        var keyring = new Keyring(() -> signatures, train.process().outbox());
        BaseMap last = BaseMap.of(ClockMap.EMPTY);
        for (Seal seal :
                blocks.stream().flatMap(block -> block.seals().stream()).toList()) {
            introductions.add(new TrustMessage.Certificate(Objects.requireNonNull(keyring.certificateOf(seal.key()))));
            if (seal.needs().baseId() instanceof UUID id) {
                var base = new BaseMap(
                        id, Objects.requireNonNull(keyring.baseMaps().find(id)));
                introductions.add(new TrustMessage.Base(keyring.baseMaps().changes(base, last)));
                last = base;
            }
        }
    }

    /** In place of its forgery, it offers a parcel that opens one of this writer's ids under its own name. */
    public void takeClockOf(String writer) {
        taken = new Tag(Clock.idFor(writer, fleet.random().nextLong()), 1);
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
                if (taken != null) {
                    offerParcel(ClockMap.EMPTY, sealed(blockOf(taken, name)));
                    hasForged = true;
                }
            }
            case Message.Request _ when taken != null -> {}
            case Message.Request request when !realBlocks.isEmpty() -> passOn(request);
            case Message.Request request when !request.newest().isEmpty() -> forge(request);
            default -> {}
        }
    }

    private void forge(Message.Request request) {
        ClockMap newest = request.newest();
        Tag head = newest.heads().get(fleet.random().nextInt(newest.size()));
        String writer = loot != null
                ? loot.writer()
                : victim.process().lineage().require(head.clock()).writer();
        // Any peer can falsely confirm a write, and a forgery that the victim has since written itself would do so.
        Tag next = loot != null
                ? loot.lacked()
                : new Tag(head.clock(), head.tick() + (writer.equals(victim.toString()) ? 1 << 20 : 1));
        ClockMap claimed = newest.union(ClockMap.of(List.of(next)));
        var opening = new Tag(Clock.idFor(writer, fleet.random().nextLong()), 1);
        var own = new Tag(Clock.idFor(name, fleet.random().nextLong()), 1);
        Verdict.Kind verdict = SNAPSHOTS.contains(forgery) ? Verdict.Kind.BELOW_CUTOFF : Verdict.Kind.DELTA;
        say(new Message.VerdictReply(request.stream(), new Verdict(verdict, 1), 0, 1, false));
        if (loot != null && !hasForged) {
            loot.signed().forEach(this::show);
        }
        switch (forgery) {
            case NEW_CLOCK -> stream(request, blockOf(opening, writer));
            case TAKEN_CLOCK_ID -> stream(request, sealed(blockOf(opening, name)));
            case SNAPSHOT -> offerSnapshot(request, claimed);
            case SELF_SIGNED_MAP, BADLY_SIGNED_MAP -> {
                showMap(claimed);
                offerSnapshot(request, claimed);
            }
            case PARCEL -> offerParcel(newest, sealed(blockOf(next, writer)));
            case HELD_TAG_IN_PARCEL -> offerParcel(newest, sealed(blockOf(head, writer)), sealed(blockOf(own, name)));
            case NEXT_TICK -> stream(request, blockOf(next, writer));
            case SELF_SEALED -> stream(request, sealed(blockOf(next, writer)));
            case BAD_SIGNATURE, MOVED_SEAL, ALTERED_PART -> stream(request, withDepotsSeal(next, writer));
            case UNUSED_TICKS -> stream(request, sealed(blockOf(deleteReaching(head.clock(), own), name)));
            case USER -> stream(request, sealed(blockOf(put(own, Key.USERS), name)));
            case USER_IN_PARCEL -> offerParcel(newest, sealed(blockOf(put(own, Key.USERS), name)));
            case DEPOTS_ROLE, DEPOT_WITH_NO_ROLE -> throw new IllegalStateException("its link never comes up");
        }
        hasForged = true;
        fleet.milestones().count(Milestone.FORGERY);
    }

    private void passOn(Message.Request request) {
        say(new Message.VerdictReply(request.stream(), new Verdict(Verdict.Kind.DELTA, 1), 0, 1, false));
        introductions.forEach(this::say);
        introductions.clear();
        if (forgery == Forgery.PARCEL) {
            offerParcel(ClockMap.EMPTY, realBlocks.toArray(Block[]::new));
        } else {
            stream(request, realBlocks.toArray(Block[]::new));
        }
        hasForged = true;
    }

    private void stream(Message.Request request, Block... blocks) {
        say(new Message.Writes(
                request.stream(), 1, false, Stream.of(blocks).map(Block::bytes).toList()));
    }

    private void showMap(ClockMap claimed) {
        if (version != ProtocolVersions.NEWEST || hasForged) {
            return;
        }
        Signature signature = SignedMap.sign(claimed, claimed, signatures).signature();
        if (forgery == Forgery.BADLY_SIGNED_MAP) {
            signature = new Signature(DEPOT.sign(new byte[0]).certificate(), signature.value());
        }
        show(new SignedMap(claimed, claimed, signature));
    }

    private void show(SignedMap map) {
        say(new TrustMessage.Signed(maps.write(map, new SignedMapCoder.Changes())));
    }

    private Block sealed(Block block) {
        return block.withSeal(sealOf(block, signatures));
    }

    /** Any member is sent real writes with a depot's seal. That is played here by sealing another write of the same tag. */
    private Block withDepotsSeal(Tag tag, String writer) {
        Block real = blockOf(put(tag, "real"), writer);
        Block forged = blockOf(tag, writer);
        Seal depots = sealOf(real, DEPOT);
        byte[] signature = (forgery == Forgery.BAD_SIGNATURE ? sealOf(forged, signatures) : depots).signature();
        return forged.withSeal(
                new Seal(depots.key(), signature, Needs.NONE, forgery == Forgery.ALTERED_PART ? real : null));
    }

    private Seal sealOf(Block block, Signatures signer) {
        Signature signature = signer.sign(Keyring.statementOf(block, Needs.NONE));
        if (version == ProtocolVersions.NEWEST) {
            say(new TrustMessage.Certificate(signature.certificate()));
        }
        return Keyring.sealOf(signature, Needs.NONE, signer);
    }

    private void offerParcel(ClockMap needs, Block... blocks) {
        if (version != ProtocolVersions.NEWEST || hasForged) {
            return;
        }
        Parcel parcel = Parcel.of(needs, List.of(blocks));
        var bytes = new ByteWriter();
        parcel.writeTo(bytes, ClockMap.EMPTY);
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

    private static Write put(Tag tag, String collection) {
        return new Write(
                tag, 1, Op.PUT, Merge.LATEST, new Key(collection, "forged"), List.of(Field.of("by", "1")), List.of());
    }

    private static Write deleteReaching(long clock, Tag tag) {
        var unused = new Replaced(new Tag(clock, 1L << 43), List.of(), true);
        return new Write(tag, 1, Op.DELETE, Merge.KEEP, new Key("junk", "forged"), List.of(), List.of(unused));
    }

    private static Block blockOf(Tag tag, String writer) {
        return blockOf(put(tag, "junk"), writer);
    }

    private static Block blockOf(Write write, String writer) {
        var lineage = new Lineage();
        lineage.add(new Clock(write.tag().clock(), writer, List.of()));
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
