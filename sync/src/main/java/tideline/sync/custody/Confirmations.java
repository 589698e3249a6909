package tideline.sync.custody;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.clock.TickSet;
import tideline.record.block.Block;
import tideline.sync.fork.Forks;
import tideline.sync.fork.TickSpan;
import tideline.sync.host.Environment;
import tideline.sync.model.ReplicaStatus;
import tideline.sync.model.Role;
import tideline.sync.wire.Peer;

/**
 * Which of this replica's own writes some peer holds durably. The rest cannot be replaced, and stay in the log. A
 * neighbour may be as far from a depot as this train is, so its copy satisfies a waiting client and nothing else.
 */
public final class Confirmations {
    private static final int MOST_CONFIRMERS = 8_192;
    private static final int MOST_COMPARED_NEIGHBOURS = 256;

    private final Environment env;
    private ClockMap written;
    private long reopenings;
    private volatile ClockMap confirmed;

    /** On a depot, the parts of that: what each peer is known to have confirmed, and the rest, which may be anybody's. */
    private final Map<String, ClockMap> byPeer = new LinkedHashMap<>();

    private final Forks forks;
    private final UnverifiedClaims claims;
    private final RelayedConfirmation relayed = new RelayedConfirmation();

    /** Own writes that may have left this replica. After a start, that is all of them. */
    private ClockMap sent;

    /** Own writes that this process has sent to a full replica other than a neighbour, or that such a peer has confirmed to it. */
    private ClockMap delivered;

    private final UnsettledWrites unsettled;
    private final ParkedParcels parked;
    private final LostWrites lost;

    /** With any that damage has taken from the log. */
    private final ClockMap confirmedAtStart;

    private final TickSet unsettledAtStart = new TickSet();

    /** What each linked depot keeps of the unsettled writes. One that links again is asked afresh, since it may be empty. */
    private final Map<Peer, TickSet> keptByDepot = new LinkedHashMap<>();

    private BooleanSupplier isCommitting = () -> false;

    /**
     * Own writes that each neighbour's process has shown to be the same. One neighbour's answer says nothing of another, which
     * may hold writes from before a revert. Beyond the bound the earliest is forgotten, and is asked again.
     */
    private final SequencedMap<String, ClockMap> sameAtNeighbour = new LinkedHashMap<>();

    /** Of reissued writes. Until a peer has this, it may hold only the tags of the originals. */
    private @Nullable Tag lastCopy;

    /** Own writes that a peer has kept while they were parked here, so that no map of the log could name them. */
    private final TickSet parkedOnPeers = new TickSet();

    /** From a start after damage, until every own write is back in the log and counts as written. */
    private boolean mayHaveUncounted;

    private boolean mayOweLostWrites;

    private ClockMap unattributed;

    private ClockMap doubted;
    private ClockMap onNeighbours = ClockMap.EMPTY;
    private ClockMap heldByDepots = ClockMap.EMPTY;

    public Confirmations(
            Environment env,
            UnsettledWrites unsettled,
            ParkedParcels parked,
            Forks forks,
            UnverifiedClaims claims,
            LostWrites lost,
            ClockMap confirmed,
            String confirmer,
            ClockMap doubted) {
        this.env = env;
        this.lost = lost;
        mayHaveUncounted = !lost.areAllBack();
        mayOweLostWrites = !lost.lost().isEmpty();
        confirmedAtStart = confirmed;
        this.unsettled = unsettled;
        unsettledAtStart.add(unsettled.all());
        this.parked = parked;
        this.forks = forks;
        this.claims = claims;
        this.written = ownPartOf(env.newest());
        this.confirmed = confirmed.meet(env.causalContext(written));
        this.unattributed = ClockMap.EMPTY;
        this.doubted = doubted.meet(env.causalContext(written));
        attribute(confirmer, this.confirmed);
        sent = written;
        delivered = this.confirmed;
    }

    /** Two depots have logged these writes. During a check, they may only have logged others under the same tags. */
    public void settle(CausalContext known) {
        if (!claims.areInDoubt()) {
            unsettled.settle(known);
        }
    }

    /** On a depot: another has logged these writes. */
    public void noteLoggedByPeerDepot(CausalContext held) {
        if (!unsettled.unproven().isEmpty()) {
            settle(env.causalContext(unsettled.unproven().meet(held)));
        }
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
        List<Tag> inOrder = new ArrayList<>();
        List<Tag> onPeer = new ArrayList<>();
        boolean hasHole = false;
        for (TickSpan span :
                TickSpan.between(env.causalContext(confirmed), written.meet(env.causalContext(sent)), env)) {
            long settledTick = Math.max(span.afterTick(), unsettled.settledTick(span.clock(), span.lastTick()));
            long keptTick = Math.min(span.lastTick(), kept.reachAfter(span.clock(), settledTick));
            hasHole |= settledTick > span.afterTick();
            if (keptTick > settledTick) {
                (hasHole ? onPeer : inOrder).add(new Tag(span.clock(), keptTick));
            }
            if (keptTick < span.lastTick()) {
                break;
            }
        }
        confirm(peer, ClockMap.of(inOrder));
        // A depot may have settled the writes in a hole alone, whereas a train's are on some depot.
        if (!onPeer.isEmpty() && !env.isDepot() && !claims.areInDoubt()) {
            onNeighbours = join(onNeighbours, ClockMap.of(onPeer));
        }
    }

    /** Its link has ended. */
    public void forgetKept(Peer peer) {
        keptByDepot.remove(peer);
    }

    /** Whether this is a depot, and a linked depot has answered an offer of its parcels. */
    public boolean offersParcelsToPeerDepot() {
        return env.isDepot() && !keptByDepot.isEmpty();
    }

    /** Those of the writes that are unsettled, and that no linked depot has said that it keeps. */
    public TickSet keptOnlyHere(TickSet writes) {
        if (writes.isEmpty()) {
            return new TickSet();
        }
        return keptByDepot.values().stream().reduce(writes.within(unsettled.all()), TickSet::minus);
    }

    /**
     * The heads of the writes that damage had taken from the log at this start, and that have yet to reach a linked depot. The
     * refill may put them back first, but peers would then take them for new writes, which may be a few seconds late.
     */
    public ClockMap lostAndKeptOnlyHere() {
        if (!mayOweLostWrites) {
            return ClockMap.EMPTY;
        }
        TickSet owed = unsettled.all().within(env.causalContext(lost.shownAtStart()));
        if (lost.lost().isEmpty()) {
            owed = owed.within(env.logged());
            mayOweLostWrites = !owed.isEmpty();
        }
        return keptOnlyHere(owed).lastTags();
    }

    public ReplicaStatus.Outbox describeOutbox() {
        return new ReplicaStatus.Outbox(
                unsettled.all().writeCount(),
                parked.writes().writeCount(),
                env.outbox().sizeBytes());
    }

    /** These own writes are on their way to a peer. */
    public void noteSent(Peer peer, ClockMap own) {
        noteSent(own);
        delivered = peer.isNeighbour() || peer.isScoped() ? delivered : join(delivered, own);
    }

    /** These own writes may reach peers in some other way. */
    public void noteSent(ClockMap own) {
        sent = join(sent, own);
    }

    public long lastSentTick(long clock) {
        return env.causalContext(sent).tickOf(clock);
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
        if (!mayHaveUncounted) {
            return logged;
        }
        long uncounted = unloggedUnsentWrites() + justAdmittedWrites();
        mayHaveUncounted = uncounted > 0 || !lost.areAllBack();
        return logged + uncounted;
    }

    /** The log has a parked write a moment before the loop hears of that, and counts it as written. */
    private long justAdmittedWrites() {
        TickSet ownLogged = ownAmong(unsettled.all()).within(env.logged());
        return keptOnlyHere(ownLogged.minus(env.causalContext(written.union(confirmed))))
                .writeCount();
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

    /** The writes, whoever made them, that some depot is known to hold. */
    public Predicate<Tag> onDepots() {
        CausalContext logged = env.causalContext(env.newest());
        CausalContext own = env.causalContext(confirmed);
        CausalContext vouched = env.causalContext(heldByDepots);
        // A train without neighbours gets others' writes only from depots, but it may have had some before this start.
        Predicate<Tag> cameFromDepot = tag -> !env.settings().hasNeighbours()
                && logged.covers(tag)
                && !(unsettledAtStart.contains(tag) && unsettled.all().contains(tag));
        return env.isDepot()
                ? logged::covers
                : tag -> env.name().equals(env.lineage().writerOf(tag.clock()))
                        ? own.covers(tag) && isOnPeer(tag)
                        : vouched.covers(tag) || cameFromDepot.test(tag);
    }

    private boolean isClaimed(Tag tag) {
        return covers(confirmed, tag) || covers(onNeighbours, tag) || parkedOnPeers.contains(tag);
    }

    /** The peer has acknowledged these writes of this replica's. A scoped train may have only their ticks. */
    public void confirm(Peer peer, ClockMap own) {
        if (!own.isEmpty() && !peer.isScoped() && !claims.withhold(peer, own)) {
            count(peer, own);
        }
    }

    public void confirm(Copies copies) {
        Peer peer = copies.holder();
        CausalContext held = copies.writes();
        env.runningClock().notePeerHolds(copies.seen());
        if (mayClaimCommit(held) && claimsBeyond(sent, held)) {
            claims.noteHeardInCommit(peer, held);
        }
        ClockMap own = written.meet(held);
        if (!covers(sent, own)) {
            claims.addUnchecked(peer, own);
        }
        confirm(peer, own);
    }

    /** For a new link. The machine may have been reverted since the last, and the peer hold other writes under its tags. */
    public void checkFirst(Copies copies) {
        Peer peer = copies.holder();
        CausalContext held = copies.writes();
        if (mayClaimCommit(held)) {
            claims.noteHeardInCommit(peer, held);
        }
        ClockMap own = written.meet(held);
        if (!needsNoCheck(peer).covers(own)) {
            claims.setUnchecked(peer, own);
        }
    }

    private boolean mayClaimCommit(CausalContext held) {
        return isCommitting.getAsBoolean() && claimsBeyond(written, held);
    }

    private boolean claimsBeyond(ClockMap own, CausalContext held) {
        long clock = env.runningClock().id();
        return held.covers(clock, own.headTick(clock) + 1) && !covers(own, new Tag(clock, held.tickOf(clock)));
    }

    public void watchCommits(BooleanSupplier isAnyInProgress) {
        isCommitting = isAnyInProgress;
    }

    /** Between commits, when every logged write counts as written. */
    public void reviewMapsHeardInCommit() {
        boolean hadAny = claims.drainHeardInCommit((peer, held) -> {
            var copies = new Copies(peer, held);
            checkFirst(copies);
            confirm(copies);
        });
        if (hadAny) {
            reviewWithheld();
            env.changed();
        }
    }

    /** As {@link #checkFirst}, for a depot that says which heads of this replica's name it holds. They may hide more such tags. */
    public void checkOnceExplained(Peer peer, ClockMap ownHeads) {
        if (peer.role() == Role.DEPOT && !needsNoCheck(peer).covers(written)) {
            claims.unknownClocks().note(peer, ownHeads);
        }
    }

    /** The peer's map stands for all this, and hides no more of this replica's writes. */
    public void noteExplained(Copies copies) {
        if (claims.unknownClocks().forget(copies.holder())) {
            checkFirst(copies);
            reviewWithheld();
            env.changed();
        }
    }

    /** The tags that the peer has yet to show to be of the same writes, parents before children. */
    public List<TickSpan> uncheckedAt(Peer peer) {
        return TickSpan.between(needsNoCheck(peer), claims.uncheckedAt(peer), env);
    }

    /** The peer has shown that it holds the very same writes up to this one. The next link need not ask again. */
    public void noteSame(Peer peer, Tag last) {
        if (forks.open() == null && forks.reissuedTick(last.clock()) == 0) {
            ClockMap same = ClockMap.of(List.of(last));
            count(peer, same);
            if (peer.isNeighbour()) {
                sameAtNeighbour.merge(peer.process(), same, this::join);
            }
            if (sameAtNeighbour.size() > MOST_COMPARED_NEIGHBOURS) {
                sameAtNeighbour.pollFirstEntry();
            }
        }
    }

    /** They are all the same at the peer, or are taken to be, or have been reissued. */
    public void noteChecked(Peer peer) {
        noteSent(claims.removeUnchecked(peer));
        reviewWithheld();
        env.changed();
    }

    /** A snapshot takes the place of the writes whose tags it has, so any of those must be compared first. */
    public boolean allowInstalling(ClockMap map) {
        env.runningClock().notePeerHolds(env.causalContext(map));
        return !claims.isComparing() || covers(confirmed, written.meet(env.causalContext(map)));
    }

    /** Whether a depot has every own write that this map claims, by the word of anybody but the holders of these certificates. */
    public boolean hasDepotAllClaimedBy(ClockMap map, List<String> suspects) {
        ClockMap claimed = written.meet(env.causalContext(map));
        return covers(confirmed, claimed) || relayed.hasCome(claimed, suspects);
    }

    public RelayedConfirmation relayed() {
        return relayed;
    }

    public void copied(Tag last) {
        lastCopy = last;
    }

    /** Counts what was withheld, and need no longer be. */
    public void reviewWithheld() {
        claims.release(this::count);
    }

    /** A depot that has just linked holds only this. It may be the one that confirmed the rest, and have lost its disk since. */
    public void keepOnlyAtDepot(Copies copies) {
        CausalContext held = copies.writes();
        claims.limitWithheld(_ -> true, held);
        if (!held.covers(confirmed)) {
            doubted = env.settings().hasNeighbours() ? doubted.join(confirmed, env.lineage()) : doubted;
            reopen(confirmed.meet(held));
            byPeer.clear();
            unattributed = confirmed;
        }
    }

    /** Likewise for a train. Most trains come back lacking something, so only what this one may have confirmed is in doubt. */
    public void keepOnlyAtTrain(Copies copies) {
        keepOnlyAt(copies.holder().name(), copies.writes());
    }

    /** On a depot: an operator has said that this member's disk is gone for good. */
    public void forgetRetired(String member) {
        keepOnlyAt(member, env.causalContext(ClockMap.EMPTY));
    }

    private void keepOnlyAt(String member, CausalContext held) {
        claims.limitWithheld(peer -> peer.name().equals(member), held);
        ClockMap before = byPeer.getOrDefault(member, ClockMap.EMPTY);
        if (!held.covers(before) || !held.covers(unattributed)) {
            byPeer.remove(member);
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
        countAsHeldByDepots(held);
    }

    /** This settles nothing, so it may be given an old map. */
    public void countAsHeldByDepots(CausalContext held) {
        heldByDepots = heldByDepots.join(env.newest().meet(held), env.lineage());
    }

    /**
     * Whether nobody relies on this replica's log for any of these writes. A train's own depend on its neighbours', so
     * a depot that lacked those could take its own only as a snapshot.
     */
    public boolean isSafe(ClockMap writes) {
        return env.settings().hasNeighbours()
                ? (claims.areInDoubt() ? hasNoUnsent(writes) : covers(sent, ownPartOf(writes)))
                        && env.causalContext(heldByDepots).covers(writes)
                : hasNoUnsent(writes);
    }

    /** Neighbours go on saying that a depot holds what it has lost, so only a depot's own word lifts a doubt. */
    public boolean isBeyondDoubt(ClockMap writes) {
        return doubted.isEmpty() || hasNoUnsent(doubted.meet(env.causalContext(writes)));
    }

    /** Those that have left the log already do not count, since keeping the rest does nothing for them. */
    private boolean hasNoUnsent(ClockMap writes) {
        return confirmedOrCut().covers(ownPartOf(writes));
    }

    private CausalContext confirmedOrCut() {
        CausalContext safe = env.causalContext(confirmed);
        // A refill that ran out of room puts the cutoff above unsent writes which the log still has.
        for (TickSpan cut : TickSpan.between(safe, ownPartOf(env.log().extent().oldest()), env)) {
            if (unsettled.settledTick(cut.clock(), cut.lastTick()) < cut.lastTick()) {
                break;
            }
            safe.add(new Tag(cut.clock(), cut.lastTick()));
        }
        return safe;
    }

    /**
     * A train's settled writes have been through a depot's check, or none will be made. A depot may have settled its own alone,
     * but it can compare only those that its log or its outbox has.
     */
    private CausalContext needsNoCheck(Peer peer) {
        CausalContext known = env.causalContext(confirmed);
        known.add(delivered);
        known.add(sameAtNeighbour.getOrDefault(peer.process(), ClockMap.EMPTY));
        ClockMap unasked = env.isDepot() || forks.needsOwnParcels()
                ? ownPartOf(env.log().extent().oldest())
                : written;
        for (TickSpan span : TickSpan.between(known, unasked, env)) {
            long settledTick = unsettled.settledTick(span.clock(), span.lastTick());
            if (settledTick > span.afterTick()) {
                known.add(new Tag(span.clock(), settledTick));
            }
        }
        return known;
    }

    /** This replica's own writes among blocks whose clocks the lineage knows. From any thread. */
    public ClockMap ownPartOf(List<Block> blocks) {
        return blocks.stream().map(block -> ownPartOf(block.ranges().ends())).reduce(ClockMap.EMPTY, ClockMap::union);
    }

    public ClockMap ownPartOf(ClockMap map) {
        return map.writtenBy(env.name(), env.lineage());
    }

    /** Counts the times that old writes have become unsent. A linked peer may have had those all along. */
    public long reopenings() {
        return reopenings;
    }

    /** This replica's own writes have come back from a neighbour or a snapshot, which prove nothing of now. */
    public void tookBack(ClockMap own) {
        noteSent(own);
        admitted(own);
    }

    /** Likewise from its outbox or a damaged log. A peer that has the tags of an earlier run's may have other writes under them. */
    public void admitted(ClockMap own) {
        if (!own.isEmpty()) {
            written = written.join(own, env.lineage());
            noteSent(own.where(last -> env.runningClock().isOfThisBoot(last.clock())));
            reopenings++;
            env.changed();
        }
    }

    public void wrote(Tag last) {
        ClockMap latest = ClockMap.of(List.of(last));
        boolean isOnlyHead = written.size() == 1 && written.clock(0) == last.clock();
        written = isOnlyHead ? latest : written.join(latest, env.lineage());
    }

    private void count(Peer peer, ClockMap own) {
        noteSent(peer, own);
        if (peer.isNeighbour()) {
            onNeighbours = join(onNeighbours, own);
        } else {
            confirmed = join(confirmed, own);
            attribute(peer.name(), own);
        }
        env.changed();
    }

    private ClockMap join(ClockMap one, ClockMap other) {
        return other.notPlainlyIn(one).isEmpty() ? one : one.join(other, env.lineage());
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

    private boolean covers(ClockMap map, ClockMap writes) {
        return writes.notPlainlyIn(map).isEmpty() || env.causalContext(map).covers(writes);
    }

    private boolean covers(ClockMap map, Tag tag) {
        return map.headTick(tag.clock()) >= tag.tick() || env.causalContext(map).covers(tag);
    }
}
