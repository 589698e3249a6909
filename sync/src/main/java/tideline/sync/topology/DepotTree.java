package tideline.sync.topology;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import tideline.sync.catchup.CatchUpPermit;
import tideline.sync.host.Environment;
import tideline.sync.link.Link;
import tideline.sync.link.Session;
import tideline.sync.link.WriteTally;
import tideline.sync.roster.PeerDepots;
import tideline.sync.state.StallDetector;
import tideline.sync.wire.Message.PeerStatus;

/**
 * Chooses the links that carry writes, so that each write reaches each replica about once. No messages are needed.
 *
 * <p>A depot that is still catching up is a leaf, whatever its name. Otherwise the depots below it would get no writes until
 * it had its snapshot, and would then be below its cutoff.
 *
 * <p>Any other depot lines up the linked depots whose names sort before its own, and takes as its parent the one that a heap
 * would give it. Parents always sort first, so there is no cycle; and when all can reach all, every depot sees the same
 * heap. When they cannot, the tree may be a forest. So a depot that is not getting what a standby peer announces
 * <em>grafts</em> that link on, and prunes it again once it brings duplicates, or nothing.
 *
 * <p>In a large fleet the places in the heap go by the roster, and a {@linkplain SlowDepots slow depot} is a leaf too.
 */
public final class DepotTree implements StreamTree {
    /** How long one repair gets to work before the next is tried. */
    static final long GRAFT_MILLIS = 2_000;

    /** Longer than the gap between two heartbeats. */
    private static final long LATE_MILLIS = 1_800;

    /** How long the root of a tree has to join a slow depot's tree to its own, before the other depots try. */
    private static final long ROOTS_TURN_MILLIS = 10_000;

    /** So many of a depot's peers in its own tree may graft it at once, and one more after each further wait. */
    private static final int FIRST_GRAFTERS = 3;

    private static final long NEXT_GRAFTER_MILLIS = 3_000;

    private static final long REVIEW_MILLIS = 2_000;
    private static final long IDLE_MILLIS = 30_000;

    private final Environment env;
    private final CatchUpPermit permit;
    private final BooleanSupplier relaysWrites;
    private final PeerDepots peerDepots;
    private final SlowDepots slow;

    private final long bootId;

    /** Names a tree whose root is here. It comes from the boot, since two machines of one name would root two trees. */
    private final int ownId;

    private final List<Session> grafts = new ArrayList<>();
    private long reviewMillis;
    private long nextGraftMillis;
    private int root;

    public DepotTree(
            Environment env, CatchUpPermit permit, BooleanSupplier relaysWrites, PeerDepots peerDepots, long bootId) {
        this.bootId = bootId;
        ownId = Long.hashCode(bootId);
        this.peerDepots = peerDepots;
        this.slow = new SlowDepots(env);
        this.relaysWrites = relaysWrites;
        this.permit = permit;
        this.env = env;
        this.reviewMillis = env.nowMillis();
        this.nextGraftMillis = reviewMillis;
    }

    @Override
    public int root() {
        return root;
    }

    @Override
    public void onTimer(List<Session> sessions) {
        slow.onTimer(peerDepots.isLargeFleet() ? sessions : List.of());
    }

    @Override
    public Set<Long> slowBootIds() {
        return slow.boots();
    }

    @Override
    public void choose(List<Session> sessions) {
        grafts.retainAll(sessions);
        Session parent = parentAmong(sessions);
        root = parent != null && parent.heard().status() instanceof PeerStatus above ? above.root() : ownId;
        if (env.nowMillis() >= reviewMillis) {
            prune(sessions);
        }
        if (env.nowMillis() >= nextGraftMillis
                && permit.wantsAnotherSource()
                && sessions.stream().noneMatch(DepotTree::isBeingBypassed)) {
            graft(sessions);
        }
        for (Session session : sessions) {
            // A backlog is finished from where it was begun, however the tree changes meanwhile.
            session.want(session == parent
                    || grafts.contains(session)
                    || (session.isDepot()
                            && (session.inbound().holdsPermit()
                                    || session.inbound().isRival())));
        }
    }

    /** No other depot lacks that backlog, so neither a turn nor slowness is a reason to leave the graft to others. */
    @Override
    public void askOneOf(List<Session> depots) {
        graftOn(Collections.min(
                depots,
                Comparator.comparing((Session depot) -> !depot.link().isAnswering())
                        .thenComparing(depot -> depot.heard().announcement().needsSnapshot())
                        .thenComparing(slow::has)
                        .thenComparingLong(depot -> depot.heard().roundTripMillis())));
        env.changed();
    }

    private @Nullable Session parentAmong(List<Session> sessions) {
        if (!env.isDepot()) {
            return sessions.isEmpty() ? null : sessions.getFirst();
        }
        // Of two links to one name the later counts, since it is to the instance that is still running.
        TreeMap<String, Session> depots = new TreeMap<>();
        sessions.stream().filter(Session::isDepot).forEach(session -> depots.put(session.name(), session));
        TreeMap<String, Session> relaying = new TreeMap<>(depots);
        relaying.values().removeIf(depot -> !depot.state().relaysWrites());
        // In a small fleet, moving every depot's place costs little, and keeps the tree shallow.
        if (relaysWrites.getAsBoolean() && peerDepots.isLargeFleet()) {
            relaying.values().removeIf(slow::has);
            depots.values().removeIf(slow::has);
            if (parentByRoster(relaying) instanceof Session parent) {
                return parent;
            }
        }
        if (relaying.isEmpty()) {
            return answeringAncestor(List.copyOf(depots.headMap(env.name()).values()));
        }
        return answeringAncestor(
                List.copyOf((relaysWrites.getAsBoolean() ? relaying.headMap(env.name()) : relaying).values()));
    }

    /**
     * Places go by the roster, so a depot that comes and goes moves only its own children. The first of those takes its place.
     * Null if no ancestor or elder sibling of one will do.
     */
    private @Nullable Session parentByRoster(Map<String, Session> relaying) {
        List<String> names = peerDepots.names();
        int fanOut = env.tuning().fanOut();
        int place = 0;
        while (place < names.size() && names.get(place).compareTo(env.name()) < 0) {
            place++;
        }
        for (int branch = place; branch > 0; branch = (branch - 1) / fanOut) {
            int parent = (branch - 1) / fanOut;
            for (int at = parent; at < branch; at = Math.max(at + 1, parent * fanOut + 1)) {
                if (relaying.get(names.get(at)) instanceof Session depot
                        && depot.link().isAnswering()) {
                    return depot;
                }
            }
        }
        return null;
    }

    /** A parent that has fallen silent is bypassed well before its link is down, and the rest of the heap stays put. */
    private @Nullable Session answeringAncestor(List<Session> earlier) {
        for (int place = earlier.size(); place > 0; ) {
            place = (place - 1) / env.tuning().fanOut();
            if (earlier.get(place).link().isAnswering()) {
                return earlier.get(place);
            }
        }
        return earlier.stream()
                .filter(session -> session.link().isAnswering())
                .findFirst()
                .orElse(null);
    }

    /** Grafts made while a depot's children are bypassing it would close loops, which bring every write twice. */
    private static boolean isBeingBypassed(Session session) {
        long silentMillis = session.link().silentMillis();
        return session.isDepot() && silentMillis >= LATE_MILLIS && silentMillis < Link.UNANSWERED_MILLIS + GRAFT_MILLIS;
    }

    /** Only a broken tree is repaired. One that is merely overloaded would be given the duplicates on top. */
    private void graft(List<Session> sessions) {
        record Candidate(Session session, boolean needsSnapshot, long sinceMillis) {}
        List<Candidate> candidates = new ArrayList<>();
        for (Session session : sessions) {
            // A follower watches over its own uploads, and a graft would cost its yard a second stream.
            if (session.isStreaming() || session.isFollower() || isSparedAsSlow(session)) {
                continue;
            }
            boolean needsSnapshot = session.heard().announcement().needsSnapshot();
            if (session.heard().stallDetector() instanceof StallDetector stallDetector
                    && stallDetector.isHopeless(env)
                    && hasTurnToGraft(session, stallDetector)) {
                candidates.add(new Candidate(session, needsSnapshot, stallDetector.sinceMillis()));
            } else if (awaitsBacklogInAnotherTree(session)) {
                candidates.add(new Candidate(session, needsSnapshot, env.nowMillis()));
            }
        }
        if (!candidates.isEmpty()) {
            candidates.sort(Comparator.comparing(Candidate::needsSnapshot).thenComparingLong(Candidate::sinceMillis));
            graftOn(candidates.getFirst().session());
        }
    }

    private void graftOn(Session chosen) {
        long nowMillis = env.nowMillis();
        if (!grafts.contains(chosen)) {
            grafts.add(chosen);
        }
        permit.noteAnotherSource();
        chosen.tally().noteUseful(nowMillis);
        nextGraftMillis = nowMillis + GRAFT_MILLIS;
        reviewMillis = nowMillis + REVIEW_MILLIS;
    }

    /**
     * A slow depot in this tree has a parent, and more streams would only slow it further. One whose name sorts first has
     * none, so somebody must graft it on, but not everybody at once.
     */
    private boolean isSparedAsSlow(Session session) {
        if (!slow.has(session)) {
            return false;
        }
        boolean isOurTurn = root == ownId
                || (session.heard().stallDetector() instanceof StallDetector stall
                        && env.nowMillis() - stall.sinceMillis() >= ROOTS_TURN_MILLIS);
        return !(isOurTurn && isInAnotherTree(session));
    }

    /**
     * A depot that is late with its writes is late for all its peers, and one graft brings them to the whole tree. If the fault
     * is its own, sixty streams would only make it later. Each depot's peers take their turns in another order.
     */
    private boolean hasTurnToGraft(Session session, StallDetector stall) {
        if (!session.state().isFar()) {
            return true;
        }
        long theirs = session.bootId();
        long ahead = session.state().heardBootIds().stream()
                .filter(other -> (other ^ theirs) < (bootId ^ theirs))
                .count();
        return ahead < FIRST_GRAFTERS + (env.nowMillis() - stall.sinceMillis()) / NEXT_GRAFTER_MILLIS;
    }

    private boolean isInAnotherTree(Session session) {
        return session.heard().status() instanceof PeerStatus status && status.root() != root;
    }

    /** No tree will bring that backlog here, and only a stream would tell this depot's trains that it is missing. */
    private boolean awaitsBacklogInAnotherTree(Session session) {
        return session.isDepot()
                && session.heard().status() instanceof PeerStatus status
                && status.root() != root
                && !status.lags().isEmpty();
    }

    private void prune(List<Session> sessions) {
        long nowMillis = env.nowMillis();
        reviewMillis = nowMillis + REVIEW_MILLIS;
        long fresh = 0;
        long duplicates = 0;
        for (Session session : sessions) {
            WriteTally.Counts counts = session.tally().take();
            fresh += session.isDepot() ? counts.fresh() : 0;
            duplicates += session.isDepot() ? counts.duplicates() : 0;
        }
        if (!grafts.isEmpty() && duplicates * 20 > fresh) {
            grafts.removeLast();
        }
        grafts.removeIf(
                graft -> nowMillis - graft.tally().usefulMillis() > IDLE_MILLIS && !awaitsBacklogInAnotherTree(graft));
    }
}
