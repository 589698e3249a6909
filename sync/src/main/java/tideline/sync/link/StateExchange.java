package tideline.sync.link;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.MalformedException;
import tideline.sync.host.Environment;
import tideline.sync.roster.Roster;
import tideline.sync.roster.TrainsNews;
import tideline.sync.state.Lag;
import tideline.sync.state.ReplicaStateTracker;
import tideline.sync.state.ReplicaStateTracker.Report;
import tideline.sync.state.StateMemory;
import tideline.sync.wire.Listing;
import tideline.sync.wire.Message;
import tideline.sync.wire.Message.PeerStatus;
import tideline.sync.wire.StateMessage;
import tideline.sync.wire.StateMessage.Answers;
import tideline.sync.wire.StateMessage.Listings;
import tideline.sync.wire.StateMessage.Met;
import tideline.sync.wire.StateMessage.RosterDigest;
import tideline.sync.wire.StateMessage.Standing;
import tideline.sync.wire.StateMessage.Unmet;
import tideline.sync.wire.Target;
import tideline.sync.wire.UpstreamLag;

/**
 * Passes targets, the roster and the answers to roll calls over one link. The first targets go before the roster, whose
 * arrival tells the peer that it has heard all. An answer means nothing without its call.
 */
public final class StateExchange implements StateFeature {
    /** Between two batches of the roster's changes to a train. */
    private static final long PACE_MILLIS = 500;

    private final Environment env;
    private final Session session;
    private final ReplicaStateTracker tracker;
    private final StateMemory memory;
    private final Roster roster;
    private final AnswerExchange answers;
    private final TrainsNews trainsNews;
    private final TargetRelay targets;

    /** Names this link in the roster, which must not keep a closed session in memory. */
    private final Object source = new Object();

    // What the peer has said.
    private @Nullable Standing theirs;
    private @Nullable RosterDigest theirDigest;
    private boolean hasTheirRoster;

    // What the peer has been told. The roster's revision is negative until the digests have crossed.
    private @Nullable Standing told;
    private long datedRoster = -1;
    private long toldRoster = -1;
    private long nextRosterMillis = Long.MIN_VALUE;

    /** Those that had a target here before the peer could be told. */
    private final Set<String> untoldHolders = new HashSet<>();

    private final Set<Target> toldLingering = new HashSet<>();

    /** Until the peer has been sent all of the roster. It would otherwise take its name for new, and hold no roll call. */
    private boolean isWordWithheld;

    public StateExchange(Environment env, Session session, ReplicaStateTracker tracker) {
        this.env = env;
        this.session = session;
        this.tracker = tracker;
        memory = tracker.memory();
        roster = memory.roster();
        answers = new AnswerExchange(env, session, memory);
        trainsNews = new TrainsNews(roster, env.name(), session.name());
        targets = new TargetRelay(env, session.link(), memory, this::isFirstHand);
        isWordWithheld = session.told().isWordWithheld();
    }

    @Override
    public boolean on(Message.Tagged message) {
        if (!(message instanceof StateMessage news)) {
            return false;
        }
        boolean wasBriefed = hasTheirRoster;
        boolean wasBehind = !memory.backlogs().isEmpty();
        long revision = roster.revision();
        switch (news) {
            case Standing standing -> on(standing);
            case RosterDigest digest -> {
                MalformedException.unless(theirs != null && theirDigest == null, "a digest out of turn");
                theirDigest = digest;
                pump();
            }
            case Listings listings -> on(listings);
            case Unmet(var target, long ageMillis)
            when session.isDepot() -> memory.backlogs().addRelayed(target, ageMillis);
            case Unmet unmet -> memory.remindOfDate(unmet.target());
            case Met met -> {
                MalformedException.unless(session.isDepot(), "a train has no targets to pass on");
                memory.met().offer(session.name(), met, session.heard().aliveMillis());
            }
            case Answers signed -> answers.on(signed);
        }
        // Every depot relays these to every other, so working out the state for each copy would leave the loop no time.
        boolean keepsState = (news instanceof Listings && wasBriefed && roster.revision() == revision)
                || (news instanceof Unmet && session.isDepot() && wasBehind);
        if (keepsState) {
            env.changed();
        } else {
            session.reconsider();
        }
        return true;
    }

    @Override
    public void pump() {
        tellStanding();
        if (env.isDepot() && datedRoster != roster.depotsRevision()) {
            datedRoster = roster.depotsRevision();
            session.told().sendMapIfDateMoved();
        }
        if (env.isDepot() && session.isDepot()) {
            tellTargetsToDepot(session.link().isWritable() || toldRoster < 0);
        }
        if (theirDigest == null) {
            return;
        }
        if (toldRoster < 0) {
            tell(roster.differingFrom(theirDigest));
        } else if (toldRoster < roster.revision()
                && env.nowMillis() >= nextRosterMillis
                && session.link().isWritable()) {
            tell(roster.changedAfter(toldRoster, source));
        }
        if (toldRoster == roster.revision()) {
            answers.pump();
        }
    }

    @Override
    public void beforeHeartbeat() {
        if (env.isDepot() && session.isDepot()) {
            tellTargetsToDepot(true);
        }
    }

    @Override
    public void tick() {
        if (!env.isDepot() && session.isDepot()) {
            memory.lingering().stream()
                    .filter(target -> reaches(target.holder()) && toldLingering.add(target))
                    .forEach(target -> session.link().send(new Unmet(target, 0)));
        }
        if (env.isDepot() && theirs != null && session.link().isWritable()) {
            if (!session.isDepot()) {
                targets.tellNext();
            }
            if (session.isDepot() || theirs.awaitsOthers()) {
                targets.tellMet();
            }
        }
    }

    @Override
    public PeerStatus statusFor(Report report, boolean wantsStream, int root) {
        if (isWordWithheld != tracker.withholdsWord()
                || isWordWithheld != session.told().isWordWithheld()) {
            if (toldRoster >= 0) {
                tell(roster.changedAfter(toldRoster, source));
            }
            isWordWithheld = tracker.withholdsWord();
            // A train must hold all that its depot has caught up on before it is current. A depot has had the targets.
            session.told().sendMap(!session.isDepot());
        }
        pump();
        List<UpstreamLag> lags = report.lags().stream()
                .filter(lag -> !session.isDepot() || isNewsToDepot(lag))
                .limit(UpstreamLag.MOST_IN_A_HEARTBEAT)
                .map(lag -> lag.told().withinBounds())
                .toList();
        return new PeerStatus(report.state(), report.cutOff(), wantsStream, lags, 0, root);
    }

    @Override
    public boolean withholdsWord() {
        return isWordWithheld || tracker.withholdsWord();
    }

    @Override
    public boolean isBriefed() {
        return hasTheirRoster && session.heard().heartbeat() != null;
    }

    @Override
    public boolean isLevel() {
        return !session.heard().announcement().restoring();
    }

    @Override
    public boolean hasGivenWord() {
        return isBriefed()
                && isLevel()
                && !session.link().hasOnlyCover()
                && session.heard().deadlines().hasVouched();
    }

    @Override
    public boolean relaysWrites() {
        return theirs != null && theirs.relaysWrites();
    }

    @Override
    public boolean reaches(String depot) {
        return theirs != null && theirs.linkedDepots().contains(depot);
    }

    @Override
    public boolean knowsEveryMember() {
        return theirs != null && theirs.knowsEveryMember();
    }

    @Override
    public boolean isUploadAwaitedSince(long millis) {
        return false;
    }

    private void on(Standing standing) {
        if (theirs == null && session.isDepot()) {
            memory.own().noteCertificate(standing.yourCertificate());
        }
        theirs = standing;
    }

    private void on(Listings news) {
        MalformedException.unless(theirDigest != null, "a roster comes before its digest");
        // A depot that has lost its roster may have only its trains' copies, and a train that lists no depot its
        // neighbours'.
        boolean reliesOnTrains = env.isDepot()
                ? !memory.own().isRestored()
                : memory.own().entry().listsNoDepot();
        for (Listing listing : news.listings()) {
            if (session.isDepot()) {
                roster.merge(listing, source);
            } else {
                trainsNews.credible(listing, reliesOnTrains).ifPresent(part -> roster.merge(part, source));
            }
        }
        // A depot does not believe what a train says of other depots, so it may have learnt of a call only now.
        if (!env.isDepot()
                && session.isDepot()
                && news.listings().stream().map(Listing::name).anyMatch(roster::isCalling)) {
            answers.tellAgain();
        }
        if (!news.endsBatch()) {
            return;
        }
        // A neighbour's entry comes before it has confirmed any write. One that never sends it could never answer.
        if (!hasTheirRoster && roster.knows(session.name())) {
            memory.own().addContact(session.name());
        }
        hasTheirRoster = true;
        memory.own().review();
    }

    private void tellStanding() {
        boolean isBetweenDepots = env.isDepot() && session.isDepot();
        boolean awaitsOthers = !env.isDepot() && session.isDepot() && memory.awaitsOthersThan(session.name());
        boolean isAsked = env.isDepot() && theirs != null && theirs.awaitsOthers();
        boolean knowsEveryMember = env.isDepot() && !session.isDepot() && memory.knowsEveryMember();
        if (told != null
                && !isBetweenDepots
                && !isAsked
                && told.awaitsOthers() == awaitsOthers
                && told.knowsEveryMember() == knowsEveryMember) {
            return;
        }
        var standing = new Standing(
                awaitsOthers,
                isBetweenDepots && tracker.relaysWrites(),
                isBetweenDepots ? memory.depots().heard() : isAsked ? caughtUpWith() : List.of(),
                knowsEveryMember && (toldRoster == roster.revision() || (told != null && told.knowsEveryMember())),
                env.isDepot() && told == null ? session.certificate() : "");
        if (told == null) {
            session.link().send(standing);
            session.link().send(roster.digest());
            told = new Standing(awaitsOthers, standing.relaysWrites(), standing.linkedDepots(), false, "");
        } else if (!standing.equals(told)) {
            session.link().send(standing);
            told = standing;
        }
    }

    /** The peer's standing comes before its digest, and says which targets it needs. */
    private void tellTargetsToDepot(boolean maySend) {
        if (theirDigest == null || !maySend) {
            targets.untold().forEach(target -> untoldHolders.add(target.holder()));
            return;
        }
        targets.tellAll();
        if (untoldHolders.removeIf(
                holder -> !isFirstHand(holder) && !memory.backlogs().isAnyHeldBy(holder))) {
            // That backlog is no fresh news, and gets no grace.
            session.told().sendMap(true);
        }
        untoldHolders.clear();
    }

    private void tell(List<Listing> listings) {
        if (toldRoster < 0 || !listings.isEmpty()) {
            int sent = 0;
            do {
                List<Listing> part = listings.subList(sent, Math.min(listings.size(), sent + Listings.MOST_LISTINGS));
                sent += part.size();
                session.link().send(new Listings(part, sent == listings.size()));
            } while (sent < listings.size());
            nextRosterMillis = env.nowMillis() + (env.isDepot() && !session.isDepot() ? PACE_MILLIS : 0);
        }
        toldRoster = roster.revision();
    }

    /** A depot has the named lags as targets. No depot is told what it owes itself, or two would wait for each other. */
    private boolean isNewsToDepot(Lag lag) {
        return switch (lag.kind()) {
            case NAMED -> false;
            case UNNAMED -> !isFirstHand(lag.source());
            case RELAYED -> !lag.source().equals(session.name()) && lag.told().hops() <= UpstreamLag.MAX_HOPS;
        };
    }

    private List<String> caughtUpWith() {
        return memory.depots().inReach().stream()
                .filter(depot -> !memory.backlogs().isAnyHeldBy(depot))
                .toList();
    }

    private boolean isFirstHand(String depot) {
        return depot.equals(session.name()) || (session.isDepot() && reaches(depot));
    }
}
