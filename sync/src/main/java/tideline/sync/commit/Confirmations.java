package tideline.sync.commit;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.clock.TickSet;
import tideline.log.SalvagedLog;
import tideline.record.block.Block;
import tideline.sync.custody.ParkedParcels;
import tideline.sync.custody.UnsettledWrites;
import tideline.sync.host.Environment;
import tideline.sync.metadata.LastContact;
import tideline.sync.metadata.SavedGaps;
import tideline.sync.model.ReplicaStatus;
import tideline.sync.model.Role;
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
    private volatile ClockMap confirmed;

    /** On a depot, the parts of that: what each peer is known to have confirmed, and the rest, which may be anybody's. */
    private final Map<String, ClockMap> byPeer = new LinkedHashMap<>();

    private final HandedOutWrites handedOut;
    private final ExposedWrites exposed;
    private final StrandedWrites stranded;
    private final DeliveredWrites delivered;
    private final TagDisputes disputes;
    private final UnsettledWrites unsettled;
    private final ParkedParcels parked;
    private final LostWrites lost;

    /** With any that damage has taken from the log. */
    private final ClockMap confirmedAtStart;

    /** What each linked depot keeps of the unsettled writes. One that links again is asked afresh, since it may be empty. */
    private final Map<Peer, TickSet> keptByDepot = new LinkedHashMap<>();

    /** Writes whose tags a peer holds, and which it has yet to show to be the same. */
    private final Map<Peer, ClockMap> unchecked = new LinkedHashMap<>();

    /** Among those, {@link ExposedWrites} that are confirmed already, and that this peer may have forgeries of. */
    private final Map<Peer, List<TickSpan>> overtakenAt = new LinkedHashMap<>();

    /** From those peers, and from all during a dispute. Counting these would let the log drop what peers only seem to hold. */
    private final Map<Peer, ClockMap> withheld = new LinkedHashMap<>();

    /** Of disputed writes. Until a peer has this, it may hold only the tags of the originals. */
    private @Nullable Tag lastCopy;

    /** Own writes that a peer has kept while they were parked here, so that no map of the log could name them. */
    private final TickSet parkedOnPeers = new TickSet();

    private ClockMap unattributed;

    private ClockMap doubted;
    private ClockMap onNeighbours = ClockMap.EMPTY;
    private ClockMap heldByDepots = ClockMap.EMPTY;

    public Confirmations(
            Environment env,
            OutboxWriter outbox,
            LostWrites lost,
            ClockMap confirmed,
            String confirmer,
            ClockMap doubted,
            @Nullable LastContact lastContact,
            SavedGaps gaps,
            boolean isRestoring) {
        this.env = env;
        this.lost = lost;
        confirmedAtStart = confirmed;
        unsettled = new UnsettledWrites(env, outbox::mayBeBehind);
        parked = new ParkedParcels(env);
        this.written = ownPartOf(env.newest());
        this.confirmed = confirmed.meet(env.causalContext(written));
        this.unattributed = ClockMap.EMPTY;
        this.doubted = doubted.meet(env.causalContext(written));
        attribute(confirmer, this.confirmed);
        // A disk that has lost own writes hears from honest peers of ticks that its log has never handed out.
        List<SalvagedLog> setAside =
                env.storage().salvage().stream().filter(log -> !log.isSpent()).toList();
        ClockMap beforeDamage = gaps.mayBeOld() ? null : HandedOutWrites.beforeDamage(env, setAside);
        boolean mayLackOwn = isRestoring || !setAside.isEmpty();
        LastContact account = mayLackOwn && beforeDamage == null ? null : lastContact;
        handedOut = new HandedOutWrites(env, written, account);
        handedOut.add(beforeDamage == null ? ClockMap.EMPTY : beforeDamage);
        handedOut.add(this.confirmed);
        exposed = account == null
                ? new ExposedWrites(
                        env, handedOut, written, env.host().revocations().digest())
                : new ExposedWrites(env, handedOut, this.confirmed, account.revocations());
        stranded = new StrandedWrites(env);
        delivered = new DeliveredWrites(env, handedOut.map());
        disputes = new TagDisputes(env, handedOut, exposed, delivered);
        if (lastContact != null) {
            disputes.reopen(lastContact.unfinished(), gaps.backlogs());
        }
    }

    /** See {@link HandedOutWrites#toSave}. */
    public @Nullable LastContact lastContact() {
        return handedOut.toSave(disputes.unfinished(confirmed));
    }

    public UnsettledWrites unsettled() {
        return unsettled;
    }

    public ParkedParcels parked() {
        return parked;
    }

    /** Two depots have logged these writes. During a doubt, they may only have logged others under the same tags. */
    public void settle(CausalContext known) {
        if (!areInDoubt()) {
            unsettled.settle(known);
        }
    }

    /** On a depot: another has logged these writes. */
    public void noteLoggedByPeerDepot(CausalContext held) {
        if (!unsettled.isEmpty()) {
            settle(env.causalContext(
                    unsettled.all().within(env.logged()).within(held).lastTags()));
        }
    }

    /** The peer keeps these unsettled writes durably, though it may not have logged them. */
    public void noteKept(Peer peer, TickSet kept) {
        if (peer.role() == Role.DEPOT) {
            keptByDepot.put(peer, kept);
        }
        if (!lost.areAllBack()) {
            parkedOnPeers.add(ownAmong(parked.writes()).within(kept));
        }
        // An own write counts as sent only with all the earlier ones, or the log could drop some that a wiped depot
        // lacks.
        List<Tag> sent = new ArrayList<>();
        List<Tag> onPeer = new ArrayList<>();
        boolean hasHole = false;
        for (TickSpan span :
                TickSpan.between(env.causalContext(confirmed), written.meet(env.causalContext(handedOut.map())), env)) {
            long settledTick = Math.max(span.afterTick(), unsettled.settledTick(span.clock(), span.lastTick()));
            long keptTick = Math.min(span.lastTick(), kept.reachAfter(span.clock(), settledTick));
            hasHole |= settledTick > span.afterTick();
            if (keptTick > settledTick) {
                (hasHole ? onPeer : sent).add(new Tag(span.clock(), keptTick));
            }
            if (keptTick < span.lastTick()) {
                break;
            }
        }
        confirm(peer, ClockMap.of(sent));
        if (!onPeer.isEmpty() && !areInDoubt()) {
            onNeighbours = join(onNeighbours, ClockMap.of(onPeer));
        }
    }

    /** Its link has ended. */
    public void forgetKept(Peer peer) {
        keptByDepot.remove(peer);
    }

    /** Those of the writes that are unsettled, and that no linked depot has said that it keeps. */
    public TickSet keptOnlyHere(TickSet writes) {
        return keptByDepot.values().stream().reduce(writes.within(unsettled.all()), TickSet::minus);
    }

    public ReplicaStatus.Outbox describeOutbox() {
        return new ReplicaStatus.Outbox(
                unsettled.all().writeCount(),
                parked.writes().writeCount(),
                env.outbox().sizeBytes());
    }

    public HandedOutWrites handedOut() {
        return handedOut;
    }

    public DeliveredWrites delivered() {
        return delivered;
    }

    public TagDisputes disputes() {
        return disputes;
    }

    /** This replica's own writes, apart from any that peers have given back to it and are still taken to hold. */
    public ClockMap written() {
        return written;
    }

    /** From any thread. */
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
        long logged =
                written.equals(confirmed) ? 0 : env.causalContext(confirmed).countMissing(written);
        return lost.areAllBack() ? logged : logged + unloggedUnsentWrites();
    }

    /** Own writes that are parked here, or that damage has taken, and that no depot is known to keep. */
    private long unloggedUnsentWrites() {
        TickSet ownParked = ownAmong(parked.writes());
        ClockMap own = lost.lost().where(head -> env.outbox().mayBeWrittenBy(env.name(), head.clock()));
        CausalContext safe = env.causalContext(env.newest().union(confirmedAtStart));
        long taken = safe.countMissing(own)
                - ownParked.minus(safe).within(env.causalContext(own)).writeCount();
        return Math.max(0, taken) + keptOnlyHere(ownParked).writeCount();
    }

    /** The outbox has dropped some parked parcels, and no other has these ticks. On the commit lane. */
    public void forgetDiscarded(TickSet gone) {
        unsettled.forget(gone);
        parked.forget(gone);
    }

    private TickSet ownAmong(TickSet writes) {
        var own = new TickSet();
        writes.spans().stream()
                .filter(span -> env.outbox().mayBeWrittenBy(env.name(), span.clock()))
                .forEach(span -> own.add(span.clock(), span.firstTick(), span.lastTick()));
        return own;
    }

    /** Whether any peer has it, be that only a neighbour. */
    public boolean isOnPeer(Tag tag) {
        return isClaimed(tag) && (lastCopy == null || isClaimed(lastCopy));
    }

    private boolean isClaimed(Tag tag) {
        return covers(confirmed, tag) || covers(onNeighbours, tag) || parkedOnPeers.contains(tag);
    }

    /** The peer holds these writes of this replica's. */
    public void confirm(Peer peer, ClockMap own) {
        if (own.isEmpty()) {
            return;
        }
        if (!exposed.isEmpty()) {
            exposed.notePeerHolds(env.causalContext(own));
        }
        if (unchecked.containsKey(peer) || !disputes.isEmpty()) {
            withheld.merge(peer, own, this::join);
        } else {
            count(peer, own);
        }
    }

    /** The peer's map has all this. */
    public void confirm(Peer peer, CausalContext held) {
        env.runningClock().notePeerHolds(held);
        ClockMap own = written.meet(held);
        for (TickSpan span : exposed.notePeerHolds(held)) {
            if (covers(confirmed, new Tag(span.clock(), span.afterTick() + 1))) {
                overtakenAt.computeIfAbsent(peer, _ -> new ArrayList<>()).add(span);
                disputes.noteStillSought(peer, span);
                unchecked.merge(peer, own, this::join);
            }
        }
        if (!handedOut.covers(own)) {
            unchecked.merge(peer, own, this::join);
        }
        confirm(peer, own);
    }

    /** For a new link. What was handed out on the last may never have arrived, and other writes may have its tags. */
    public void checkFirst(Peer peer, CausalContext held) {
        ClockMap own = written.meet(held);
        if (!env.causalContext(confirmed).covers(own)) {
            unchecked.put(peer, own);
        }
    }

    /** The writes that the peer seems to hold, and must be asked about. Nearly always none. */
    public ClockMap unchecked(Peer peer) {
        return unchecked.getOrDefault(peer, ClockMap.EMPTY);
    }

    /** Whether the peer holds tags that never left this disk. Streams would then destroy the evidence, or the writes. */
    public boolean isSuspect(Peer peer) {
        return !unchecked.isEmpty() && !handedOut.covers(unchecked(peer));
    }

    /** They are written again in any case, and asking the peer only fetches its own writes under those tags. */
    public List<TickSpan> takeOvertakenAt(Peer peer) {
        return overtakenAt.remove(peer) instanceof List<TickSpan> spans ? spans : List.of();
    }

    /** See {@link StrandedWrites}. */
    public List<TickSpan> strandedAmong(ClockMap own) {
        return stranded.among(own, confirmed);
    }

    /** Those that the log has. */
    public List<TickSpan> unconfirmedAmong(ClockMap own) {
        return TickSpan.between(settled(), own, env);
    }

    /** The peer has shown that it holds the very same writes up to this one. The next link need not ask again. */
    public void noteSame(Peer peer, Tag last) {
        if (disputes.isEmpty()) {
            count(peer, ClockMap.of(List.of(last)));
        }
    }

    /** They are the same at the peer, or are taken to be, or else are disputed by now. */
    public void noteChecked(Peer peer, ClockMap own) {
        if (!overtakenAt.containsKey(peer)) {
            unchecked.remove(peer, own);
        }
        handedOut.add(own);
        reviewWithheld();
        env.changed();
    }

    /** Its link has ended, and its word with it. */
    public void forgetUnchecked(Peer peer) {
        overtakenAt.remove(peer);
        if (unchecked.remove(peer) != null) {
            withheld.remove(peer);
        }
    }

    /** Whether a peer may say that it holds this replica's writes, and hold only their tags. */
    public boolean areInDoubt() {
        return !unchecked.isEmpty() || !disputes.isEmpty();
    }

    /** See {@link ExposedWrites#review}. */
    public void reviewExposed(boolean isInTouch) {
        // The maps that peers have given already must be looked at again.
        reopenings += exposed.review(written, isInTouch) ? 1 : 0;
        // By then this replica has whatever replaced them, if it was reverted and they did arrive.
        if (isInTouch && unchecked.isEmpty()) {
            disputes.disputeOvertaken();
        }
    }

    /**
     * A whole snapshot erases the writes whose tags it claims, so any copying must come first. A trimmed one goes first
     * itself, since it may bring what has replaced them.
     */
    public boolean allowInstalling(ClockMap map, boolean isWhole) {
        CausalContext held = env.causalContext(map);
        env.runningClock().notePeerHolds(held);
        List<TickSpan> claimed = unconfirmedAmong(written.meet(held));
        if (!claimed.isEmpty() && !unchecked.isEmpty()) {
            return false;
        }
        claimed.forEach(span -> disputes.onUnseen(span, map, held));
        exposed.notePeerHolds(held);
        if (!isWhole) {
            return !disputes.holdBackPeersWrites();
        }
        disputes.disputeOvertaken();
        return !disputes.hurry();
    }

    void copied(Tag last) {
        lastCopy = last;
    }

    /** For a disk that has no room for more copies. The originals up to this one have theirs, further on in the log. */
    void countThrough(Tag original) {
        CausalContext copied = env.causalContext(confirmed);
        copied.add(original);
        withheld.forEach((peer, own) -> count(peer, own.meet(copied)));
    }

    /** Counts what was withheld, and need no longer be. */
    void reviewWithheld() {
        if (disputes.isEmpty()) {
            withheld.forEach((peer, own) -> {
                if (!unchecked.containsKey(peer)) {
                    count(peer, own);
                }
            });
            withheld.keySet().retainAll(unchecked.keySet());
        }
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
        if (env.isDepot()) {
            noteLoggedByPeerDepot(held);
        }
        heldByDepots = heldByDepots.join(env.newest().meet(held), env.lineage());
    }

    /**
     * Whether nobody relies on this replica's log for any of these writes. A train's own depend on its neighbours', so
     * a depot that lacked those could take its own only as a snapshot.
     */
    public boolean isSafe(ClockMap writes) {
        return env.settings().hasNeighbours()
                ? (areInDoubt() ? hasNoUnsent(writes) : handedOut.covers(ownPartOf(writes)))
                        && env.causalContext(heldByDepots).covers(writes)
                : hasNoUnsent(writes);
    }

    /** Neighbours go on saying that a depot holds what it has lost, so only a depot's own word lifts a doubt. */
    public boolean isBeyondDoubt(ClockMap writes) {
        return doubted.isEmpty() || hasNoUnsent(doubted.meet(env.causalContext(writes)));
    }

    /** Those that have left the log already do not count, since keeping the rest does nothing for them. */
    private boolean hasNoUnsent(ClockMap writes) {
        // A snapshot raises the cutoff over disputed writes that the log still has.
        return (disputes.isEmpty() ? settled() : env.causalContext(confirmed)).covers(ownPartOf(writes));
    }

    private CausalContext settled() {
        CausalContext settled = env.causalContext(confirmed);
        settled.add(ownPartOf(env.log().extent().oldest()));
        return settled;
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
            handedOut.add(own);
            reopenings++;
            env.changed();
        }
    }

    void wrote(Tag last) {
        ClockMap latest = ClockMap.of(List.of(last));
        boolean isOnlyHead = written.size() == 1 && written.clock(0) == last.clock();
        written = isOnlyHead ? latest : written.join(latest, env.lineage());
        // A map that came during this commit may have claimed its tags.
        reopenings += env.runningClock().isSpent() ? 1 : 0;
    }

    private void count(Peer peer, ClockMap own) {
        handedOut.add(own);
        if (peer.isNeighbour()) {
            onNeighbours = join(onNeighbours, own);
        } else {
            confirmed = join(confirmed, own);
            attribute(peer.name(), own);
        }
        env.changed();
    }

    private ClockMap join(ClockMap one, ClockMap other) {
        return one.join(other, env.lineage());
    }

    private void attribute(String peer, ClockMap own) {
        if (!env.isDepot()) {
            return;
        }
        if (!peer.isEmpty() && (byPeer.size() < MOST_CONFIRMERS || byPeer.containsKey(peer))) {
            byPeer.merge(peer, own, this::join);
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
