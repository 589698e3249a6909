package tideline.sync.link;

import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.MalformedException;
import tideline.clock.ClockMap;
import tideline.record.range.RangeSet;
import tideline.sync.host.Connection;
import tideline.sync.host.Environment;
import tideline.sync.host.FeatureLevel;
import tideline.sync.host.Scopes;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.ReplicaSettings;
import tideline.sync.model.Role;
import tideline.sync.wire.Codec;
import tideline.sync.wire.Message;
import tideline.sync.wire.Message.CommonHeads;
import tideline.sync.wire.Message.Hello;
import tideline.sync.wire.Message.MapAnnouncement;
import tideline.sync.wire.Message.WaitQuoted;
import tideline.sync.wire.Message.WaitWanted;
import tideline.sync.wire.Peer;
import tideline.sync.wire.ScopeMessage;

/**
 * How a link begins. Both ends say hello; the dialler, if it still wants the link, sends its map; the other answers with
 * its own; and each says what it holds of the other's.
 *
 * <pre>
 * AwaitingHello -> Greeted -> AwaitingMap -> AwaitingCommon    (the end that dialled)
 * AwaitingHello -> Greeted ----------------> AwaitingCommon    (the end that accepted)
 * </pre>
 */
public final class Handshake {
    /** What the replica must say of the first map. */
    public interface Owner {
        /** See {@link MapAnnouncement#restoring}. */
        boolean withholdsWord();

        /** The latest {@linkplain MapAnnouncement#sequence date} that this replica knows a member to have reached. */
        long sequenceOf(String member);
    }

    /** What the link must do about a message. */
    sealed interface Outcome {}

    record Nothing() implements Outcome {}

    /** The peer is one that this replica may link with. */
    record Introduced() implements Outcome {}

    /** A {@link WaitWanted} or a {@link WaitQuoted} has taken the place of a map. */
    record Enquiry() implements Outcome {}

    record Refused(String reason) implements Outcome {}

    /** There is a link to this peer already. */
    record Redundant() implements Outcome {}

    /**
     * The link is up, and this is what the two ends told each other.
     *
     * @param knownSequence that of the peer's listing here, as this end sent its map. The peer has answered since, so what
     *     it holds is no older than that, even if it has lost its entry and its clock is behind.
     */
    public record Maps(MapAnnouncement sent, MapAnnouncement received, long knownSequence, CommonHeads common)
            implements Outcome {}

    private sealed interface Phase {}

    private record AwaitingHello() implements Phase {}

    /** The dialler has yet to choose this connection, among those that have said hello. */
    private record Greeted() implements Phase {}

    private record AwaitingMap(MapAnnouncement sent) implements Phase {}

    private record AwaitingCommon(MapAnnouncement sent, MapAnnouncement received) implements Phase {}

    private final Environment env;
    private final Peer peer;
    private final Codec codec;
    private final MembershipExchange membership;
    private final Owner owner;
    private final @Nullable BooleanSupplier makeRoom;
    private Phase phase = new AwaitingHello();
    private @Nullable Hello hello;
    private long knownSequence;
    private @Nullable RangeSet scope;

    /** @param makeRoom says whether a link that the peer dialled may go on; null if this end dialled */
    Handshake(
            Environment env,
            Peer peer,
            Codec codec,
            MembershipExchange membership,
            Owner owner,
            @Nullable BooleanSupplier makeRoom) {
        this.env = env;
        this.peer = peer;
        this.codec = codec;
        this.membership = membership;
        this.owner = owner;
        this.makeRoom = makeRoom;
    }

    void sayHello(long instance) {
        ReplicaSettings settings = env.settings();
        peer.send(new Hello(settings.linkVersion(), settings.name(), settings.role(), instance, membership.told()));
    }

    void proceed() {
        if (!(phase instanceof Greeted)) {
            throw new IllegalStateException("a link cannot proceed from " + phase);
        }
        if (Scopes.isScoped(env)) {
            scope = env.store().scope().kept();
            peer.send(new ScopeMessage.Declared(scope));
        }
        phase = new AwaitingMap(sendMap(false));
    }

    /** See {@link Peer#scope}. */
    RangeSet scope() {
        return Objects.requireNonNullElse(scope, RangeSet.ALL);
    }

    boolean isScoped() {
        return scope != null;
    }

    /** The map that this replica announces. A scoped one holds no writer's writes whole, so no peer can count it as a copy. */
    ClockMap heldWhole() {
        return isScoped() && !env.isDepot() ? ClockMap.EMPTY : env.newest();
    }

    /** The peer's. */
    @Nullable
    Hello hello() {
        return hello;
    }

    boolean hasProceeded() {
        return !(phase instanceof AwaitingHello || phase instanceof Greeted);
    }

    Outcome on(Message message, Connection connection) {
        boolean hasCertificate = connection.provenName() != null;
        return switch (phase) {
            case AwaitingHello _ ->
                greet(expect(Hello.class, message), connection.provenName(), connection.provenRole());
            case Greeted _ when message instanceof WaitWanted || message instanceof WaitQuoted -> new Enquiry();
            case Greeted _ when message instanceof ScopeMessage.Declared(RangeSet declared) -> noteScope(declared);
            case Greeted _ -> accept(expect(MapAnnouncement.class, message), hasCertificate);
            case AwaitingMap(var sent) -> answer(expect(MapAnnouncement.class, message), () -> sent, hasCertificate);
            case AwaitingCommon(var sent, var received) ->
                new Maps(sent, received, knownSequence, expect(CommonHeads.class, message));
        };
    }

    private Outcome greet(Hello theirs, @Nullable String provenName, @Nullable Role provenRole) {
        phase = new Greeted();
        hello = theirs;
        codec.agreeOn(Math.min(theirs.version(), env.settings().linkVersion()));
        if (provenName != null && !provenName.equals(theirs.name())) {
            return new Refused("the name %s comes with a certificate for %s".formatted(theirs.name(), provenName));
        }
        if (provenRole != null && provenRole != theirs.role()) {
            return new Refused("%s calls itself a %s, and has a %s's certificate"
                    .formatted(theirs.name(), theirs.role(), provenRole));
        }
        if (provenName != null
                && provenRole == null
                && theirs.role() == Role.DEPOT
                && FeatureLevel.reached(env) >= FeatureLevel.SIGNED) {
            return new Refused("the certificate of %s states no role: run `tideline certs issue --role depot %s`"
                    .formatted(provenName, provenName));
        }
        if (Scopes.isScoped(env) && codec.version() == ProtocolVersions.OLDEST) {
            return new Refused("%s has a scope, so %s must be upgraded before it can serve it"
                    .formatted(env.name(), theirs.name()));
        }
        if (peer.isNeighbour() && theirs.role() != Role.TRAIN) {
            return new Refused("a neighbour must be a train");
        }
        if (!peer.isNeighbour() && theirs.role() == Role.TRAIN && !env.isDepot()) {
            return new Refused("trains link only with depots, and with those that are given as --neighbour");
        }
        return theirs.name().equals(env.name()) || membership.admits(theirs.membership(), provenName != null)
                ? new Introduced()
                : new Refused(membership.whyRefused(env.name()));
    }

    private Outcome noteScope(RangeSet declared) {
        MalformedException.unless(env.isDepot() && peer.role() == Role.TRAIN && !isScoped(), "a scope out of place");
        scope = declared;
        // A train greets every depot that it lists, so each has runs by the time that the train needs it.
        env.runs().want();
        return new Nothing();
    }

    private Outcome accept(MapAnnouncement theirs, boolean hasCertificate) {
        if (!Scopes.stored(RangeSet.ALL, peer.grant()).contains(scope())) {
            return new Refused("the scope of %s is wider than the grant in its certificate".formatted(peer.name()));
        }
        if (makeRoom == null) {
            throw new MalformedException("handshake out of order");
        }
        return makeRoom.getAsBoolean()
                ? answer(theirs, () -> sendMap(env.isBelowCutoff(env.causalContext(theirs.newest()))), hasCertificate)
                : new Redundant();
    }

    /** @param ours not asked for unless the peer is of this fleet, since a stranger must not be sent the map */
    private Outcome answer(MapAnnouncement theirs, Supplier<MapAnnouncement> ours, boolean hasCertificate) {
        if (!membership.join(Objects.requireNonNull(hello).membership(), hasCertificate)) {
            return new Refused(membership.whyRefused(env.name()));
        }
        phase = new AwaitingCommon(ours.get(), theirs);
        ClockMap newest = env.newest();
        ClockMap heads = theirs.newest().headsIn(env.logged());
        peer.send(new CommonHeads(heads, newest.writtenBy(peer.name(), env.lineage())));
        return new Nothing();
    }

    private MapAnnouncement sendMap(boolean peerNeedsSnapshot) {
        knownSequence = owner.sequenceOf(peer.name());
        var map = new MapAnnouncement(
                heldWhole(), owner.withholdsWord(), true, peerNeedsSnapshot, owner.sequenceOf(env.name()));
        peer.send(map);
        return map;
    }

    private static <T extends Message> T expect(Class<T> kind, Message message) {
        MalformedException.unless(kind.isInstance(message), "handshake out of order");
        return kind.cast(message);
    }
}
