package tideline.sync.custody;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.sync.fork.Forks;
import tideline.sync.host.Environment;
import tideline.sync.wire.Peer;

/**
 * The tags of this replica's that peers claim to hold, and whose writes have yet to be compared. A peer may hold the other
 * branch of a {@linkplain Forks fork} under those tags, so what it confirms is withheld until the comparison is over.
 */
public final class UnverifiedClaims {
    private final Environment env;
    private final Forks forks;

    /** Writes whose tags a peer holds, and which it has yet to show to be the same. */
    private final Map<Peer, ClockMap> unchecked = new LinkedHashMap<>();

    /** The maps of peers that may hold tags of the commit in progress. Its writes can be compared only once it is over. */
    private final Map<Peer, CausalContext> heardInCommit = new LinkedHashMap<>();

    private final UnknownOwnClocks unknownClocks;

    /** From those peers, and from all while a fork is open. Counting these would let the log drop what peers only seem to hold. */
    private final Map<Peer, ClockMap> withheld = new LinkedHashMap<>();

    public UnverifiedClaims(Environment env, Forks forks) {
        this.env = env;
        this.forks = forks;
        unknownClocks = new UnknownOwnClocks(env.lineage());
    }

    /** Whether the lineage has just learnt what those heads stand for. */
    public boolean canExplainMapOf(Peer peer) {
        return unknownClocks.areLearnt(peer);
    }

    /** If so, the peer is offered no parcels, since its ack would confirm tags and not writes. */
    public boolean mayHoldOnlyTags(Peer peer) {
        return isChecking(peer) || unknownClocks.areHeldBy(peer);
    }

    /** Whether the peer holds tags whose writes have yet to be compared. Streams could then remove what must be copied. */
    public boolean isChecking(Peer peer) {
        return hasUnchecked(peer) || heardInCommit.containsKey(peer);
    }

    /** Whether some of those can be compared now. */
    public boolean hasUnchecked(Peer peer) {
        return unchecked.containsKey(peer);
    }

    /** Its link has ended, and its word with it. */
    public void forgetUnchecked(Peer peer) {
        if (mayHoldOnlyTags(peer)) {
            withheld.remove(peer);
        }
        unchecked.remove(peer);
        heardInCommit.remove(peer);
        unknownClocks.forget(peer);
    }

    /** Whether a peer may say that it holds this replica's writes, and hold only their tags. */
    public boolean areInDoubt() {
        return isComparing() || !unknownClocks.isEmpty();
    }

    boolean isComparing() {
        return !unchecked.isEmpty() || !heardInCommit.isEmpty() || forks.open() != null;
    }

    ClockMap uncheckedAt(Peer peer) {
        return unchecked.getOrDefault(peer, ClockMap.EMPTY);
    }

    void setUnchecked(Peer peer, ClockMap own) {
        unchecked.put(peer, own);
    }

    ClockMap removeUnchecked(Peer peer) {
        return Objects.requireNonNull(unchecked.remove(peer));
    }

    UnknownOwnClocks unknownClocks() {
        return unknownClocks;
    }

    void noteHeardInCommit(Peer peer, CausalContext held) {
        heardInCommit.put(peer, held.copy());
    }

    /** Returns whether there were any. */
    boolean drainHeardInCommit(BiConsumer<Peer, CausalContext> review) {
        boolean hadAny = !heardInCommit.isEmpty();
        heardInCommit.forEach(review);
        heardInCommit.clear();
        return hadAny;
    }

    /** Returns false if the peer's confirmation can be counted at once. */
    boolean withhold(Peer peer, ClockMap own) {
        boolean mustWait = mayHoldOnlyTags(peer) || forks.open() != null;
        if (mustWait) {
            withheld.merge(peer, own, this::join);
        }
        return mustWait;
    }

    /** Hands over what was withheld, and need no longer be. */
    void release(BiConsumer<Peer, ClockMap> count) {
        if (forks.open() == null) {
            withheld.forEach((peer, own) -> {
                if (!mayHoldOnlyTags(peer)) {
                    count.accept(peer, own);
                }
            });
            withheld.keySet().removeIf(peer -> !mayHoldOnlyTags(peer));
        }
    }

    /** Those peers may have lost whatever they confirmed beyond this. */
    void limitWithheld(Predicate<Peer> peers, CausalContext held) {
        withheld.replaceAll((peer, own) -> peers.test(peer) ? own.meet(held) : own);
    }

    void addUnchecked(Peer peer, ClockMap own) {
        unchecked.merge(peer, own, this::join);
    }

    private ClockMap join(ClockMap one, ClockMap other) {
        return other.notPlainlyIn(one).isEmpty() ? one : one.join(other, env.lineage());
    }
}
