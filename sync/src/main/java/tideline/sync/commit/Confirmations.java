package tideline.sync.commit;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.record.block.Block;
import tideline.sync.host.Environment;
import tideline.sync.wire.Peer;

/**
 * Which of this replica's own writes some peer holds durably. The rest cannot be replaced, and stay in the log. A
 * neighbour may be as far from a depot as this train is, so its copy satisfies a waiting client and nothing else.
 */
public final class Confirmations {
    private static final int MOST_CONFIRMERS = 8_192;

    private final Environment env;
    private ClockMap written;
    private long reopenings;
    private ClockMap confirmed;

    /** On a depot, the parts of that: what each peer is known to have confirmed, and the rest, which may be anybody's. */
    private final Map<String, ClockMap> byPeer = new LinkedHashMap<>();

    /** Counting these would let the log drop writes that peers only seem to hold. See {@link RunningClock}. */
    private final Map<Peer, ClockMap> withheld = new LinkedHashMap<>();

    /** Of an overtaken clock's writes. Until a peer has this, it may hold only the tags of the originals. */
    private @Nullable Tag lastCopy;

    private ClockMap unattributed;

    private ClockMap doubted;
    private ClockMap onNeighbours = ClockMap.EMPTY;
    private ClockMap heldByDepots = ClockMap.EMPTY;

    public Confirmations(Environment env, ClockMap confirmed, String confirmer, ClockMap doubted) {
        this.env = env;
        this.written = ownPartOf(env.newest());
        this.confirmed = confirmed.meet(env.causalContext(written));
        this.unattributed = ClockMap.EMPTY;
        this.doubted = doubted.meet(env.causalContext(written));
        attribute(confirmer, this.confirmed);
    }

    /** This replica's own writes, apart from any that peers have given back to it and are still taken to hold. */
    public ClockMap written() {
        return written;
    }

    public ClockMap confirmed() {
        return confirmed;
    }

    /** A peer that has confirmed all of those, or else an empty name. */
    public String confirmer() {
        return byPeer.entrySet().stream()
                .filter(peer -> peer.getValue().equals(confirmed))
                .map(Map.Entry::getKey)
                .findFirst()
                .orElse("");
    }

    /** The writes of a train with neighbours that were confirmed, and that a depot was then found to lack. */
    public ClockMap doubted() {
        return doubted;
    }

    public long unsentWrites() {
        return written.equals(confirmed) ? 0 : env.causalContext(confirmed).countMissing(written);
    }

    /** Whether any peer has it, be that only a neighbour. */
    public boolean isOnPeer(Tag tag) {
        return isClaimed(tag) && (lastCopy == null || isClaimed(lastCopy));
    }

    private boolean isClaimed(Tag tag) {
        return covers(confirmed, tag) || covers(onNeighbours, tag);
    }

    /** The peer holds these writes of this replica's. */
    public void confirm(Peer peer, ClockMap own) {
        if (own.isEmpty()) {
            return;
        }
        if (env.runningClock().doubtsConfirmations()) {
            withheld.merge(peer, own, (before, more) -> before.join(more, env.lineage()));
            return;
        }
        if (peer.isNeighbour()) {
            onNeighbours = onNeighbours.join(own, env.lineage());
        } else {
            confirmed = confirmed.join(own, env.lineage());
            attribute(peer.name(), own);
        }
        env.changed();
    }

    void copied(Tag last) {
        lastCopy = last;
    }

    /** Counts what was withheld, once the writes whose tags may be forged have been copied. */
    void reviewWithheld() {
        if (!withheld.isEmpty() && !env.runningClock().doubtsConfirmations()) {
            withheld.forEach(this::confirm);
            withheld.clear();
        }
    }

    /** The peer holds all this. */
    public void confirm(Peer peer, CausalContext held) {
        confirm(peer, written.meet(held));
    }

    /** A depot that has just linked holds only this. It may be the one that confirmed the rest, and have lost its disk since. */
    public void keepOnly(CausalContext held) {
        withheld.replaceAll((_, own) -> own.meet(held));
        if (!held.covers(confirmed)) {
            doubted = env.settings().hasNeighbours() ? doubted.join(confirmed, env.lineage()) : doubted;
            reopen(confirmed.meet(held));
            byPeer.clear();
            unattributed = confirmed;
        }
    }

    /** Likewise for a train. Most trains come back lacking something, so only what this one may have confirmed is in doubt. */
    public void keepOnly(String train, CausalContext held) {
        withheld.replaceAll((peer, own) -> peer.name().equals(train) ? own.meet(held) : own);
        ClockMap before = byPeer.getOrDefault(train, ClockMap.EMPTY);
        if (!held.covers(before) || !held.covers(unattributed)) {
            byPeer.remove(train);
            unattributed = unattributed.meet(held);
            CausalContext elsewhere = held.copy();
            byPeer.values().forEach(elsewhere::add);
            if (!elsewhere.covers(confirmed)) {
                reopen(confirmed.meet(elsewhere));
            }
        }
    }

    /** The writes here, whoever made them, that some other depot has been known to hold since the start. */
    public ClockMap heldByDepots() {
        return heldByDepots;
    }

    public void noteHeldByDepot(CausalContext held) {
        heldByDepots = heldByDepots.join(env.newest().meet(held), env.lineage());
    }

    /**
     * Whether nobody relies on this replica's log for any of these writes. A train's own depend on its neighbours', so
     * a depot that lacked those could take its own only as a snapshot.
     */
    public boolean isSafe(ClockMap writes) {
        return env.settings().hasNeighbours()
                ? !env.runningClock().doubtsConfirmations()
                        && env.causalContext(heldByDepots).covers(writes)
                : hasNoUnsent(writes);
    }

    /** Neighbours go on saying that a depot holds what it has lost, so only a depot's own word lifts a doubt. */
    public boolean isBeyondDoubt(ClockMap writes) {
        return doubted.isEmpty() || hasNoUnsent(doubted.meet(env.causalContext(writes)));
    }

    /** Those that have left the log already do not count, since keeping the rest does nothing for them. */
    private boolean hasNoUnsent(ClockMap writes) {
        CausalContext settled = env.causalContext(confirmed);
        settled.add(ownPartOf(env.log().extent().oldest()));
        return settled.covers(ownPartOf(writes));
    }

    /** This replica's own writes among blocks whose clocks the lineage knows. From any thread. */
    public ClockMap ownPartOf(List<Block> blocks) {
        List<Tag> own = new ArrayList<>();
        blocks.forEach(block ->
                own.addAll(env.lineage().writtenBy(env.name(), block.ranges().lastTags())));
        return ClockMap.of(own);
    }

    public ClockMap ownPartOf(ClockMap map) {
        return map.writtenBy(env.name(), env.lineage());
    }

    /** Counts the times that old writes have become unsent. A linked peer may have had those all along. */
    public long reopenings() {
        return reopenings;
    }

    /** This replica's own writes have come back from a damaged log, a neighbour or a snapshot, which prove nothing of now. */
    public void tookBack(ClockMap own) {
        if (!own.isEmpty()) {
            written = written.join(own, env.lineage());
            reopenings++;
            env.changed();
        }
    }

    void wrote(Tag last) {
        ClockMap latest = ClockMap.of(List.of(last));
        boolean isOnlyHead = written.size() == 1 && written.clock(0) == last.clock();
        written = isOnlyHead ? latest : written.join(latest, env.lineage());
    }

    private void attribute(String peer, ClockMap own) {
        if (!env.isDepot()) {
            return;
        }
        if (!peer.isEmpty() && (byPeer.size() < MOST_CONFIRMERS || byPeer.containsKey(peer))) {
            byPeer.merge(peer, own, (before, more) -> before.join(more, env.lineage()));
        } else {
            unattributed = unattributed.join(own, env.lineage());
        }
    }

    private void reopen(ClockMap stillConfirmed) {
        confirmed = stillConfirmed;
        written = ownPartOf(env.newest());
        reopenings++;
    }

    private boolean covers(ClockMap map, Tag tag) {
        return map.headTick(tag.clock()) >= tag.tick() || env.causalContext(map).covers(tag);
    }
}
