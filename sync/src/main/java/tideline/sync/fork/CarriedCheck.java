package tideline.sync.fork;

import java.util.List;
import java.util.Map;
import tideline.base.bytes.MalformedException;
import tideline.clock.CausalContext;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.clock.TickRanges;
import tideline.clock.TickSet;
import tideline.sync.commit.Confirmations;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.link.Session;
import tideline.sync.wire.ForkMessage;
import tideline.sync.wire.ForkMessage.Word;
import tideline.sync.wire.Peer;
import tideline.sync.wire.WriteFingerprint;

/** Asks a depot, as a link begins, whether the tags that it holds of this replica's parcels name the same writes. Also the depot's end. */
final class CarriedCheck {
    /** On a link to a depot: this replica's unsettled writes at the start. */
    final TickSet kept;

    private final ForkWatch watch;
    private final Environment env;
    private final Confirmations confirmations;
    private final Session session;
    private final Peer peer;
    boolean awaitsAnswer;
    /** On a depot: the other writers' writes that the peer had to deliver at the start. */
    private ClockMap toSampleAgain = ClockMap.EMPTY;

    /** What a depot held as the link began, until this replica holds it too. */
    private ClockMap backlog;

    private final CausalContext inBacklog;

    /** Writes that another link has brought, under tags of that backlog. */
    private ClockMap overtaking = ClockMap.EMPTY;

    private boolean hasAnswered;
    private int samplesAllowed;

    CarriedCheck(ForkWatch watch, Session session) {
        this.watch = watch;
        this.session = session;
        env = watch.env;
        confirmations = watch.confirmations;
        peer = session.link();
        kept = session.isDepot() ? confirmations.unsettled().all() : new TickSet();
        backlog = session.isDepot() ? session.loggedByPeer() : ClockMap.EMPTY;
        inBacklog = env.causalContext(backlog);
        if (session.isDepot()) {
            watch.catchingUp.put(peer, this::noteBroughtElsewhere);
        }
    }

    /** A train has brought these. The depot will never send the writes that it has under their tags. */
    private void noteBroughtElsewhere(TickRanges ranges) {
        overtaking = overtaking.union(ClockMap.of(ranges.lastTags().stream()
                .map(last -> new Tag(last.clock(), Math.min(last.tick(), inBacklog.tickOf(last.clock()))))
                .filter(last -> last.tick() > env.logged().tickOf(last.clock()))
                .toList()));
    }

    /** Compares those of them that are unsettled, once they are logged. The link goes on meanwhile. */
    void compareOvertaking() {
        ClockMap due = overtaking.headsIn(env.logged());
        overtaking = overtaking.notPlainlyIn(due);
        due.where(last -> env.outbox().lastTags().headTick(last.clock()) >= last.tick())
                .heads()
                .forEach(last -> watch.forks.disputes().suspect(peer, last, false));
    }

    void reviewBacklog() {
        if (env.logged().covers(backlog)) {
            close();
        }
    }

    void close() {
        backlog = ClockMap.EMPTY;
        watch.catchingUp.remove(peer);
    }

    /** This replica's own writes are compared one by one. */
    TickSet ofOtherWriters() {
        ClockMap own = kept.lastTags().where(last -> env.outbox().mayBeWrittenBy(env.name(), last.clock()));
        return kept.minus(CausalContext.ofTicks(own));
    }

    /** Also about its own latest clocks, which a depot may have confirmed by their tags alone. */
    void ask() {
        boolean needsOwn = watch.forks.needsOwnParcels();
        ClockMap asked = kept.lastTags()
                .union(watch.withParents(confirmations.written()))
                .union(needsOwn ? confirmations.ownPartOf(env.outbox().lastTags()) : ClockMap.EMPTY);
        if (session.isDepot() && !asked.isEmpty()) {
            awaitsAnswer = !kept.isEmpty() || needsOwn;
            peer.send(new ForkMessage.Carrying(asked, false));
        }
    }

    void sample(ClockMap heldByDepot) {
        ClockMap own =
                confirmations.ownPartOf(heldByDepot.where(last -> env.lineage().knows(last.clock())));
        // Its first map may be older, or name only a later clock, which this replica has never heard of.
        if (!own.isEmpty()) {
            CausalContext held =
                    confirmations.hasUnchecked(peer) ? session.heldByPeer().copy() : env.causalContext(own);
            held.add(own);
            confirmations.checkFirst(peer, held);
            watch.forks.evidence().noteClaims(held);
        }
        TickSet others = ofOtherWriters().within(CausalContext.ofTicks(heldByDepot));
        ClockMap sample = others.lastTags().union(doubtedParkedAmong(own));
        awaitsAnswer = !sample.isEmpty();
        if (awaitsAnswer) {
            peer.send(new ForkMessage.Carrying(sample, false));
        }
    }

    /** Own writes that the log lacks are not compared one by one, and this replica's store may never have a trace of them. */
    private ClockMap doubtedParkedAmong(ClockMap ownAtDepot) {
        return kept.within(CausalContext.ofTicks(ownAtDepot))
                .lastTags()
                .where(last -> watch.forks.needsOwnParcels()
                        && watch.forks.evidence().about(last.clock()).doubts(last.tick()));
    }

    void answer(ClockMap carried, FingerprintExchange fingerprints) {
        if (hasAnswered) {
            answerSample(carried);
            return;
        }
        hasAnswered = true;
        fingerprints.tellOf(carried);
        toSampleAgain = carried.where(last -> !env.logged().covers(last) && !Clock.isBound(last.clock(), peer.name()));
        tellHeldOf(carried);
    }

    /** The peer holds the fingerprints against its parcels. It asks this depot's records about the clocks that have left the log. */
    private void answerSample(ClockMap lasts) {
        MalformedException.unless(samplesAllowed-- > 0, "a comparison out of turn");
        var reader = new FingerprintReader(env, lasts.heads());
        env.offloadOptional(Lane.BULK, "taking fingerprints", () -> reader.search(false), read -> {
            Map<Tag, WriteFingerprint> found = read.orElse(Map.of());
            Word.HELD.say(List.copyOf(found.values()), peer);
            List<WriteFingerprint> rest = lasts.heads().stream()
                    .filter(last -> !found.containsKey(last))
                    .map(WriteFingerprint::blank)
                    .limit(ForkMessage.MOST_FINGERPRINTS)
                    .toList();
            peer.send(new ForkMessage.Fingerprints(Word.UNSURE, rest, true));
        });
    }

    /** Another set may have come by another link while the peer was delivering its own. */
    void sampleAgainIfDue() {
        if (!toSampleAgain.isEmpty() && env.causalContext(env.store().applied()).covers(toSampleAgain)) {
            tellHeldOf(toSampleAgain);
            toSampleAgain = ClockMap.EMPTY;
        }
    }

    private void tellHeldOf(ClockMap writes) {
        CausalContext held = env.logged();
        samplesAllowed++;
        List<Tag> lasts = writes.heads().stream()
                .filter(last -> held.covers(last.clock(), 1))
                .map(last -> new Tag(last.clock(), held.tickOf(last.clock())))
                .toList();
        peer.send(new ForkMessage.Carrying(ClockMap.of(lasts), true));
    }
}
