package tideline.sync.link;

import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.MalformedException;
import tideline.clock.ClockMap;
import tideline.sync.host.Connection;
import tideline.sync.host.Environment;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.ReplicaSettings;
import tideline.sync.model.Role;
import tideline.sync.wire.Codec;
import tideline.sync.wire.LinkKind;
import tideline.sync.wire.Message;
import tideline.sync.wire.Message.CommonHeads;
import tideline.sync.wire.Message.Hello;
import tideline.sync.wire.Message.MapAnnouncement;
import tideline.sync.wire.Message.WaitQuoted;
import tideline.sync.wire.Message.WaitWanted;
import tideline.sync.wire.Peer;
import tideline.sync.wire.SpeedMessage;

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
    /** What the link must do about a message. */
    sealed interface Outcome {}

    record Nothing() implements Outcome {}

    /** The peer is one that this replica may link with. */
    record Introduced() implements Outcome {}

    /** A {@link WaitWanted}, a {@link WaitQuoted} or a {@link SpeedMessage} has taken the place of a map. */
    record Enquiry() implements Outcome {}

    record Refused(String reason) implements Outcome {}

    /** There is a link to this peer already. */
    record Redundant() implements Outcome {}

    /** The link is up, and this is what the two ends told each other. */
    public record Maps(MapAnnouncement sent, MapAnnouncement received, CommonHeads common) implements Outcome {}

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
    private final BooleanSupplier isMapIncomplete;
    private final @Nullable BooleanSupplier makeRoom;
    private Phase phase = new AwaitingHello();
    private @Nullable Hello hello;
    private @Nullable LinkKind kind;

    /** @param makeRoom says whether a link that the peer dialled may go on; null if this end dialled */
    Handshake(
            Environment env,
            Peer peer,
            Codec codec,
            MembershipExchange membership,
            BooleanSupplier isMapIncomplete,
            @Nullable BooleanSupplier makeRoom) {
        this.env = env;
        this.peer = peer;
        this.codec = codec;
        this.membership = membership;
        this.isMapIncomplete = isMapIncomplete;
        this.makeRoom = makeRoom;
    }

    void sayHello(long instance) {
        ReplicaSettings settings = env.settings();
        peer.send(new Hello(
                settings.linkVersion(),
                settings.name(),
                settings.role(),
                instance,
                membership.told(),
                env.store().scope().stored()));
    }

    void proceed() {
        if (!(phase instanceof Greeted)) {
            throw new IllegalStateException("a link cannot proceed from " + phase);
        }
        phase = new AwaitingMap(sendMap(false));
    }

    /** The peer's. */
    @Nullable
    Hello hello() {
        return hello;
    }

    /** Known once the peer has said hello. */
    LinkKind kind() {
        return Objects.requireNonNull(kind);
    }

    boolean hasProceeded() {
        return !(phase instanceof AwaitingHello || phase instanceof Greeted);
    }

    Outcome on(Message message, Connection connection) {
        boolean hasCertificate = connection.provenName() != null;
        return switch (phase) {
            case AwaitingHello _ ->
                greet(expect(Hello.class, message), connection.provenName(), connection.provenRole());
            case Greeted _
            when message instanceof WaitWanted || message instanceof WaitQuoted || message instanceof SpeedMessage ->
                new Enquiry();
            case Greeted _ -> accept(expect(MapAnnouncement.class, message), hasCertificate);
            case AwaitingMap(var sent) -> answer(expect(MapAnnouncement.class, message), () -> sent, hasCertificate);
            case AwaitingCommon(var sent, var received) -> new Maps(sent, received, expect(CommonHeads.class, message));
        };
    }

    private Outcome greet(Hello theirs, @Nullable String provenName, @Nullable Role provenRole) {
        phase = new Greeted();
        hello = theirs;
        kind = LinkKind.of(env.settings().role(), theirs.role());
        codec.agreeOn(Math.min(theirs.version(), env.settings().linkVersion()));
        if (provenName != null && !provenName.equals(theirs.name())) {
            return new Refused("the name %s comes with a certificate for %s".formatted(theirs.name(), provenName));
        }
        if (provenRole != null && provenRole != theirs.role()) {
            return new Refused("%s calls itself a %s, and has a %s's certificate"
                    .formatted(theirs.name(), theirs.role(), provenRole));
        }
        if (provenName != null && provenRole == null && theirs.role() == Role.DEPOT) {
            return new Refused("the certificate of %s states no role: run `tideline certs issue --role depot %s`"
                    .formatted(provenName, provenName));
        }
        if (whyScopeRulesOut(theirs) instanceof String reason) {
            return new Refused(reason);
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

    private @Nullable String whyScopeRulesOut(Hello theirs) {
        if (!theirs.scope().isAll() && (theirs.role() != Role.TRAIN || !env.isDepot())) {
            return "%s has a scope, and so can link only as a train with a depot".formatted(theirs.name());
        }
        if (env.isScoped() && theirs.role() != Role.DEPOT) {
            return "%s has a scope, and so has no neighbours".formatted(env.name());
        }
        return env.isScoped() && theirs.version() < ProtocolVersions.SCOPES
                ? "%s runs a release that cannot serve a scope: upgrade it, or give %s another --peer"
                        .formatted(theirs.name(), env.name())
                : null;
    }

    private Outcome accept(MapAnnouncement theirs, boolean hasCertificate) {
        if (makeRoom == null) {
            throw new MalformedException("handshake out of order");
        }
        return makeRoom.getAsBoolean()
                ? answer(
                        theirs,
                        () -> sendMap(!peer.isScoped() && env.isBelowCutoff(env.causalContext(theirs.newest()))),
                        hasCertificate)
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
        var map = new MapAnnouncement(env.announced(), isMapIncomplete.getAsBoolean(), true, peerNeedsSnapshot);
        peer.send(map);
        return map;
    }

    private static <T extends Message> T expect(Class<T> kind, Message message) {
        MalformedException.unless(kind.isInstance(message), "handshake out of order");
        return kind.cast(message);
    }
}
