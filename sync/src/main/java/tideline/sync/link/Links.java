package tideline.sync.link;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.log.Extent;
import tideline.sync.Role;
import tideline.sync.Settings;
import tideline.sync.State;
import tideline.sync.Status;
import tideline.sync.host.Connection;
import tideline.sync.local.Context;
import tideline.sync.local.MemoKeeper;
import tideline.sync.receive.Installation;
import tideline.sync.reclaim.Reclaimer;
import tideline.sync.scrub.Scrubber;
import tideline.sync.wire.Message.Common;
import tideline.sync.wire.Message.Comparison;
import tideline.sync.wire.Message.Hello;
import tideline.sync.wire.Message.Holding;
import tideline.sync.wire.Message.Stance;
import tideline.sync.wire.Message.WaitQuoted;
import tideline.sync.wire.Message.WaitWanted;
import tideline.sync.wire.Peer;

/** All of a replica's links, and the decisions that need a view of them all. */
public final class Links implements Installation.Barrier, Scrubber.Peers {
    private static final int MOST_LINKS = 8_192;

    private final Parts parts;
    private final Context context;
    private final Standing standing;
    private final MemoKeeper memo;
    private final Scrubber scrubber;
    private final Reclaimer reclaimer;
    private final Dialler dialler;
    private final Dialler neighbourDialler;
    private final DepotChange depotChange;
    private final Tree tree;
    private final NeighbourTree neighbourTree;
    private final Herald herald;
    private final Absences absences;
    private final SnapshotPolicy snapshotPolicy;
    private final PayloadPrefixes prefixes = new PayloadPrefixes();
    private final List<Link> links = new ArrayList<>();

    /** Replaced, never changed, so that a link may close while they are being visited. Oldest first. */
    private List<Session> sessions = List.of();

    public Links(Parts parts, Standing standing, MemoKeeper memo, Scrubber scrubber, Reclaimer reclaimer) {
        this.parts = parts;
        this.context = parts.context();
        this.standing = standing;
        this.memo = memo;
        this.scrubber = scrubber;
        this.reclaimer = reclaimer;
        dialler = Dialler.ofPeers(context, this);
        neighbourDialler = Dialler.ofNeighbours(context, this);
        neighboursFound(List.of());
        tree = new Tree(context);
        neighbourTree = new NeighbourTree(context, parts.sink(), standing);
        absences = new Absences(context);
        snapshotPolicy = new SnapshotPolicy(context, dialler, parts.source().depots());
        herald = new Herald(context, standing);
        depotChange = new DepotChange(context, dialler, address -> dial(address, false));
    }

    public Connection.Listener accept(Connection connection) {
        Link link = new Link(parts, this, prefixes, null, context.settings().hasNeighbours());
        links.add(link);
        link.open(connection);
        if (links.size() > MOST_LINKS) {
            link.refuse(context.name() + " has too many links");
        }
        return link;
    }

    /** Dials these as well as the neighbours in the settings. */
    public void neighboursFound(List<String> addresses) {
        neighbourDialler.use(Stream.concat(context.settings().neighbours().stream(), addresses.stream())
                .filter(address -> !address.equals(Settings.AUTO))
                .toList());
    }

    /** Does whatever the latest changes have made possible. */
    public void settle() {
        dialler.pump();
        if (context.settings().hasNeighbours()) {
            neighbourDialler.pump();
            neighbourTree.choose(sessions);
        } else {
            tree.choose(sessions, parts.sink().turn().isTaken());
        }
        publish();
        herald.announce(sessions, tree.root());
        parts.source().feed().advance();
        sessions.forEach(Session::pump);
    }

    public void tick() {
        dropSilent();
        sessions.forEach(session -> session.outbound().renewLease());
        boolean knowsOfDepots = dialler.hasPeers() || sessions.stream().anyMatch(Session::isDepot);
        parts.source().upkeep().expectFellowDepots(context.isDepot() && knowsOfDepots);
        herald.exchangeMaps(sessions);
        if (context.settings().hasNeighbours()) {
            neighbourTree.tick(sessions);
        }
        sessions.forEach(session -> session.reclaiming().tick());
        depotChange.tick();
        int streams = (int) sessions.stream().filter(Session::isStreaming).count();
        parts.source().scheduler().tick(streams);
        prefixes.trim(context.nowMillis());
        parts.source().depots().forgetLongAbsent();
    }

    public void closeAll() {
        List.copyOf(links).forEach(link -> link.drop("this replica is stopping"));
    }

    public List<Status.Link> describe() {
        dropSilent();
        return Stream.concat(
                        sessions.stream().map(Session::describe),
                        Stream.of(dialler, neighbourDialler).flatMap(each -> each.describeUnlinked().stream()))
                .toList();
    }

    /** The peer that a train gets the fleet's writes from. */
    public @Nullable String source() {
        return sessions.stream()
                .filter(session -> !context.isDepot() && session.isWanted())
                .map(session -> session.link().name())
                .findFirst()
                .orElse(null);
    }

    public List<Status.Absent> describeAbsent() {
        return absences.describe();
    }

    public boolean isDepotCutOff() {
        return !context.isDepot()
                && withoutNeighbours().stream()
                        .anyMatch(session -> session.heard().stance() instanceof Stance stance && stance.cutOff());
    }

    /** A neighbour does not count, since it could not send them as a snapshot. */
    public boolean isHeldByPeer(ClockMap writes) {
        return withoutNeighbours().stream()
                .anyMatch(session -> session.heldByPeer().covers(writes));
    }

    /** A train and its depot exchange maps only when they meet. After that, it is the stream that tells. */
    @Override
    public boolean isCutoffHeldByPeer() {
        Extent log = context.log().extent();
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
        link.open(context.host().network().dial(address, link));
        return link;
    }

    void onGreeted(Link link) {
        diallerOf(link).onGreeted(link);
        depotChange.onGreeted(link);
        if (link.name().equals(context.name())) {
            link.drop("it is this replica");
        }
        context.changed();
    }

    void onRefused(Link link) {
        diallerOf(link).shun(link);
    }

    /** Whether an accepted link may go on. Two depots may dial each other at once, and must keep the same link. */
    boolean makeRoomFor(Link accepted) {
        for (Link other : List.copyOf(links)) {
            if (other != accepted && other.hasProceeded() && isSameInstance(other.hello(), accepted.hello())) {
                if (other.address() != null && context.name().compareTo(accepted.name()) < 0) {
                    return false;
                }
                other.drop("it has dialled again");
            }
        }
        return true;
    }

    void onUp(Session session, Holding sent, Common common) {
        snapshotPolicy.onLinkUp(sessions);
        sessions = Stream.concat(sessions.stream(), Stream.of(session)).toList();
        absences.returned(session.link().name());
        noteIfDepot(session.link());
        depotChange.onUp(session);
        if (parts.logged().firstMissing(common.yours(), 0) < common.yours().size()) {
            standing.onOldDisk(session.link().name(), dialler);
        }
        // The map that opened the link may have been overtaken by a snapshot, or by the end of restoring.
        if (sent.restoring() != isRestoring() || context.isBelowCutoff(context.coverage(sent.newest()))) {
            session.sendMap(true);
        }
        reconsider();
    }

    void onClosed(Link link, String reason, long undeliveredWrites) {
        links.remove(link);
        diallerOf(link).onClosed(link, reason);
        depotChange.onClosed(link);
        if (link.session() instanceof Session closed) {
            sessions = sessions.stream().filter(session -> session != closed).toList();
            scrubber.onLinkClosed(link);
            noteIfDepot(link);
            if (context.isDepot() && !isUp(link.name())) {
                absences.left(link, undeliveredWrites);
            }
            publish();
        }
        context.changed();
    }

    /** Something was heard that may make the published state untrue, which cannot wait for the next settling. */
    void reconsider() {
        publish();
        context.changed();
    }

    /** A train stays while it has a backlog of its own to upload, and while it has part of a snapshot that only this depot has. */
    void onInvitedElsewhere(Session depot) {
        if (!context.isDepot()
                && parts.source().confirmations().unsentWrites()
                        <= context.tuning().liveWrites()
                && parts.sink().installation().hasNothingStaged()) {
            depotChange.lookBeyond(depot);
        }
    }

    /**
     * A depot that is behind, or is cut off from the others, would make no train current, and so quotes no wait. Nor
     * does one that lacks what the train is waiting for: with nothing to send, it would draw the whole queue.
     */
    void quoteWait(Link link, WaitWanted wanted) {
        if (context.isDepot()
                && standing.state() == State.CURRENT
                && !standing.report().cutOff()
                && context.coverage(context.newest()).covers(wanted.awaited())) {
            boolean needsSnapshot = context.isBelowCutoff(context.coverage(wanted.newest()));
            link.send(new WaitQuoted(parts.source().scheduler().newcomersWaitMillis(), needsSnapshot));
        }
    }

    void onWaitQuoted(Link link, WaitQuoted quote) {
        depotChange.on(link, quote);
    }

    void onComparison(Link link, Comparison message) {
        scrubber.on(link, message);
    }

    Reclaimer reclaimer() {
        return reclaimer;
    }

    boolean isRestoring() {
        return standing.isRestoring();
    }

    boolean isUp(String name) {
        return sessions.stream().anyMatch(session -> session.link().name().equals(name));
    }

    /** Whether there is a link to such a peer that is up, or is about to be. */
    boolean anyChosen(Predicate<Hello> peer) {
        return links.stream()
                .anyMatch(link -> link.hasProceeded() && link.hello() instanceof Hello hello && peer.test(hello));
    }

    boolean settlesForSnapshotFrom(Session offering, long offeredMillis) {
        return snapshotPolicy.accepts(offering, offeredMillis, sessions, isRestoring());
    }

    private void noteIfDepot(Link link) {
        if (context.isDepot() && link.role() == Role.DEPOT) {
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
        standing.publish(withoutNeighbours(), dialler, memo);
    }

    private static boolean isSameInstance(@Nullable Hello one, @Nullable Hello other) {
        return one != null
                && other != null
                && one.instance() == other.instance()
                && one.name().equals(other.name());
    }
}
