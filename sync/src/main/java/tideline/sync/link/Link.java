package tideline.sync.link;

import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.MalformedException;
import tideline.clock.ClockMap;
import tideline.sync.host.Connection;
import tideline.sync.host.Environment;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.Role;
import tideline.sync.topology.LinkManager;
import tideline.sync.wire.Codec;
import tideline.sync.wire.Membership;
import tideline.sync.wire.Message;
import tideline.sync.wire.Message.CommonHeads;
import tideline.sync.wire.Message.Hello;
import tideline.sync.wire.Message.MapAnnouncement;
import tideline.sync.wire.Message.Refusal;
import tideline.sync.wire.Message.TreePlace;
import tideline.sync.wire.Message.WaitQuoted;
import tideline.sync.wire.Message.WaitWanted;
import tideline.sync.wire.Peer;

/**
 * One connection, from its handshake to its end. Both ends say hello; the dialler, if it still wants the link, sends
 * its map; the other answers with its own; and each says what it holds of the other's. Then a {@link Session} starts.
 *
 * <p>Whatever a peer sends, the worst that it can cost is this link.
 */
public final class Link implements Connection.Listener, Peer {
    public static final long SILENCE_MILLIS = 10_000;

    /** A peer may keep talking and never finish its handshake. */
    private static final long HANDSHAKE_MILLIS = 60_000;

    private final Parts parts;
    private final Environment env;
    private final LinkManager links;
    private final @Nullable String address;
    private final boolean isNeighbour;
    private final Codec codec = new Codec();
    private final PayloadResumption resumption;
    private final ArrivalReports arrivals;
    private final MembershipExchange membership;
    private final long openedMillis;
    private @Nullable Connection connection;
    private long heardMillis;
    private boolean answered;
    private @Nullable Hello hello;
    private @Nullable MapAnnouncement mapSent;
    private @Nullable MapAnnouncement mapReceived;
    private @Nullable Session session;
    private boolean closed;

    /**
     * @param address null if the peer dialled
     * @param isNeighbour settled by how the peer was reached, since a certificate proves a name and not a role
     */
    public Link(
            Parts parts, LinkManager links, PayloadPrefixes prefixes, @Nullable String address, boolean isNeighbour) {
        this.parts = parts;
        this.env = parts.env();
        this.links = links;
        this.address = address;
        this.isNeighbour = isNeighbour;
        resumption = new PayloadResumption(env, prefixes, this, codec);
        arrivals = new ArrivalReports(env, this);
        membership = new MembershipExchange(parts.fleet(), this, address);
        openedMillis = env.nowMillis();
        heardMillis = openedMillis;
    }

    public void open(Connection opened) {
        connection = opened;
        var settings = env.settings();
        send(new Hello(settings.linkVersion(), settings.name(), settings.role(), parts.instance(), membership.told()));
    }

    ArrivalReports arrivals() {
        return arrivals;
    }

    void tellMembership() {
        membership.tellIfChanged();
    }

    /** Pools what the two know of their fleet, or else ends the link. */
    boolean join(Membership their) {
        if (!admit(their)) {
            return false;
        }
        membership.join(their);
        return true;
    }

    /** The dialler's choice of this connection, among those that have said hello. */
    public void proceed() {
        ClockMap newest = env.newest();
        boolean needsSnapshot = mapReceived != null && env.isBelowCutoff(env.causalContext(mapReceived.newest()));
        mapSent = new MapAnnouncement(newest, links.isRestoring(), true, needsSnapshot);
        send(mapSent);
    }

    public @Nullable String address() {
        return address;
    }

    public @Nullable Hello hello() {
        return hello;
    }

    public @Nullable Session session() {
        return session;
    }

    public boolean hasProceeded() {
        return mapSent != null;
    }

    /** Whether anything at all has come back, which on a black-holed route nothing does. */
    public boolean isAnswered() {
        return answered;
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
        if (silentMillis() >= SILENCE_MILLIS || (session == null && ageMillis() >= HANDSHAKE_MILLIS)) {
            drop("it fell silent");
        }
    }

    public void refuse(String reason) {
        send(new Refusal(reason));
        onRefused(reason);
    }

    @Override
    public String name() {
        return Objects.requireNonNull(hello).name();
    }

    @Override
    public Role role() {
        return Objects.requireNonNull(hello).role();
    }

    @Override
    public boolean isNeighbour() {
        return isNeighbour;
    }

    @Override
    public int followers() {
        return session != null && session.neighbouring().peerPlace() instanceof TreePlace place ? place.followers() : 0;
    }

    @Override
    public int version() {
        return codec.version();
    }

    @Override
    public void send(Message message) {
        if (connection != null && !closed) {
            byte[][] frame = resumption.encode(message);
            for (byte[] part : frame) {
                parts.sink().counters().bytesSent += part.length;
            }
            connection.send(frame);
        }
    }

    @Override
    public boolean isWritable() {
        return connection != null && connection.isWritable();
    }

    @Override
    public long arrivedBytes() {
        return arrivals.atPeer();
    }

    @Override
    public OptionalLong linkBytesPerSecond() {
        return Objects.requireNonNull(connection).linkBytesPerSecond();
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
        if (connection != null) {
            connection.close();
        }
        long undeliveredWrites = 0;
        if (session != null) {
            resumption.onLinkDown(Objects.requireNonNull(connection).partialFrame());
            undeliveredWrites = session.close();
            env.report(new ReplicaEvent.LinkDown(name(), reason));
        }
        links.onClosed(this, reason, undeliveredWrites);
    }

    @Override
    public void onBytes(int count) {
        // After a pause of this process, what was buffered meanwhile must not make a dead link look alive.
        dropIfSilent();
        heardMillis = env.nowMillis();
        answered = true;
        parts.sink().counters().bytesReceived += count;
        if (session != null && !closed && role() == Role.DEPOT) {
            arrivals.onBytes(count, session.inbound());
        }
    }

    @Override
    public void onFrame(byte[] frame) {
        if (closed) {
            return;
        }
        try {
            Message message = resumption.decode(frame);
            if (message instanceof Refusal refusal) {
                onRefused("it says: " + refusal.printable());
            } else if (session != null) {
                session.on(message);
            } else {
                handshake(message);
            }
        } catch (MalformedException e) {
            String problem = "it broke the protocol: " + e.getMessage();
            if (session == null) {
                refuse(problem);
            }
            drop(problem);
        }
    }

    @Override
    public void onWritable() {
        if (session != null && !closed) {
            session.outbound().pump();
        }
    }

    @Override
    public void onClosed(String reason) {
        drop(reason);
    }

    private void handshake(Message message) {
        if (message instanceof Hello first && hello == null) {
            hello = first;
            greet(first);
        } else if (message instanceof MapAnnouncement announcement
                && hello != null
                && mapReceived == null
                && hasProceeded() == (address != null)) {
            mapReceived = announcement;
            answer(hello, announcement);
        } else if (message instanceof WaitWanted wanted && hello != null && !hasProceeded()) {
            links.quoteWait(this, wanted);
        } else if (message instanceof WaitQuoted quote && hello != null && !hasProceeded()) {
            links.onWaitQuoted(this, quote);
        } else if (message instanceof CommonHeads common && mapSent != null && mapReceived != null) {
            session = new Session(parts, links, this, resumption, mapSent, mapReceived, common);
            tellMembership();
            resumption.onLinkUp();
            env.report(new ReplicaEvent.LinkUp(name(), role(), version()));
            links.onUp(session, mapSent, common);
        } else {
            throw new MalformedException("handshake out of order");
        }
    }

    private void greet(Hello peer) {
        codec.agreeOn(Math.min(peer.version(), env.settings().linkVersion()));
        String proven = Objects.requireNonNull(connection).provenName();
        if (proven != null && !proven.equals(peer.name())) {
            refuse("the name %s comes with a certificate for %s".formatted(peer.name(), proven));
        } else if (isNeighbour && (peer.role() != Role.TRAIN || !canTake(TreePlace.class))) {
            refuse("a neighbour must be a train of a release that has neighbours");
        } else if (!isNeighbour && peer.role() == Role.TRAIN && !env.isDepot()) {
            refuse("trains link only with depots, and with those that are given as --neighbour");
        } else if (peer.name().equals(env.name()) || admit(peer.membership())) {
            links.onGreeted(this);
        }
    }

    private boolean admit(Membership their) {
        boolean admitted =
                membership.admits(their, Objects.requireNonNull(connection).provenName() != null);
        if (!admitted) {
            String problem = isNeighbour ? "are not known to be of one fleet" : "belong to different fleets";
            refuse("%s and %s %s".formatted(name(), env.name(), problem));
        }
        return admitted;
    }

    private void answer(Hello peer, MapAnnouncement theirs) {
        if (address == null && !links.makeRoomFor(this)) {
            drop("there is a link already");
            return;
        }
        if (!join(peer.membership())) {
            return;
        }
        if (address == null) {
            proceed();
        }
        ClockMap newest = env.newest();
        ClockMap heads = theirs.newest().headsIn(env.causalContext(newest));
        send(new CommonHeads(heads, newest.writtenBy(peer.name(), env.lineage())));
    }

    private void onRefused(String reason) {
        env.report(
                new ReplicaEvent.Refused(hello != null ? hello.name() : Objects.toString(address, "a caller"), reason));
        links.onRefused(this);
        drop(reason);
    }
}
