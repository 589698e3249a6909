package tideline.sync.state;

import java.util.List;
import tideline.clock.ClockMap;
import tideline.sync.commit.FollowUps;
import tideline.sync.commit.Salvager;
import tideline.sync.commit.TrackedMap;
import tideline.sync.host.Environment;
import tideline.sync.metadata.SavedState.Losses;
import tideline.sync.model.Wait;
import tideline.sync.roster.PeerDepots;
import tideline.sync.roster.Roster;
import tideline.sync.state.Surroundings.LinkedPeer;

/** What damage has taken from this disk. The replica is restoring until it has all of that back. */
public final class Damage {
    private static final int MOST_WITNESSES_LISTED = 10;

    private final Environment env;
    private final TrackedMap readable;
    private final PeerDepots depots;
    private final Salvager salvager;
    private final FollowUps followUps;
    private final GapWitnesses witnesses;
    private final long doubtedWallMillis;

    /** Whether the log was set aside, and so may have lost writes that nothing names. */
    private boolean isDamaged;

    private ClockMap lost;
    private ClockMap forgiven;
    private boolean hasCaughtUp;
    private boolean isMending;
    private long revision;

    /** @param confirmed own writes that a peer has confirmed, and that this disk therefore once held */
    public Damage(
            Environment env,
            Roster roster,
            PeerDepots depots,
            TrackedMap readable,
            Salvager salvager,
            FollowUps followUps,
            Losses saved,
            ClockMap confirmed,
            boolean startsRestoring) {
        this.env = env;
        this.readable = readable;
        this.depots = depots;
        this.salvager = salvager;
        this.followUps = followUps;
        witnesses = new GapWitnesses(env, roster);
        isDamaged = saved.isDamaged();
        lost = saved.lost();
        forgiven = saved.forgiven();
        doubtedWallMillis = startsRestoring ? env.loop().wallMillis() : saved.doubtedWallMillis();
        noteLost(confirmed);
        salvager.noteGivenUp(forgiven);
        noteLost(salvager.known());
    }

    public Losses saved() {
        return new Losses(isDamaged, lost, forgiven, doubtedWallMillis);
    }

    long revision() {
        return revision;
    }

    public GapWitnesses witnesses() {
        return witnesses;
    }

    /** Writes that this disk once held, and may have confirmed to their writers. */
    public ClockMap lost() {
        return lost;
    }

    /** Whether a crash now must bring the replica back as restoring. */
    boolean lacksWrites() {
        return isDamaged || !lost.isEmpty();
    }

    /** As of the last review. It goes on for a moment after all writes are back. */
    boolean isMending() {
        return isMending || lacksWrites();
    }

    /** Whether it has had all that its links will bring, though it may still lack writes that it knows of. */
    boolean hasCaughtUp() {
        return hasCaughtUp || !isDamaged;
    }

    /** Own writes that the damaged logs name, and that are neither back nor given up. */
    public long ownWritesInSalvage() {
        ClockMap own = salvager.ownKnown().notPlainlyIn(forgiven);
        return own.isEmpty() ? 0 : env.causalContext(env.newest()).countMissing(own);
    }

    /** Those of these own writes that the disk is not known to have held. Only they are a sign that it is old. */
    ClockMap unexplained(ClockMap own) {
        return lacksWrites() ? own.notPlainlyIn(own.headsIn(env.causalContext(salvager.known()))) : own;
    }

    /** @param isOtherwiseRestoring whether the disk's age keeps the replica restoring */
    void review(Surroundings around, boolean isOtherwiseRestoring, boolean wasRestoring) {
        if (!lost.isEmpty() && readable.firstMissing(lost, 0) == lost.size()) {
            lost = ClockMap.EMPTY;
            revision++;
        }
        if (isDamaged && isRepaired(around) && lost.isEmpty()) {
            isDamaged = false;
            hasCaughtUp = false;
            revision++;
        }
        boolean isIncomplete = isOtherwiseRestoring || lacksWrites() || salvager.isPending();
        isMending = followUps.review(isIncomplete || wasRestoring, !isIncomplete)
                || salvager.isPending()
                || (wasRestoring && salvager.isCheckingOwnWrites());
    }

    void tick(Surroundings around) {
        if (witnesses.tick(around, salvager.unnamedGapMillis())) {
            salvager.passUnnamedGaps();
        }
        noteLost(salvager.known());
    }

    void list(List<Pending> waits) {
        if (!isMending()) {
            return;
        }
        witnesses.awaited().stream()
                .limit(MOST_WITNESSES_LISTED)
                .forEach(name -> waits.add(Pending.restoring(() -> Wait.forWitness(name, env.isDepot()))));
        if (!lost.isEmpty() || (isDamaged && !salvager.isComplete())) {
            waits.add(Pending.restoring(Wait::forLostWrites));
        } else {
            waits.add(Pending.restoring(isDamaged ? Wait::forLevelDepot : Wait::forSalvage));
        }
        if (isDamaged && env.isDepot()) {
            depots.outOfReach().forEach(name -> waits.add(Pending.restoring(() -> Wait.forDepot(name))));
        }
    }

    /** Returns the lost writes that are given up now. */
    ClockMap giveUp() {
        noteLost(salvager.known());
        ClockMap givenUp = lost;
        forgiven = forgiven.union(lost);
        lost = ClockMap.EMPTY;
        isDamaged = false;
        revision++;
        salvager.noteGivenUp(forgiven);
        return givenUp;
    }

    private boolean isRepaired(Surroundings around) {
        List<? extends LinkedPeer> sources = env.isDepot() || around.hasPeers() ? around.depots() : around.linked();
        boolean hasWord = sources.stream().anyMatch(peer -> peer.state().hasGivenWord());
        boolean isOnItsOwn = env.isDepot()
                && depots.areAllInReach()
                && around.unansweredPeers().isEmpty()
                && sources.stream()
                        .allMatch(peer ->
                                peer.state().isBriefed() && !peer.state().isLevel());
        hasCaughtUp |= hasWord || isOnItsOwn;
        if (salvager.isComplete()) {
            // If only the store was at fault, the replica answered without a depot's word before it gave that up.
            return hasWord || isOnItsOwn || salvager.hasRefilledTheStore();
        }
        // A depot may have given the writes that nothing names to any other.
        return hasWord && (!env.isDepot() || depots.areAllInReach());
    }

    private void noteLost(ClockMap writes) {
        ClockMap more = writes.notPlainlyIn(forgiven).notPlainlyIn(lost).where(head -> !readable.covers(head));
        if (!more.isEmpty()) {
            lost = lost.union(more);
            isDamaged = true;
            revision++;
        }
    }
}
