package tideline.sync.fork;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.clock.TickRanges;
import tideline.sync.commit.Forks;
import tideline.sync.commit.MadeWrites;
import tideline.sync.commit.SetEnds;
import tideline.sync.host.Environment;
import tideline.sync.link.ForkFeature;
import tideline.sync.link.Session;
import tideline.sync.wire.ForkMessage;
import tideline.sync.wire.ForkMessage.Word;
import tideline.sync.wire.Message;
import tideline.sync.wire.Peer;
import tideline.sync.wire.WriteFingerprint;

/**
 * Takes each sign of a fork on one link through the same steps. The end that sees it compares its writes with the peer's and
 * copies both sets. It then tells the peer, which does likewise, since its log may reach further back. Last, their records are
 * repaired, by the train or by the depot whose name comes first. So no replica ever writes what a train says.
 */
public final class ForkExchange implements ForkFeature {
    private static final long REVIEW_MILLIS = 1_000;

    private final ForkWatch watch;
    private final Environment env;
    private final Forks forks;
    private final Session session;
    private final Peer peer;
    private final boolean isBetweenDepots;
    private final boolean repairsHere;
    private final long upMillis;

    private final RunEnds runEnds;
    private final FingerprintExchange fingerprints;
    private final CarriedCheck carried;
    private final RivalExchange rivals;
    private final RepairClient client;
    private final RepairServer server;
    private final Set<WriteFingerprint> disputed = new LinkedHashSet<>();
    /** Those of which the peer will hear once this end has compared its writes. */
    private final List<WriteFingerprint> untold = new ArrayList<>();
    /** This disk's clocks of which the peer was seen to hold more than the disk made. */
    private final Set<Long> overtaken = new HashSet<>();

    /** The forks of this depot's own that it has asked the peer to repair. */
    private ClockMap askedFor = ClockMap.EMPTY;

    private boolean hasAskedToCompare;
    private boolean isSampling;
    private long reviewMillis = Long.MIN_VALUE;

    public ForkExchange(ForkWatch watch, Session session) {
        this.watch = watch;
        this.session = session;
        env = watch.env;
        forks = watch.forks;
        peer = session.link();
        upMillis = env.nowMillis();
        isBetweenDepots = env.isDepot() && session.isDepot();
        repairsHere = session.isDepot() && (!env.isDepot() || env.name().compareTo(peer.name()) < 0);
        runEnds = new RunEnds(env, peer, watch::noteRunEnds);
        fingerprints = new FingerprintExchange(watch, session, this::onDifferent);
        carried = new CarriedCheck(watch, session);
        rivals = new RivalExchange(env, forks, peer, watch.searches);
        client = new RepairClient(watch, peer, this::noteDiffering);
        server = new RepairServer(env, forks, peer, session.isDepot() ? watch.depotsTurn : watch.trainsTurn);
        isSampling = !carried.ofOtherWriters().isEmpty();
        if (isBetweenDepots) {
            Set<WriteFingerprint> uncompared = fingerprints.waiting.keySet();
            watch.depots.put(peer, new ForkWatch.DepotLink(uncompared, this::isComparing, () -> !askedFor.isEmpty()));
        }
        forks.noteLink(peer, true);
        forks.disputes().noteExamining(peer, false, isSampling);
    }

    @Override
    public void noteBrought(TickRanges ranges) {
        runEnds.noteBrought(ranges);
        if (!session.isDepot()) {
            watch.catchingUp.values().forEach(link -> link.accept(ranges));
        }
        if (env.isDepot() && !isBetweenDepots) {
            fingerprints.noteCarried(ClockMap.of(ranges.lastTags()));
        }
    }

    /** The sender then gets a fingerprint of what is held in their place. */
    @Override
    public void noteDuplicates() {
        runEnds.endAll();
    }

    @Override
    public boolean on(Message.Tagged message) {
        switch (message) {
            case ForkMessage.Fingerprints news -> take(news);
            case ForkMessage.Carrying(ClockMap held, boolean isAnswer)
            when isAnswer && session.isDepot() -> {
                carried.sample(held);
                suspectOvertaken(CausalContext.ofTicks(held));
            }
            case ForkMessage.Carrying question when env.isDepot() -> carried.answer(question.writes(), fingerprints);
            case ForkMessage.Contested question -> rivals.on(question);
            case ForkMessage.Rivals answer -> rivals.on(answer);
            case ForkMessage.ComparePart question when env.isDepot() -> server.on(question);
            case ForkMessage.CompareRecords question when env.isDepot() -> server.on(question);
            case ForkMessage.Records records -> client.on(records);
            default -> {
                return false;
            }
        }
        publish();
        env.changed();
        return true;
    }

    @Override
    public void pump() {
        if (reviewMillis == Long.MIN_VALUE) {
            carried.ask();
            suspectOvertaken(session.heldByPeer());
        }
        fingerprints.tellLastsIfDue();
        carried.compareOvertaking();
        if (env.nowMillis() >= reviewMillis) {
            reviewMillis = env.nowMillis() + REVIEW_MILLIS;
            runEnds.review();
            carried.sampleAgainIfDue();
            carried.reviewBacklog();
            if (session.isDepot()) {
                suspectOvertaken(env.logged());
            }
            fingerprints.advance();
            fingerprints.tellNews();
            conclude(disputed.stream().filter(watch.table::isRepaired).toList());
            seekRepair();
        }
        rivals.pump();
        if (!forks.disputes().holdsLink(peer) && forks.open() == null) {
            Word.DISPUTED.say(untold, peer);
            untold.clear();
            client.pump();
            server.pump();
        }
        publish();
    }

    @Override
    public void close() {
        runEnds.close();

        fingerprints.close();
        carried.close();
        client.close();
        server.close();
        forks.forgetLink(peer);
        watch.depots.remove(peer);
    }

    /** The records are compared, though neither end knows that it lacks anything. */
    @Override
    public void compareRecords() {
        forks.oweComparison(peer);
        if (!repairsHere) {
            hasAskedToCompare = true;
            peer.send(new ForkMessage.Fingerprints(Word.UNSURE, List.of(), false));
        }
    }

    private void onDifferent(WriteFingerprint theirs) {
        if (dispute(theirs) && isBetweenDepots) {
            untold.add(theirs);
        } else if (!isBetweenDepots) {
            // A depot learns from this where its own set ends, which it needs for its answers.
            Word.DISPUTED.say(List.of(theirs), peer);
        }
    }

    private void publish() {
        boolean isExamining = carried.awaitsAnswer || fingerprints.isUrgent();
        isSampling &= reviewMillis == Long.MIN_VALUE || isExamining;
        forks.disputes().noteExamining(peer, isExamining, isSampling || fingerprints.holdsLink());
        forks.noteDisputing(peer, env.isDepot() && !disputed.isEmpty());
    }

    /** At first, the fingerprints that call for a comparison may be on their way. */
    private boolean isComparing() {
        boolean isDue = env.nowMillis() - upMillis < Peer.SAY_MILLIS || forks.owesComparison(peer);
        return isDue || !disputed.isEmpty() || client.isInPass() || server.isInPass();
    }

    private void take(ForkMessage.Fingerprints news) {
        List<WriteFingerprint> named = news.fingerprints();
        carried.awaitsAnswer &= !news.isAnswer();
        switch (news.word()) {
            case HELD, LAST -> fingerprints.take(news.word(), named, carried.kept);
            case UNSURE -> {
                named.forEach(each -> doubt(each.tag()));
                if (named.isEmpty()) {
                    forks.oweComparison(peer);
                }
            }
            case DISPUTED -> named.forEach(this::dispute);
            case REPAIRED -> noteRepaired(named);
            case COMPARED -> {
                if (hasAskedToCompare) {
                    hasAskedToCompare = false;
                    forks.noteComparedWith(peer);
                    forks.noteRepaired(askedFor);
                    askedFor = ClockMap.EMPTY;
                }
            }
        }
    }

    /** Whoever has confirmed such a clock's writes may hold the same set as this disk, and this peer another. */
    private void suspectOvertaken(CausalContext held) {
        for (Tag last : new MadeWrites(env).lastsSoFar().heads()) {
            long clock = last.clock();
            if (overtaken.contains(clock)) {
                if (session.isDepot() && !forks.disputes().isSuspected(peer, clock)) {
                    watch.comparedOwn.add(clock);
                }
            } else if (held.covers(clock, last.tick() + 1)
                    && (session.isDepot() || !env.isDepot() || forks.hasNoDepot())
                    && !(watch.comparedOwn.contains(clock) && env.logged().covers(clock, last.tick() + 1))) {
                overtaken.add(clock);
                forks.disputes().suspect(peer, last, true);
            }
        }
    }

    /** The depot cannot vouch for the last writes that this replica carries of a clock. */
    private void doubt(Tag last) {
        forks.keepParked(last.clock());
        if (carried.kept.contains(last) && forks.evidence().about(last.clock()).sameThroughTick() < last.tick()) {
            noteEndFrom(last);
            // Its later writes could overwrite the other set.
            forks.disputes().suspect(peer, last, carried.kept.contains(new Tag(last.clock(), last.tick() + 1)));
        }
    }

    /** The logs may have values that the records have lost, so they are compared first. Returns whether that is now due. */
    private boolean noteDiffering(Tag tag) {
        if (disputed.stream().noneMatch(each -> each.tag().clock() == tag.clock())) {
            noteEndFrom(tag);
            disputed.add(WriteFingerprint.blank(tag));
            untold.add(WriteFingerprint.blank(tag));
            forks.disputes().suspect(peer, tag, true);
        }
        return forks.disputes().holdsLink(peer);
    }

    /** Returns whether it is news. */
    private boolean dispute(WriteFingerprint fingerprint) {
        Tag tag = fingerprint.tag();
        String writer = env.lineage().writerOf(tag.clock());
        if (disputed.size() >= ForkMessage.MOST_FINGERPRINTS
                || !disputed.add(fingerprint)
                || (writer == null && !session.isDepot())) {
            return false;
        }

        if (watch.table.find(fingerprint) != null) {
            new SetEnds(env).note(tag);
        } else {
            noteEndFrom(tag);
        }
        forks.keepParked(tag.clock());
        if (!env.isDepot()) {
            // Of two neighbours either may be the one that differs from the depots, so both compare with theirs.
            forks.suspect(tag, session.isDepot() || peer.name().equals(writer));
        }
        if (env.isDepot()
                ? isBetweenDepots
                : peer.name().equals(writer) || env.outbox().lastTags().headTick(tag.clock()) >= tag.tick()) {
            forks.disputes().suspect(peer, tag, true);
        }
        return true;
    }

    /** This end's set ends where a link stopped bringing it, or else with its parcels. */
    private void noteEndFrom(Tag tag) {
        long carriedTick = carried.kept.lastTags().headTick(tag.clock());
        var kept = new Tag(
                tag.clock(),
                carriedTick >= tag.tick()
                        ? carriedTick
                        : env.outbox().lastTags().headTick(tag.clock()));
        boolean isEnd = carriedTick >= tag.tick()
                || (kept.tick() >= tag.tick() && env.logged().covers(tag.clock(), kept.tick() + 1));
        watch.table
                .firstTakenFrom(tag)
                .or(() -> Optional.of(kept).filter(_ -> isEnd))
                .ifPresent(new SetEnds(env)::note);
    }

    private void seekRepair() {
        if (forks.disputes().holdsLink(peer)) {
            return;
        }
        ClockMap own = forks.toRepairWith(peer);
        if (!repairsHere) {
            boolean isUnasked = !own.isEmpty()
                    && watch.depots.values().stream()
                            .noneMatch(link -> link.awaitsRepair().getAsBoolean());
            if (!hasAskedToCompare && (forks.owesComparison(peer) || isUnasked)) {
                askedFor = own;
                compareRecords();
            }
            return;
        }
        if ((!env.isDepot() || session.isStreaming()) && watch.revoked.newlyCallForComparing(peer)) {
            forks.oweComparison(peer);
        }
        if ((forks.owesComparison(peer) || !own.isEmpty() || !disputed.isEmpty()) && client.mayStart()) {
            List<WriteFingerprint> reasons = List.copyOf(disputed);
            ClockMap clocks = ClockMap.of(
                    reasons.stream().map(each -> new Tag(each.tag().clock(), 1)).toList());

            long debts = forks.debtsSoFar();
            client.start(own.union(clocks), () -> {
                forks.noteRepaired(own);
                conclude(reasons);
                if (forks.debtsSoFar() == debts) {
                    forks.noteComparedWith(peer);
                    peer.send(new ForkMessage.Fingerprints(Word.COMPARED, List.of(), false));
                }
            });
        }
    }

    private void conclude(List<WriteFingerprint> repaired) {
        repaired.forEach(disputed::remove);
        untold.removeAll(repaired);
        repaired.forEach(fingerprint -> watch.table.add(fingerprint, true));
        Word.REPAIRED.say(repaired, peer);
    }

    private void noteRepaired(List<WriteFingerprint> repaired) {
        for (WriteFingerprint fingerprint : repaired) {
            if (disputed.remove(fingerprint) && (session.isDepot() || watch.table.find(fingerprint) != null)) {
                watch.table.add(fingerprint, true);
            }
        }
        if (session.isDepot()) {
            fingerprints.take(
                    Word.REPAIRED,
                    repaired.stream().filter(each -> !each.isBlank()).toList(),
                    carried.kept);
        }
    }
}
