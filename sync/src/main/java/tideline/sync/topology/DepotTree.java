package tideline.sync.topology;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tideline.sync.host.Environment;
import tideline.sync.link.Session;
import tideline.sync.state.StallDetector;
import tideline.sync.wire.Message.PeerStatus;

/**
 * Chooses the links that carry writes, so that each write reaches each replica about once. No messages are needed.
 *
 * <p>A depot lines up the linked depots whose names sort before its own, and takes as its parent the one that a heap
 * would give it. Parents always sort first, so there is no cycle; and when all can reach all, every depot sees the same
 * heap. When they cannot, the tree may be a forest. So a depot that is not getting what a standby peer announces
 * <em>grafts</em> that link on, and prunes it again once it brings duplicates, or nothing.
 */
public final class DepotTree {
    /** How long one repair gets to work before the next is tried. */
    static final long GRAFT_MILLIS = 2_000;

    /** Longer than the gap between two heartbeats. */
    private static final long LATE_MILLIS = 1_800;

    private static final long BYPASS_MILLIS = 2_500;
    private static final long REVIEW_MILLIS = 2_000;
    private static final long IDLE_MILLIS = 30_000;

    /** What a link has brought since the last review. */
    public static final class Tally {
        private long freshWrites;
        private long duplicates;
        private long usefulMillis;

        public void count(long fresh, long held, long nowMillis) {
            freshWrites += fresh;
            duplicates += held;
            usefulMillis = fresh > 0 ? nowMillis : usefulMillis;
        }
    }

    private final Environment env;
    private final List<Session> grafts = new ArrayList<>();
    private long reviewMillis;
    private long nextGraftMillis;
    private int root;

    DepotTree(Environment env) {
        this.env = env;
        this.reviewMillis = env.nowMillis();
        this.nextGraftMillis = reviewMillis;
    }

    /** Equal on two depots if their chains of parents meet. */
    int root() {
        return root;
    }

    void choose(List<Session> sessions, boolean isFetchingBacklog) {
        grafts.retainAll(sessions);
        Session parent = parentAmong(sessions);
        root = parent != null && parent.heard().status() instanceof PeerStatus above
                ? above.root()
                : env.name().hashCode();
        if (env.nowMillis() >= reviewMillis) {
            prune(sessions);
        }
        if (env.nowMillis() >= nextGraftMillis
                && !isFetchingBacklog
                && sessions.stream().noneMatch(DepotTree::isBeingBypassed)) {
            graft(sessions);
        }
        for (Session session : sessions) {
            // A backlog is finished from where it was begun, however the tree changes meanwhile.
            session.want(session == parent
                    || grafts.contains(session)
                    || (session.isDepot() && session.inbound().holdsTurn()));
        }
    }

    private @Nullable Session parentAmong(List<Session> sessions) {
        if (!env.isDepot()) {
            return sessions.isEmpty() ? null : sessions.getFirst();
        }
        // Of two links to one name the later counts, since it is to the instance that is still running.
        TreeMap<String, Session> depots = new TreeMap<>();
        sessions.stream()
                .filter(Session::isDepot)
                .forEach(session -> depots.put(session.link().name(), session));
        return answeringAncestor(List.copyOf(depots.headMap(env.name()).values()));
    }

    /** A parent that has fallen silent is bypassed well before its link is down, and the rest of the heap stays put. */
    private @Nullable Session answeringAncestor(List<Session> earlier) {
        for (int place = earlier.size(); place > 0; ) {
            place = (place - 1) / env.tuning().fanOut();
            if (answers(earlier.get(place))) {
                return earlier.get(place);
            }
        }
        return earlier.stream().filter(DepotTree::answers).findFirst().orElse(null);
    }

    static boolean answers(Session session) {
        return session.link().silentMillis() < BYPASS_MILLIS;
    }

    /** Grafts made while a depot's children are bypassing it would close loops, which bring every write twice. */
    private static boolean isBeingBypassed(Session session) {
        long silentMillis = session.link().silentMillis();
        return session.isDepot() && silentMillis >= LATE_MILLIS && silentMillis < BYPASS_MILLIS + GRAFT_MILLIS;
    }

    /** Only a broken tree is repaired. One that is merely overloaded would be given the duplicates on top. */
    private void graft(List<Session> sessions) {
        record Creditor(Session session, boolean needsSnapshot, long sinceMillis) {}
        List<Creditor> creditors = new ArrayList<>();
        for (Session session : sessions) {
            // A follower watches over its own uploads, and a graft would cost its yard a second stream.
            if (session.isStreaming() || session.isFollower()) {
                continue;
            }
            boolean needsSnapshot = session.heard().announcement().needsSnapshot();
            if (session.heard().deadlines().stallDetector() instanceof StallDetector stallDetector
                    && stallDetector.isHopeless(env)) {
                creditors.add(new Creditor(session, needsSnapshot, stallDetector.sinceMillis()));
            } else if (awaitsBacklogInAnotherTree(session)) {
                creditors.add(new Creditor(session, needsSnapshot, env.nowMillis()));
            }
        }
        if (!creditors.isEmpty()) {
            creditors.sort(Comparator.comparing(Creditor::needsSnapshot).thenComparingLong(Creditor::sinceMillis));
            Session chosen = creditors.getFirst().session();
            long nowMillis = env.nowMillis();
            grafts.add(chosen);
            chosen.tally().usefulMillis = nowMillis;
            nextGraftMillis = nowMillis + GRAFT_MILLIS;
            reviewMillis = nowMillis + REVIEW_MILLIS;
        }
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
            Tally tally = session.tally();
            fresh += session.isDepot() ? tally.freshWrites : 0;
            duplicates += session.isDepot() ? tally.duplicates : 0;
            tally.freshWrites = 0;
            tally.duplicates = 0;
        }
        if (!grafts.isEmpty() && duplicates * 20 > fresh) {
            grafts.removeLast();
        }
        grafts.removeIf(graft -> nowMillis - graft.tally().usefulMillis > IDLE_MILLIS);
    }
}
