package tideline.sync.topology;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.log.LogExtent;
import tideline.sync.host.Connection;
import tideline.sync.host.Environment;
import tideline.sync.link.Link;
import tideline.sync.link.Parts;
import tideline.sync.link.PayloadPrefixes;
import tideline.sync.link.Session;
import tideline.sync.metadata.MetadataSaver;
import tideline.sync.model.ReplicaSettings;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.ReplicaStatus;
import tideline.sync.model.Role;
import tideline.sync.retention.Reclaimer;
import tideline.sync.scrub.Scrubber;
import tideline.sync.snapshot.SnapshotInstallation;
import tideline.sync.state.ReplicaStateTracker;
import tideline.sync.wire.Message.CommonHeads;
import tideline.sync.wire.Message.Comparison;
import tideline.sync.wire.Message.Hello;
import tideline.sync.wire.Message.MapAnnouncement;
import tideline.sync.wire.Message.PeerStatus;
import tideline.sync.wire.Message.WaitQuoted;
import tideline.sync.wire.Message.WaitWanted;
import tideline.sync.wire.Peer;

/** All of a replica's links, and the decisions that need a view of them all. */
public final class LinkManager implements SnapshotInstallation.Barrier, Scrubber.Peers {
    private static final int MOST_LINKS = 8_192;

    private final Parts parts;
    private final Environment env;
    private final ReplicaStateTracker stateTracker;
    private final MetadataSaver memo;
    private final Scrubber scrubber;
    private final Reclaimer reclaimer;
    private final Dialler dialler;
    private final Dialler neighbourDialler;
    private final DepotSwitch depotSwitch;
    private final DepotTree tree;
    private final NeighbourTree neighbourTree;
    private final HeartbeatSender heartbeats;
    private final AbsentPeers absentPeers;
    private final SnapshotAcceptance snapshotAcceptance;
    private final PayloadPrefixes prefixes = new PayloadPrefixes();
    private final List<Link> links = new ArrayList<>();

    /** Replaced, never changed, so that a link may close while they are being visited. Oldest first. */
    private List<Session> sessions = List.of();

    public LinkManager(
            Parts parts, ReplicaStateTracker stateTracker, MetadataSaver memo, Scrubber scrubber, Reclaimer reclaimer) {
        this.parts = parts;
        this.env = parts.env();
        this.stateTracker = stateTracker;
        this.memo = memo;
        this.scrubber = scrubber;
        this.reclaimer = reclaimer;
        dialler = Dialler.ofPeers(env, this);
        neighbourDialler = Dialler.ofNeighbours(env, this);
        neighboursFound(List.of());
        tree = new DepotTree(env);
        neighbourTree = new NeighbourTree(env, parts.sink(), stateTracker);
        absentPeers = new AbsentPeers(env);
        snapshotAcceptance = new SnapshotAcceptance(env, dialler, parts.source().depots());
        heartbeats = new HeartbeatSender(env, stateTracker);
        depotSwitch = new DepotSwitch(env, dialler, address -> dial(address, false));
    }

    public Connection.Listener accept(Connection connection) {
        Link link = new Link(parts, this, prefixes, null, env.settings().hasNeighbours());
        links.add(link);
        link.open(connection);
        if (links.size() > MOST_LINKS) {
            link.refuse(env.name() + " has too many links");
        }
        return link;
    }

    /** Dials these as well as the neighbours in the settings. */
    public void neighboursFound(List<String> addresses) {
        neighbourDialler.use(Stream.concat(env.settings().neighbours().stream(), addresses.stream())
                .filter(address -> !address.equals(ReplicaSettings.AUTO))
                .toList());
    }

    /** Does whatever the latest changes have made possible. */
    public void settle() {
        dialler.pump();
        if (env.settings().hasNeighbours()) {
            neighbourDialler.pump();
            neighbourTree.choose(sessions);
        } else {
            tree.choose(sessions, parts.sink().permit().isTaken());
        }
        publish();
        heartbeats.announce(sessions, tree.root());
        parts.source().broadcast().advance();
        sessions.forEach(Session::pump);
    }

    public void tick() {
        dropSilent();
        sessions.forEach(session -> session.outbound().renewLease());
        boolean knowsOfDepots = dialler.hasPeers() || sessions.stream().anyMatch(Session::isDepot);
        parts.source().logMaintenance().expectFellowDepots(env.isDepot() && knowsOfDepots);
        heartbeats.exchangeMaps(sessions);
        if (env.settings().hasNeighbours()) {
            neighbourTree.tick(sessions);
        }
        sessions.forEach(session -> session.reclaiming().tick());
        depotSwitch.tick();
        int streams = (int) sessions.stream().filter(Session::isStreaming).count();
        parts.source().scheduler().tick(streams);
        prefixes.trim(env.nowMillis());
        parts.source().depots().forgetLongAbsent();
    }

    public void closeAll() {
        List.copyOf(links).forEach(link -> link.drop("this replica is stopping"));
    }

    public List<ReplicaStatus.Link> describe() {
        dropSilent();
        return Stream.concat(
                        sessions.stream().map(Session::describe),
                        Stream.of(dialler, neighbourDialler).flatMap(each -> each.describeUnlinked().stream()))
                .toList();
    }

    /** The peer that a train gets the fleet's writes from. */
    public @Nullable String source() {
        return sessions.stream()
                .filter(session -> !env.isDepot() && session.isWanted())
                .map(session -> session.link().name())
                .findFirst()
                .orElse(null);
    }

    public List<ReplicaStatus.Absent> describeAbsent() {
        return absentPeers.describe();
    }

    public boolean isDepotCutOff() {
        return !env.isDepot()
                && withoutNeighbours().stream()
                        .anyMatch(session -> session.heard().status() instanceof PeerStatus status && status.cutOff());
    }

    /** A neighbour does not count, since it could not send them as a snapshot. */
    public boolean isHeldByPeer(ClockMap writes) {
        return withoutNeighbours().stream()
                .anyMatch(session -> session.heldByPeer().covers(writes));
    }

    /** A train and its depot exchange maps only when they meet. After that, it is the stream that tells. */
    @Override
    public boolean isCutoffHeldByPeer() {
        LogExtent log = env.log().extent();
        return isHeldByPeer(log.oldest())
                || withoutNeighbours().stream()
                        .anyMatch(session -> session.outbound().isConfirmedThrough(log.start()));
    }

    @Override
    public List<Peer> depots() {
        return sessions.stream()
                .filter(Session::isDepot)
                .<Peer>map(Session::link)
                .toList();
    }

    @Override
    public void beforeInstall() {
        sessions.forEach(session -> session.outbound().suspend(true));
    }

    @Override
    public void afterInstall(boolean installed) {
        for (Session session : sessions) {
            session.outbound().suspend(false);
            if (installed) {
                // The log's end has not moved, so only a map can tell the peers how much more there is here now.
                session.sendMap(true);
            }
        }
    }

    Link dial(String address, boolean isNeighbour) {
        Link link = new Link(parts, this, prefixes, address, isNeighbour);
        links.add(link);
        link.open(env.host().network().dial(address, link));
        return link;
    }

    public void onGreeted(Link link) {
        diallerOf(link).onGreeted(link);
        depotSwitch.onGreeted(link);
        if (link.name().equals(env.name())) {
            link.drop("it is this replica");
        }
        env.changed();
    }

    public void onRefused(Link link) {
        diallerOf(link).shun(link);
    }

    /** Whether an accepted link may go on. Two depots may dial each other at once, and must keep the same link. */
    public boolean makeRoomFor(Link accepted) {
        for (Link other : List.copyOf(links)) {
            if (other != accepted && other.hasProceeded() && isSameInstance(other.hello(), accepted.hello())) {
                if (other.address() != null && env.name().compareTo(accepted.name()) < 0) {
                    return false;
                }
                other.drop("it has dialled again");
            }
        }
        return true;
    }

    public void onUp(Session session, MapAnnouncement sent, CommonHeads common) {
        snapshotAcceptance.onLinkUp(sessions);
        sessions = Stream.concat(sessions.stream(), Stream.of(session)).toList();
        absentPeers.returned(session.link().name());
        noteIfDepot(session.link());
        depotSwitch.onUp(session);
        if (parts.logged().firstMissing(common.yours(), 0) < common.yours().size()) {
            stateTracker.onOldDisk(session.link().name(), dialler);
        }
        // The map that opened the link may have been overtaken by a snapshot, or by the end of restoring.
        if (sent.restoring() != isRestoring() || env.isBelowCutoff(env.causalContext(sent.newest()))) {
            session.sendMap(true);
        }
        reconsider();
    }

    public void onClosed(Link link, String reason, long undeliveredWrites) {
        links.remove(link);
        diallerOf(link).onClosed(link, reason);
        depotSwitch.onClosed(link);
        if (link.session() instanceof Session closed) {
            sessions = sessions.stream().filter(session -> session != closed).toList();
            scrubber.onLinkClosed(link);
            noteIfDepot(link);
            if (env.isDepot() && !isUp(link.name())) {
                absentPeers.left(link, undeliveredWrites);
            }
            publish();
        }
        env.changed();
    }

    /** Something was heard that may make the published state untrue, which cannot wait for the next settling. */
    public void reconsider() {
        publish();
        env.changed();
    }

    /** A train stays while it has a backlog of its own to upload, and while it has part of a snapshot that only this depot has. */
    public void onInvitedElsewhere(Session depot) {
        if (!env.isDepot()
                && parts.source().confirmations().unsentWrites() <= env.tuning().liveWrites()
                && parts.sink().installation().hasNothingStaged()) {
            depotSwitch.lookBeyond(depot);
        }
    }

    /**
     * A depot that is behind, or is cut off from the others, would make no train current, and so quotes no wait. Nor
     * does one that lacks what the train is waiting for: with nothing to send, it would draw the whole queue.
     */
    public void quoteWait(Link link, WaitWanted wanted) {
        if (env.isDepot()
                && stateTracker.state() == ReplicaState.CURRENT
                && !stateTracker.report().cutOff()
                && env.causalContext(env.newest()).covers(wanted.awaited())) {
            boolean needsSnapshot = env.isBelowCutoff(env.causalContext(wanted.newest()));
            link.send(new WaitQuoted(parts.source().scheduler().newcomersWaitMillis(), needsSnapshot));
        }
    }

    public void onWaitQuoted(Link link, WaitQuoted quote) {
        depotSwitch.on(link, quote);
    }

    public void onComparison(Link link, Comparison message) {
        scrubber.on(link, message);
    }

    public Reclaimer reclaimer() {
        return reclaimer;
    }

    public boolean isRestoring() {
        return stateTracker.isRestoring();
    }

    boolean isUp(String name) {
        return sessions.stream().anyMatch(session -> session.link().name().equals(name));
    }

    /** Whether there is a link to such a peer that is up, or is about to be. */
    boolean anyChosen(Predicate<Hello> peer) {
        return links.stream()
                .anyMatch(link -> link.hasProceeded() && link.hello() instanceof Hello hello && peer.test(hello));
    }

    public boolean settlesForSnapshotFrom(Session offering, long offeredMillis) {
        return snapshotAcceptance.accepts(offering, offeredMillis, sessions, isRestoring());
    }

    private void noteIfDepot(Link link) {
        if (env.isDepot() && link.role() == Role.DEPOT) {
            parts.source().depots().note(link.name(), link.version(), isUp(link.name()));
        }
    }

    private Dialler diallerOf(Link link) {
        return link.isNeighbour() ? neighbourDialler : dialler;
    }

    private List<Session> withoutNeighbours() {
        return sessions.stream()
                .filter(session -> !session.link().isNeighbour())
                .toList();
    }

    private void dropSilent() {
        List.copyOf(links).forEach(Link::dropIfSilent);
    }

    private void publish() {
        sessions.forEach(Session::updateTargets);
        stateTracker.publish(withoutNeighbours(), dialler, memo);
    }

    private static boolean isSameInstance(@Nullable Hello one, @Nullable Hello other) {
        return one != null
                && other != null
                && one.instance() == other.instance()
                && one.name().equals(other.name());
    }
}
