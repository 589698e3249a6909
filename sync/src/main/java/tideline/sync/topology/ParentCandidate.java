package tideline.sync.topology;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tideline.sync.host.Environment;
import tideline.sync.link.Session;
import tideline.sync.wire.Message.TreePlace;
import tideline.sync.wire.Upstream;

/** A neighbour that this train could follow, with what it last said of itself. */
record ParentCandidate(Session session, TreePlace place, Upstream upstream) {
    /**
     * Leaves out any whose path would close a loop, or runs through a train that has fallen silent. The neighbour may
     * be about to notice that silence itself.
     *
     * @param listsNoDepot whether a neighbour is the only way to a depot, so that even one which takes a snapshot will do
     */
    static List<ParentCandidate> among(List<Session> sessions, String self, boolean listsNoDepot) {
        Set<String> answering = new HashSet<>();
        Set<String> unusable = new HashSet<>();
        sessions.forEach(session -> (session.link().isAnswering() ? answering : unusable)
                .add(session.link().name()));
        // A train that has restarted has a new link beside its silent one.
        unusable.removeAll(answering);
        unusable.add(self);

        List<ParentCandidate> candidates = new ArrayList<>();
        for (Session session : sessions) {
            if (session.neighbouring().peerPlace() instanceof TreePlace place
                    && place.offered() instanceof Upstream upstream
                    && session.link().isAnswering()
                    && (session.allowsDeltas() || (listsNoDepot && upstream.reachesDepot()))
                    && upstream.path().size() < Upstream.LONGEST_PATH
                    && upstream.path().stream().noneMatch(unusable::contains)) {
                candidates.add(new ParentCandidate(session, place, upstream));
            }
        }
        return candidates;
    }

    /** The best tree, and in that the shallowest place with room. Equals are ordered differently for each train. */
    static Comparator<ParentCandidate> preferenceOf(String self) {
        return Comparator.comparing(ParentCandidate::upstream, Upstream.RANK)
                .thenComparing(candidate -> !candidate.session().allowsDeltas())
                .thenComparing(candidate -> !candidate.place().hasRoom())
                .thenComparingInt(candidate -> candidate.upstream().path().size())
                .thenComparingInt(candidate -> Integer.reverse(candidate.name().hashCode() ^ self.hashCode()));
    }

    String name() {
        return session.link().name();
    }

    boolean hasTakenOn(String child) {
        return place.children().contains(child);
    }

    boolean crowdsOut(String child) {
        return place.children().size() == TreePlace.FAN_OUT && !hasTakenOn(child);
    }

    /** Whether more than a live stream's worth is on its way down, to the root or on this link. */
    boolean hasDownloadAhead(long liveWrites) {
        return upstream.backlog() > 0
                || session.inbound().missingWrites() > liveWrites
                || session.link().isInLongFrame();
    }

    /** Likewise on its way up. */
    boolean hasUploadAhead(long liveWrites) {
        return upstream.uploading() || session.outbound().missingWrites() > liveWrites;
    }

    /**
     * Whether this child should try its own link if it is getting on slowly. A backlog on the link between the two is
     * its own affair. For one at the root, the first child tries on behalf of the whole tree.
     *
     * @param isBehindDepot whether its depot's writes are overdue. A few large writes can take as long as any backlog.
     */
    boolean mayBeBottleneckOf(Environment env, boolean isBehindDepot) {
        boolean isFirstChildOfRoot =
                upstream.path().size() == 1 && place.children().indexOf(env.name()) == 0;
        return session.backlogWrites() > env.tuning().liveWrites()
                || (isBehindDepot && isSecondsAhead(env.nowMillis()))
                || (isFirstChildOfRoot && (isBehindDepot || upstream.backlog() > 0 || upstream.uploading()));
    }

    /**
     * Whether this train, a child of the other, should move here. The first neighbour to answer is seldom the best parent, but depth
     * matters only to a backlog. A fetcher's followers stay with it, however it ranks, whereas trees with no depot must
     * join up wherever they touch.
     */
    boolean isBetterThan(ParentCandidate other, Environment env) {
        if (other.session.allowsDeltas() && !session.allowsDeltas() && other.upstream.reachesDepot()) {
            return false;
        }
        if (!upstream.root().equals(other.upstream.root())) {
            return !other.upstream.reachesDepot() && upstream.outranks(other.upstream);
        }
        return place.hasRoom() && (other.crowdsOut(env.name()) || isShortCutFrom(other) || hasOutrun(other, env));
    }

    /** A place may have come free because its parent is slow, so the train there must also be further on. */
    private boolean isShortCutFrom(ParentCandidate other) {
        return upstream.reachesDepot()
                && upstream.backlog() > 0
                && upstream.path().size() < other.upstream.path().size()
                && leadWrites() > other.leadWrites();
    }

    /** If a child keeps up with its parent and is still seconds behind this train, it is the parent that is slow. */
    private boolean hasOutrun(ParentCandidate other, Environment env) {
        long nowMillis = env.nowMillis();
        return isSecondsAhead(nowMillis)
                && !other.isSecondsAhead(nowMillis)
                && leadWrites() > other.leadWrites() + env.tuning().liveWrites();
    }

    private boolean isSecondsAhead(long nowMillis) {
        return session.heard().deadlines().overdueWrite(nowMillis) != null;
    }

    private long leadWrites() {
        return session.heard().missingFromMap();
    }
}
