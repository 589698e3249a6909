package tideline.sync.commit;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tideline.clock.Tag;
import tideline.sync.host.Environment;
import tideline.sync.wire.Peer;

/**
 * The work that each link has to do before its two ends can trust each other's tags. Two sets of writes under one clock
 * destroy each other's values when they meet, so a link that may join them carries no writes until both have been copied. On
 * the loop.
 */
public final class Disputes {
    /** @param holdsLink false if nothing speaks against the peer's tag, and nothing for it either */
    public record Suspicion(Tag tag, boolean holdsLink) {}

    /** @param isProven false if it is a fork only if the peer has other values under its tags */
    public record Contest(Fork.Own fork, boolean isProven) {}

    private record Subject(Peer peer, long clock) {}

    private final Environment env;
    private final Map<Subject, Suspicion> suspicions = new LinkedHashMap<>();
    private final Map<Peer, Contest> contests = new HashMap<>();
    private final Set<Peer> examining = new HashSet<>();
    private final Set<Peer> sampling = new HashSet<>();

    private final SharedHashes ownHashes = new SharedHashes();

    Disputes(Environment env) {
        this.env = env;
    }

    public SharedHashes ownHashes() {
        return ownHashes;
    }

    /** The writes around this tag are to be compared with the peer's. */
    public void suspect(Peer peer, Tag tag, boolean holdsLink) {
        suspicions.merge(
                new Subject(peer, tag.clock()),
                new Suspicion(tag, holdsLink),
                (old, fresh) -> old.holdsLink() ? old : fresh);
        env.changed();
    }

    public Optional<Suspicion> nextWith(Peer peer) {
        return suspicions.entrySet().stream()
                .filter(each -> each.getKey().peer().equals(peer))
                .map(Map.Entry::getValue)
                .reduce((first, other) -> other.holdsLink() && !first.holdsLink() ? other : first);
    }

    public boolean isSuspected(Peer peer, long clock) {
        return suspicions.containsKey(new Subject(peer, clock));
    }

    public void dismiss(Peer peer, long clock) {
        suspicions.remove(new Subject(peer, clock));
        env.changed();
    }

    /**
     * @param isExamining whether the peer's word on writes that are kept here has yet to come, or to be compared
     * @param holdsLink whether such a word could show that the link would join two sets
     */
    public void noteExamining(Peer peer, boolean isExamining, boolean holdsLink) {
        boolean isNews = isExamining ? examining.add(peer) : examining.remove(peer);
        if ((holdsLink ? sampling.add(peer) : sampling.remove(peer)) || isNews) {
            env.changed();
        }
    }

    public Set<Peer> examining() {
        return examining;
    }

    /** A fork whose copies must wait for this peer's values in the same records. */
    public @Nullable Contest contestWith(Peer peer) {
        return contests.get(peer);
    }

    public void endContest(Peer peer) {
        contests.remove(peer);
        env.changed();
    }

    public boolean holdsLink(Peer peer) {
        return !isEmpty()
                && (sampling.contains(peer)
                        || contests.containsKey(peer)
                        || nextWith(peer).filter(Suspicion::holdsLink).isPresent());
    }

    void beginContest(Peer peer, Contest contest) {
        contests.put(peer, contest);
        env.changed();
    }

    boolean isEmpty() {
        return suspicions.isEmpty() && contests.isEmpty() && sampling.isEmpty();
    }

    void forget(Peer peer) {
        suspicions.keySet().removeIf(each -> each.peer().equals(peer));
        contests.remove(peer);
        noteExamining(peer, false, false);
    }
}
