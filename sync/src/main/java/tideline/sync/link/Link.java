package tideline.sync.link;

import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tideline.base.ReleaseVersion;
import tideline.base.bytes.MalformedException;
import tideline.clock.ClockMap;
import tideline.sync.host.Connection;
import tideline.sync.host.Environment;
import tideline.sync.metadata.FleetMembership;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.ReplicaSettings;
import tideline.sync.model.Role;
import tideline.sync.wire.Codec;
import tideline.sync.wire.Membership;
import tideline.sync.wire.Message;
import tideline.sync.wire.Message.Arrived;
import tideline.sync.wire.Message.CommonHeads;
import tideline.sync.wire.Message.Continuation;
import tideline.sync.wire.Message.Heartbeat;
import tideline.sync.wire.Message.Hello;
import tideline.sync.wire.Message.MapAnnouncement;
import tideline.sync.wire.Message.MembershipUpdate;
import tideline.sync.wire.Message.PrefixHeld;
import tideline.sync.wire.Message.Refusal;
import tideline.sync.wire.Message.RunsRelease;
import tideline.sync.wire.Message.TreePlace;
import tideline.sync.wire.Message.WaitQuoted;
import tideline.sync.wire.Message.WaitWanted;
import tideline.sync.wire.Peer;

/**
 * One connection, from its handshake to its end. Both ends say hello; the dialler, if it still wants the link, sends
 * its map; the other answers with its own; and each says what it holds of the other's. Then the link is up.
 *
 * <pre>
 * AwaitingHello -> Greeted -> AwaitingMap -> AwaitingCommon -> Established    (the end that dialled)
 * AwaitingHello -> Greeted ----------------> AwaitingCommon -> Established    (the end that accepted)
 * </pre>
 *
 * <p>It may close in any phase, and then stays in that one. Whatever a peer sends, the worst that it can cost is this link.
 */
public final class Link implements Connection.Listener, Peer {
    /** A peer may keep talking and never finish its handshake. */
    private static final long HANDSHAKE_MILLIS = 60_000;

    /** Longer than two missed heartbeats. A link that is silent for this long is worked around before it is down. */
    public static final long UNANSWERED_MILLIS = 2_500;

    private static final long LONG_FRAME_MILLIS = 1_000;

    /** Whoever keeps all of a replica's links. */
    public interface Owner {
        boolean isRestoring();

        void onGreeted(Link link);

        /** A {@link WaitWanted} or a {@link WaitQuoted}, which take the place of the maps. */
        void onEnquiry(Link link, Message enquiry);

        /** Whether a link that the peer dialled may go on. */
        boolean makeRoomFor(Link accepted);

        /** Nothing may be sent until {@link #onUp}. */
        Handler startSession(Link link, Handshake handshake);

        void onUp(Link link, Handshake handshake);

        void onRefused(Link link);

        void onClosed(Link link, String reason);
    }

    /** Takes over a link that is up. */
    public interface Handler {
        void on(Message message);

        void onWritable();

        /** Whether the peer is sending a backlog, and so wants to know how fast its bytes arrive. */
        boolean isTakingBacklog();

        /** See {@link Arrived#isBusy}. */
        boolean isBusy();

        /** See {@link Peer#followers}. */
        int followers();
    }

    /** What the two ends told each other. */
    public record Handshake(MapAnnouncement sent, MapAnnouncement received, CommonHeads common) {}

    private sealed interface Phase {}

    private record AwaitingHello() implements Phase {}

    private sealed interface Known extends Phase {
        Hello hello();
    }

    /** The dialler has yet to choose this connection, among those that have said hello. */
    private record Greeted(Hello hello) implements Known {}

    private record AwaitingMap(Hello hello, MapAnnouncement sent) implements Known {}

    private record AwaitingCommon(Hello hello, MapAnnouncement sent, MapAnnouncement received) implements Known {}

    private record Established(Hello hello, Handler handler) implements Known {}

    private final Environment env;
    private final Owner owner;
    private final @Nullable String address;
    private final boolean isNeighbour;
    private final Codec codec = new Codec();
    private final PayloadResumption resumption;
    private final ArrivalReports arrivals;
    private final MembershipExchange membership;
    private final long openedMillis;
    private final Connection connection;
    private Phase phase = new AwaitingHello();
    private @Nullable String release;
    private long heardMillis;

    /** When the first bytes since the last whole frame came. */
    private long frameBegunMillis = Long.MAX_VALUE;

    private boolean answered;
    private boolean closed;

    /**
     * @param address null if the peer dialled
     * @param isNeighbour settled by how the peer was reached, since a certificate proves a name and not a role
     * @param connect gives the connection that this link will listen to
     */
    public Link(
            Environment env,
            Owner owner,
            FleetMembership fleet,
            PayloadPrefixes prefixes,
            @Nullable String address,
            boolean isNeighbour,
            Function<Connection.Listener, Connection> connect) {
        this.env = env;
        this.owner = owner;
        this.address = address;
        this.isNeighbour = isNeighbour;
        resumption = new PayloadResumption(env, prefixes, this, codec);
        arrivals = new ArrivalReports(env, this);
        membership = new MembershipExchange(fleet, this, address);
        openedMillis = env.nowMillis();
        heardMillis = openedMillis;
        connection = connect.apply(this);
    }

    /** @param instance random at each start of this replica */
    public void sayHello(long instance) {
        ReplicaSettings settings = env.settings();
        send(new Hello(settings.linkVersion(), settings.name(), settings.role(), instance, membership.told()));
    }

    /** The dialler's choice of this connection. */
    public void proceed() {
        if (!(phase instanceof Greeted(var hello))) {
            throw new IllegalStateException("a link cannot proceed from " + phase);
        }
        phase = new AwaitingMap(hello, sendFirstMap(false));
    }

    public @Nullable String address() {
        return address;
    }

    public @Nullable Hello hello() {
        return phase instanceof Known known ? known.hello() : null;
    }

    /** See {@link Hello#instance}. */
    public long instance() {
        return Objects.requireNonNull(hello()).instance();
    }

    /** The version of the peer's release, if it has said. It tells only depots. */
    public @Nullable String release() {
        return version() == ProtocolVersions.OLDEST ? ProtocolVersions.OLDEST_RELEASE : release;
    }

    /** Whether this end has sent its map, so that the link is up or is about to be. */
    public boolean hasProceeded() {
        return !(phase instanceof AwaitingHello || phase instanceof Greeted);
    }

    public boolean hasBeenUp() {
        return phase instanceof Established;
    }

    /** Whether anything at all has come back, which on a black-holed route nothing does. */
    public boolean isAnswered() {
        return answered;
    }

    public boolean isAnswering() {
        return silentMillis() < UNANSWERED_MILLIS;
    }

    /** A few large writes can fill a link for as long as a backlog of small ones, and hold up its heartbeats too. */
    public boolean isInLongFrame() {
        return frameBegunMillis <= heardMillis - LONG_FRAME_MILLIS;
    }

    public long heardMillis() {
        return heardMillis;
    }

    public long silentMillis() {
        return env.nowMillis() - heardMillis;
    }

    public long ageMillis() {
        return env.nowMillis() - openedMillis;
    }

    public void dropIfSilent() {
        if (silentMillis() >= Heartbeat.SILENCE_MILLIS || (!hasBeenUp() && ageMillis() >= HANDSHAKE_MILLIS)) {
            drop("it fell silent");
        }
    }

    public void refuse(String reason) {
        send(new Refusal(reason));
        onRefused(reason);
    }

    void tellMembership() {
        membership.tellIfChanged();
    }

    @Override
    public String name() {
        return Objects.requireNonNull(hello()).name();
    }

    @Override
    public String process() {
        return name() + "/" + Long.toHexString(Objects.requireNonNull(hello()).instance());
    }

    @Override
    public Role role() {
        return Objects.requireNonNull(hello()).role();
    }

    @Override
    public boolean isNeighbour() {
        return isNeighbour;
    }

    @Override
    public int followers() {
        return phase instanceof Established up ? up.handler().followers() : 0;
    }

    @Override
    public int version() {
        return codec.version();
    }

    @Override
    public void send(Message message) {
        env.loop().requireCurrent();
        if (!closed) {
            byte[][] frame = resumption.encode(message);
            for (byte[] part : frame) {
                env.counters().bytesSent += part.length;
            }
            connection.send(frame);
        }
    }

    @Override
    public boolean isWritable() {
        return connection.isWritable();
    }

    @Override
    public Arrived arrived() {
        return arrivals.atPeer();
    }

    @Override
    public long arrivedMillis() {
        return arrivals.heardMillis();
    }

    @Override
    public OptionalLong linkBytesPerSecond() {
        return connection.linkBytesPerSecond();
    }

    @Override
    public OptionalLong cutMessageEndAfter(long logPosition) {
        return resumption.cutMessageEndAfter(logPosition);
    }

    @Override
    public void drop(String reason) {
        if (closed) {
            return;
        }
        closed = true;
        connection.close();
        if (hasBeenUp()) {
            resumption.onLinkDown(connection.partialFrame());
        }
        owner.onClosed(this, reason);
    }

    @Override
    public void onBytes(int count) {
        // After a pause of this process, what was buffered meanwhile must not make a dead link look alive.
        dropIfSilent();
        heardMillis = env.nowMillis();
        frameBegunMillis = Math.min(frameBegunMillis, heardMillis);
        answered = true;
        env.counters().bytesReceived += count;
        if (phase instanceof Established up
                && !closed
                && role() == Role.DEPOT
                && up.handler().isTakingBacklog()) {
            arrivals.onBytes(count, up.handler().isBusy());
        }
    }

    @Override
    public void onFrame(byte[] frame) {
        frameBegunMillis = Long.MAX_VALUE;
        if (closed) {
            return;
        }
        try {
            on(resumption.decode(frame));
        } catch (MalformedException e) {
            String problem = "it broke the protocol: " + e.getMessage();
            if (!hasBeenUp()) {
                refuse(problem);
            }
            drop(problem);
        }
    }

    @Override
    public void onWritable() {
        if (phase instanceof Established up && !closed) {
            up.handler().onWritable();
        }
    }

    @Override
    public void onClosed(String reason) {
        drop(reason);
    }

    private void on(Message message) {
        if (message instanceof Refusal refusal) {
            onRefused("it says: " + refusal.printable());
            return;
        }
        switch (phase) {
            case AwaitingHello _ -> greet(expect(Hello.class, message));
            case Greeted _
            when message instanceof WaitWanted || message instanceof WaitQuoted -> owner.onEnquiry(this, message);
            case Greeted(var hello) -> accept(hello, expect(MapAnnouncement.class, message));
            case AwaitingMap(var hello, var sent) -> {
                MapAnnouncement theirs = expect(MapAnnouncement.class, message);
                if (join(hello.membership())) {
                    answer(new AwaitingCommon(hello, sent, theirs));
                }
            }
            case AwaitingCommon awaiting -> establish(awaiting, expect(CommonHeads.class, message));
            case Established up -> deliver(message, up.handler());
        }
    }

    private void greet(Hello peer) {
        phase = new Greeted(peer);
        codec.agreeOn(Math.min(peer.version(), env.settings().linkVersion()));
        String proven = connection.provenName();
        if (proven != null && !proven.equals(peer.name())) {
            refuse("the name %s comes with a certificate for %s".formatted(peer.name(), proven));
        } else if (isNeighbour && (peer.role() != Role.TRAIN || !canTake(TreePlace.class))) {
            refuse("a neighbour must be a train of a release that has neighbours");
        } else if (!isNeighbour && peer.role() == Role.TRAIN && !env.isDepot()) {
            refuse("trains link only with depots, and with those that are given as --neighbour");
        } else if (peer.name().equals(env.name()) || admit(peer.membership())) {
            owner.onGreeted(this);
        }
    }

    private void accept(Hello hello, MapAnnouncement theirs) {
        MalformedException.unless(address == null, "handshake out of order");
        if (!owner.makeRoomFor(this)) {
            drop("there is a link already");
        } else if (join(hello.membership())) {
            boolean needsSnapshot = env.isBelowCutoff(env.causalContext(theirs.newest()));
            answer(new AwaitingCommon(hello, sendFirstMap(needsSnapshot), theirs));
        }
    }

    private MapAnnouncement sendFirstMap(boolean peerNeedsSnapshot) {
        var map = new MapAnnouncement(env.newest(), owner.isRestoring(), true, peerNeedsSnapshot);
        send(map);
        return map;
    }

    private void answer(AwaitingCommon next) {
        phase = next;
        ClockMap newest = env.newest();
        ClockMap heads = next.received().newest().headsIn(env.causalContext(newest));
        send(new CommonHeads(heads, newest.writtenBy(name(), env.lineage())));
    }

    private void establish(AwaitingCommon awaiting, CommonHeads common) {
        var handshake = new Handshake(awaiting.sent(), awaiting.received(), common);
        phase = new Established(awaiting.hello(), owner.startSession(this, handshake));
        tellMembership();
        if (role() == Role.DEPOT && canTake(RunsRelease.class)) {
            send(new RunsRelease(ReleaseVersion.CURRENT));
        }
        resumption.onLinkUp();
        owner.onUp(this, handshake);
    }

    /** A few messages are about the connection itself. */
    private void deliver(Message message, Handler handler) {
        switch (message) {
            case MembershipUpdate(var theirs) -> {
                join(theirs);
                env.changed();
            }
            case RunsRelease(var version) -> release = version;
            case Arrived arrived -> arrivals.on(arrived);
            case PrefixHeld held -> resumption.on(held);
            case Continuation rest -> resumption.complete(rest).ifPresent(whole -> deliver(whole, handler));
            default -> handler.on(message);
        }
    }

    /** Pools what the two know of their fleet, or else ends the link. */
    private boolean join(Membership theirs) {
        boolean admitted = admit(theirs);
        if (admitted) {
            membership.join(theirs);
        }
        return admitted;
    }

    private boolean admit(Membership theirs) {
        boolean admitted = membership.admits(theirs, connection.provenName() != null);
        if (!admitted) {
            String problem = isNeighbour ? "are not known to be of one fleet" : "belong to different fleets";
            refuse("%s and %s %s".formatted(name(), env.name(), problem));
        }
        return admitted;
    }

    private void onRefused(String reason) {
        env.report(new ReplicaEvent.Refused(
                phase instanceof Known ? name() : Objects.toString(address, "a caller"), reason));
        owner.onRefused(this);
        drop(reason);
    }

    private static <T extends Message> T expect(Class<T> kind, Message message) {
        MalformedException.unless(kind.isInstance(message), "handshake out of order");
        return kind.cast(message);
    }
}
