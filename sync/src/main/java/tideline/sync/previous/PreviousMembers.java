package tideline.sync.previous;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import tideline.sync.fleet.FleetTracker;
import tideline.sync.fleet.FleetTracker.Seen;
import tideline.sync.host.Environment;
import tideline.sync.link.Session;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.Role;
import tideline.sync.roster.RollCalls;
import tideline.sync.roster.Roster;
import tideline.sync.state.StateMemory;
import tideline.sync.state.Surroundings;
import tideline.sync.wire.Answer;
import tideline.sync.wire.Listing;
import tideline.sync.wire.Member;
import tideline.sync.wire.Message.Awaiting.Run;
import tideline.sync.wire.Message.Heartbeat;
import tideline.sync.wire.Message.PeerStatus;
import tideline.sync.wire.Sighting;

/**
 * Acts in the roster for members that speak version 6, and for those that can be reached only through them. It writes their
 * entries from the links and the view of the fleet, and gives their answers to roll calls.
 */
public final class PreviousMembers {
    private final Environment env;
    private final StateMemory memory;
    private final Roster roster;
    private final Supplier<Surroundings> around;
    private final Supplier<Optional<FleetTracker>> view;

    /** The links of version 6. */
    private final List<Session> links = new ArrayList<>();

    /** When each open roll call was first heard of. */
    private final Map<Long, Long> calledMillis = new HashMap<>();

    private boolean hasReadSavedView;

    public PreviousMembers(
            Environment env, StateMemory memory, Supplier<Surroundings> around, Supplier<Optional<FleetTracker>> view) {
        this.env = env;
        this.memory = memory;
        this.around = around;
        this.view = view;
        roster = memory.roster();
    }

    /** Called twice a second. */
    public void tick() {
        boolean hasOldDepot = links.stream().anyMatch(Session::isDepot);
        if (view.get().orElse(null) instanceof FleetTracker tracker && (hasOldDepot || !hasReadSavedView)) {
            hasReadSavedView = true;
            tracker.latest().stream()
                    .filter(seen -> hasOldDepot || seen.sighting().build().linkVersion() <= ProtocolVersions.OLDEST)
                    .forEach(this::copy);
            if (hasOldDepot && tracker.hasRunBefore()) {
                memory.own().noteNameIsKnown();
            }
        }
        if (hasOldDepot) {
            answerCalls();
        } else {
            calledMillis.clear();
        }
    }

    /** A depot makes a new edition for each new run of a depot, which ends the targets that earlier runs gave. */
    void add(Session session) {
        links.add(session);
        Listing listing = roster.listingOf(session.name());
        long run = session.isDepot() && env.isDepot() ? session.link().instance() : 0;
        boolean isListed = roster.disksOf(session.name()).stream()
                .filter(disk -> !needsNewLabel(disk, session))
                .anyMatch(disk -> disk.role() == session.link().role() && (run == 0 || disk.run() == run));
        if (!isListed) {
            long sequence =
                    Math.max(listing.sequence() + 1, env.isDepot() ? env.loop().wallMillis() : 0);
            list(listing, session.link().role(), sequence, run, session.certificate());
        }
    }

    void remove(Session session) {
        links.remove(session);
    }

    void hearOfDepot(String name) {
        if (!roster.knows(name) && !name.equals(env.name())) {
            list(roster.listingOf(name), Role.DEPOT, 0, 0, "");
        }
    }

    boolean isLinked(String name) {
        return around.get().isLinked(name);
    }

    boolean awaitsReports() {
        return view.get().filter(FleetTracker::awaitsReports).isPresent();
    }

    boolean isReplaced(Run run) {
        return view.get()
                .filter(tracker -> tracker.isReplaced(run.name(), run.instance()))
                .isPresent();
    }

    boolean areAllDepotsRestoring() {
        return memory.depots().areAllInReach()
                && around.get().unansweredPeers().isEmpty()
                && around.get().depots().stream()
                        .noneMatch(depot -> depot.state().isLevel());
    }

    boolean isAnyOtherUploading(Session asker, long askedMillis) {
        return around.get().linked().stream()
                .anyMatch(peer -> peer instanceof Session train
                        && !train.name().equals(asker.name())
                        && isUploadingSince(train, env.nowMillis() - askedMillis));
    }

    /** Whether this is a train that had linked so long ago, or was about to, and has yet to deliver what it held then. */
    static boolean isUploadingSince(Session peer, long agoMillis) {
        return !peer.isDepot()
                && !peer.isSuperseded()
                && peer.link().ageMillis() >= agoMillis - Heartbeat.REDIAL_MILLIS
                && !peer.heard().hasDeliveredAny();
    }

    /**
     * A depot whose entry has a replaced certificate would stop holding reclaiming back when that one is revoked. A train
     * leaves a depot's entry alone, because its edition would end that depot's targets.
     */
    private boolean needsNewLabel(Member disk, Session session) {
        return disk.isStandIn()
                && (env.isDepot() || !disk.isDepot())
                && !disk.certificate().isEmpty()
                && !disk.certificate().equals(session.certificate());
    }

    /** For an old member the view says whether it is retired. For any other it can only tell of the first retirement. */
    private void copy(Seen seen) {
        Sighting sighting = seen.sighting();
        Listing listing = roster.listingOf(sighting.name());
        boolean isOld = listing.disks().stream().allMatch(Member::isStandIn);
        if (sighting.name().equals(env.name())) {
            return;
        }
        if (sighting.presence() == Sighting.Presence.RETIRED) {
            if (!listing.isRetired() && (isOld || listing.retiredAt() == 0) && !isLinked(sighting.name())) {
                roster.retire(sighting.name(), env.loop().wallMillis() - (env.nowMillis() - sighting.heardMillis()));
            }
        } else if (!roster.knows(sighting.name()) || (isOld && listing.isRetired() && seen.isLinked())) {
            list(listing, sighting.build().role(), listing.sequence() + 1, 0, "");
        }
    }

    private void list(Listing listing, Role role, long sequence, long run, String certificate) {
        String name = listing.name();
        long bounded = Math.min(sequence, Member.MOST);
        roster.merge(Listing.of(name, Member.standIn(name, role, bounded, run, certificate)));
    }

    /**
     * Once this replica holds all that an old depot has announced since a call, that is the depot's answer. If it is not
     * behind, it also answers for all who are linked beyond it and are not uploading. A train has no view of the fleet,
     * and takes its word for everybody, as version 6 does.
     */
    private void answerCalls() {
        List<Long> open = roster.calling().stream().flatMap(RollCalls::callsOf).toList();
        calledMillis.keySet().retainAll(open);
        for (Listing caller : roster.calling()) {
            for (long call : RollCalls.callsOf(caller).toList()) {
                long sinceMillis = calledMillis.computeIfAbsent(call, _ -> env.nowMillis()) + Heartbeat.REDIAL_MILLIS;
                List<Session> depots = links.stream()
                        .filter(each -> each.isDepot() && each.heardMillis() >= sinceMillis && isLevelWith(each))
                        .toList();
                depots.forEach(depot -> answer(call, depot.name()));
                if (depots.stream().anyMatch(this::speaksForOthers)) {
                    answerForOthers(caller, call, depots);
                }
            }
        }
    }

    private void answerForOthers(Listing caller, long call, List<Session> depots) {
        if (view.get().orElse(null) instanceof FleetTracker tracker) {
            // A train may know of reasons to ask a depot that this roster has only a stand-in for.
            Set<String> asked = Set.copyOf(memory.rollCalls().askedBy(caller));
            tracker.latest().stream()
                    .filter(seen -> seen.isLinked() && !seen.sighting().isUploading())
                    .map(Seen::sighting)
                    .filter(member ->
                            asked.contains(member.name()) || member.build().role() == Role.DEPOT)
                    .forEach(member -> answer(call, member.name()));
        } else if (caller.name().equals(env.name())
                && depots.stream().anyMatch(depot -> depot.state().hasGivenWord())) {
            memory.own().endRestoring();
        }
    }

    private boolean isLevelWith(Session depot) {
        return depot.heard().hasDeliveredAny() && depot.heard().dueMillis(depot.heardMillis()) > env.nowMillis();
    }

    private boolean speaksForOthers(Session depot) {
        return depot.heard().status() instanceof PeerStatus status
                && status.lags().isEmpty()
                && !status.cutOff()
                && depot.state().isLevel();
    }

    /** By name and not by disk, since the caller may know of a later disk than this roster does. */
    private void answer(long call, String name) {
        memory.rollCalls().take(new Answer(call, Member.standInDisk(name), true));
    }
}
