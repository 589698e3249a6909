package tideline.sync.link;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tideline.base.ReleaseVersion;
import tideline.base.bytes.MalformedException;
import tideline.record.range.RangeSet;
import tideline.sync.host.Connection;
import tideline.sync.host.Environment;
import tideline.sync.metadata.FleetMembership;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.Role;
import tideline.sync.wire.Codec;
import tideline.sync.wire.LinkKind;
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
import tideline.sync.wire.Message.WaitQuoted;
import tideline.sync.wire.Message.WaitWanted;
import tideline.sync.wire.Peer;

/**
 * One connection to a peer. Its messages go first to a {@link Handshake}, and once it is up to a {@link Handler}. It may
 * close at any point. Whatever a peer sends, the worst that it can cost is this link.
 */
public final class Link implements Connection.Listener, Peer {
    /** A peer may keep talking and never finish its handshake. */
    private static final long HANDSHAKE_MILLIS = 60_000;

    /** Longer than two missed heartbeats. A link that is silent for this long is worked around before it is down. */
    public static final long UNANSWERED_MILLIS = 2_500;

    private static final long LONG_FRAME_MILLIS = 1_000;

    /** Its first request, and a heartbeat for each second that a turn may take, with some to spare. */
    private static final int MOST_WAITING = 24;

    /** Whoever keeps all of a replica's links. */
    public interface Owner {
        /** See {@link tideline.sync.wire.Message.MapAnnouncement#restoring}. */
        boolean isMapIncomplete();

        /** Whether this name has answered at one of the addresses that the operator gave. */
        boolean isNamedPeer(String name);

        void onGreeted(Link link);

        /** A {@link WaitWanted}, a {@link WaitQuoted} or a trial of speed, which take the place of the maps. */
        void onEnquiry(Link link, Message enquiry);

        /** See {@link HandshakeQueue#admit}. */
        boolean admits(Link accepted);

        /** Whether a link that the peer dialled may go on. */
        boolean makeRoomFor(Link accepted);

        /** Nothing may be sent until {@link #onUp}. */
        Handler startSession(Link link, Handshake.Maps maps);

        void onUp(Link link, Handshake.Maps maps);

        void onRefused(Link link);

        void onClosed(Link link, String reason);
    }

    /** Takes over a link that is up. */
    public interface Handler {
        void on(Message message);

        void onWritable();

        /** Whatever it sends now goes ahead of so many bytes of writes. */
        void beforeWrites(long sizeBytes);

        /** See {@link Peer#willSendWrites}. */
        void willSendWrites(long logPosition);

        /** Whether the peer is sending a backlog, and so wants to know how fast its bytes arrive. */
        boolean isTakingBacklog();

        /** See {@link Arrived#isBusy}. */
        boolean isBusy();

        /** See {@link Peer#followers}. */
        int followers();
    }

    private final Environment env;
    private final Owner owner;
    private final @Nullable String address;
    private final boolean isNeighbour;
    private final Codec codec = new Codec();
    private final PayloadResumption resumption;
    private final ArrivalReports arrivals;
    private final MembershipExchange membership;
    private final Handshake handshake;
    private final PreviousReleaseGate gate;
    private final long openedMillis;
    private final Connection connection;

    /** Null until the link is up. */
    private @Nullable Handler handler;

    /** What a caller has sent since its handshake began to wait for a turn. */
    private final List<Message> waiting = new ArrayList<>();

    private @Nullable String release;
    private long heardMillis;

    /** When the first bytes since the last whole frame came. */
    private long frameBegunMillis = Long.MAX_VALUE;

    private long receivedBytes;
    private boolean answered;
    private boolean closed;

    /**
     * @param address null if the peer dialled
     * @param isNeighbour settled by how the peer was reached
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
        handshake = new Handshake(
                env,
                this,
                codec,
                membership,
                owner::isMapIncomplete,
                address == null ? () -> owner.makeRoomFor(this) : null);
        gate = new PreviousReleaseGate(env, this, this::receive, this::refuse);
        openedMillis = env.nowMillis();
        heardMillis = openedMillis;
        connection = connect.apply(this);
    }

    /** @param instance random at each start of this replica */
    public void sayHello(long instance) {
        handshake.sayHello(instance);
    }

    /** The dialler's choice of this connection. */
    public void proceed() {
        handshake.proceed();
    }

    public @Nullable String address() {
        return address;
    }

    public @Nullable Hello hello() {
        return handshake.hello();
    }

    /** See {@link Hello#instance}. */
    public long instance() {
        return Objects.requireNonNull(hello()).instance();
    }

    @Override
    public String certificate() {
        return connection.certificate();
    }

    /** The version of the peer's release, if it has said. It tells only depots. */
    public @Nullable String release() {
        return release;
    }

    /** Whether this end has sent its map, so that the link is up or is about to be. */
    public boolean hasProceeded() {
        return handshake.hasProceeded();
    }

    public boolean hasBeenUp() {
        return handler != null;
    }

    /** Whether anything at all has come back, which on a black-holed route nothing does. */
    public boolean isAnswered() {
        return answered;
    }

    @Override
    public boolean isAnswering() {
        return silentMillis() < UNANSWERED_MILLIS;
    }

    /** A few large writes can fill a link for as long as a backlog of small ones, and hold up its heartbeats too. */
    public boolean isInLongFrame() {
        return frameBegunMillis <= heardMillis - LONG_FRAME_MILLIS;
    }

    @Override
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
    public LinkKind kind() {
        return handshake.kind();
    }

    @Override
    public RangeSet scope() {
        return Objects.requireNonNull(hello()).scope();
    }

    @Override
    public boolean isNeighbour() {
        return isNeighbour;
    }

    @Override
    public boolean isCaller() {
        return isNeighbour || !owner.isNamedPeer(name());
    }

    @Override
    public int followers() {
        return handler == null ? 0 : handler.followers();
    }

    @Override
    public int version() {
        return codec.version();
    }

    @Override
    public void send(Message message) {
        env.loop().requireCurrent();
        if (handler != null && message instanceof Message.Writes writes) {
            handler.beforeWrites(
                    writes.blocks().stream().mapToLong(block -> block.length).sum());
        }
        if (!closed) {
            byte[][] frame = resumption.encode(message);
            for (byte[] part : frame) {
                env.counters().bytesSent += part.length;
            }
            connection.send(frame);
        }
    }

    @Override
    public void willSendWrites(long logPosition) {
        Objects.requireNonNull(handler).willSendWrites(logPosition);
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
    public long receivedBytes() {
        return receivedBytes;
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
    public void forgetPayload() {
        resumption.forgetLast();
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
        receivedBytes += count;
        if (handler != null && !closed && role() == Role.DEPOT && handler.isTakingBacklog()) {
            arrivals.onBytes(count, handler.isBusy());
        }
    }

    @Override
    public void onFrame(byte[] frame) {
        frameBegunMillis = Long.MAX_VALUE;
        if (closed) {
            return;
        }
        guard(() -> gate.on(resumption.decode(frame)));
    }

    /** Goes on with the handshake of a caller that has waited for its turn. False if there is no longer any need. */
    boolean takeTurn() {
        boolean isNeeded = !waiting.isEmpty() && !closed;
        guard(() -> {
            while (!waiting.isEmpty() && !closed) {
                on(waiting.removeFirst());
            }
        });
        return isNeeded;
    }

    private void receive(Message message) {
        if (closed) {
            return;
        }
        boolean isCostlyStep = address == null
                && hello() != null
                && handler == null
                && (message instanceof MapAnnouncement || (message instanceof CommonHeads common && mayWait(common)));
        if (waiting.isEmpty() && !(isCostlyStep && !owner.admits(this))) {
            on(message);
            return;
        }
        waiting.add(message);
        // An honest caller sends little before it is answered, and nothing before its map is.
        if (waiting.size() > (hasProceeded() ? MOST_WAITING : 1)) {
            takeTurn();
        }
    }

    /** A depot's, or one that shows this disk to be old, changes the state in ways that cannot be put off. */
    private boolean mayWait(CommonHeads common) {
        return kind().servesTrain() && env.logged().covers(common.yours());
    }

    private void guard(Runnable step) {
        try {
            step.run();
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
        if (handler != null && !closed) {
            handler.onWritable();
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
        if (handler != null) {
            deliver(message, handler);
            return;
        }
        switch (handshake.on(message, connection)) {
            case Handshake.Nothing _ -> {}
            case Handshake.Introduced _ -> owner.onGreeted(this);
            case Handshake.Enquiry _ -> owner.onEnquiry(this, message);
            case Handshake.Refused(var reason) -> refuse(reason);
            case Handshake.Redundant _ -> drop("there is a link already");
            case Handshake.Maps maps -> establish(maps);
        }
    }

    private void establish(Handshake.Maps maps) {
        handler = owner.startSession(this, maps);
        tellMembership();
        if (role() == Role.DEPOT) {
            send(new RunsRelease(ReleaseVersion.CURRENT));
        }
        resumption.onLinkUp();
        owner.onUp(this, maps);
    }

    /** A few messages are about the connection itself. */
    private void deliver(Message message, Handler handler) {
        switch (message) {
            case MembershipUpdate(var theirs) -> {
                if (!membership.join(theirs, connection.provenName() != null)) {
                    refuse(membership.whyRefused(env.name()));
                }
                env.changed();
            }
            case RunsRelease(var version) -> release = version;
            case Arrived arrived -> arrivals.on(arrived);
            case PrefixHeld held -> resumption.on(held);
            case Continuation rest -> resumption.complete(rest).ifPresent(whole -> deliver(whole, handler));
            default -> handler.on(message);
        }
    }

    private void onRefused(String reason) {
        env.report(new ReplicaEvent.Refused(hello() != null ? name() : Objects.toString(address, "a caller"), reason));
        owner.onRefused(this);
        drop(reason);
    }
}
