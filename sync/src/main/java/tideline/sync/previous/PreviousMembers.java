package tideline.sync.previous;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import tideline.sync.fleet.FleetTracker;
import tideline.sync.fleet.FleetTracker.Seen;
import tideline.sync.host.Environment;
import tideline.sync.link.Session;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Role;
import tideline.sync.roster.RollCalls;
import tideline.sync.roster.Roster;
import tideline.sync.state.StateMemory;
import tideline.sync.state.Surroundings;
import tideline.sync.wire.Answer;
import tideline.sync.wire.DialledAddress;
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
        answerCalls();
    }

    /** A depot makes a new edition for each new run of a depot, which ends the targets that earlier runs gave. */
    void add(Session session) {
        links.add(session);
        Listing listing = roster.listingOf(session.name());
        long run = session.isDepot() && env.isDepot() ? session.link().instance() : 0;
        boolean isListed = listing.current().stream()
                .anyMatch(disk -> disk.role() == session.link().role() && (run == 0 || disk.run() == run));
        if (!isListed || (env.isDepot() && isKnownOnlyAsNeighbour(listing))) {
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

    /** Whether the way to this depot starts with an upgraded one, which passes on what it holds. */
    boolean isRelayed(String depot) {
        return around.get().depots().stream().anyMatch(relay -> relay.state().reaches(depot))
                || view.get().stream()
                        .flatMap(tracker -> tracker.waysToDepots().stream())
                        .anyMatch(way -> way.depot().equals(depot)
                                && links.stream().noneMatch(old -> old.link().instance() == way.firstHop()));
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
        } else if (!roster.knows(sighting.name())
                || isKnownOnlyAsNeighbour(listing)
                || (isOld && listing.isRetired() && seen.isLinked())) {
            list(listing, sighting.build().role(), listing.sequence() + 1, 0, "");
        }
    }

    private void list(Listing listing, Role role, long sequence, long run, String certificate) {
        String name = listing.name();
        long bounded = Math.min(sequence, Member.MOST);
        roster.merge(Listing.of(name, Member.standIn(role, bounded, run, certificate, env.isDepot())));
    }

    private static boolean isKnownOnlyAsNeighbour(Listing listing) {
        return listing.current().stream()
                .anyMatch(disk -> disk.isStandIn() && disk.addresses().equals(List.of(DialledAddress.ANY_NEIGHBOUR)));
    }

    /**
     * Once this replica holds all that an old peer has announced since a call, that is the peer's answer. An old depot that is
     * not behind also answers for all who are linked beyond it and are not uploading. A train has no view of the fleet, and
     * takes that depot's word for everybody, as version 6 does.
     */
    private void answerCalls() {
        List<Long> open = roster.calling().stream().flatMap(RollCalls::callsOf).toList();
        calledMillis.keySet().retainAll(open);
        open.forEach(call -> calledMillis.putIfAbsent(call, env.nowMillis()));
        for (Listing caller : links.isEmpty() ? List.<Listing>of() : roster.calling()) {
            if (env.isDepot() || caller.name().equals(env.name())) {
                RollCalls.callsOf(caller).forEach(call -> answer(caller.name(), call));
            }
        }
    }

    private void answer(String caller, long call) {
        long sinceMillis = calledMillis.getOrDefault(call, env.nowMillis());
        Set<String> awaited = memory.rollCalls().unanswered(caller, call);
        Map<String, ReplicaState> delivered = new HashMap<>();
        List<Session> speakers = new ArrayList<>();
        for (Session peer : List.copyOf(links)) {
            if (hasDeliveredSince(peer, sinceMillis) && peer.heard().status() instanceof PeerStatus status) {
                delivered.put(peer.name(), status.state());
                if (peer.isDepot()
                        && status.lags().isEmpty()
                        && !status.cutOff()
                        && peer.state().isLevel()) {
                    speakers.add(peer);
                }
            } else if (awaited.contains(peer.name()) && isOnStandby(peer) && !wasOpenedSince(peer, sinceMillis)) {
                peer.link().drop("a roll call needs its map, which it sends only on a new link");
            }
        }
        if (!speakers.isEmpty()
                && view.get().orElse(null) instanceof FleetTracker tracker
                && !isBehindDepotInReach(tracker)) {
            deliveredBeyondOldDepots(tracker)
                    .forEach(each ->
                            delivered.putIfAbsent(each.name(), each.progress().state()));
        } else if (!env.isDepot()
                && speakers.stream().anyMatch(depot -> depot.state().hasGivenWord())) {
            memory.own().endRestoring();
        }
        for (String name : awaited) {
            if (delivered.get(name) instanceof ReplicaState state
                    && (state != ReplicaState.RESTORING || areContactsInReach(name, caller))) {
                memory.rollCalls().take(Answer.onBehalfOf(name, call));
            }
        }
    }

    /**
     * A member that is restoring may have lost writes too, and holds no roll call that this replica could follow. It may also
     * be waiting for the caller. So it is enough that all whom it may have met are linked, and have nothing left to deliver.
     */
    private boolean areContactsInReach(String restoring, String caller) {
        if (!(view.get().orElse(null) instanceof FleetTracker tracker) || isBehindDepotInReach(tracker)) {
            return false;
        }
        Map<String, ReplicaState> linked = tracker.latest().stream()
                .filter(seen -> seen.isLinked() && !seen.sighting().isUploading())
                .map(Seen::sighting)
                .collect(
                        Collectors.toMap(Sighting::name, each -> each.progress().state()));
        Set<String> visited = new HashSet<>(List.of(restoring, caller));
        for (var open = new ArrayDeque<>(List.of(restoring)); !open.isEmpty(); ) {
            for (String name : memory.rollCalls().askedBy(open.remove())) {
                if (!roster.disksOf(name).isEmpty() && visited.add(name)) {
                    if (!linked.containsKey(name)) {
                        return false;
                    } else if (linked.get(name) == ReplicaState.RESTORING) {
                        open.add(name);
                    }
                }
            }
        }
        return true;
    }

    private boolean isBehindDepotInReach(FleetTracker tracker) {
        List<String> inReach = tracker.depotsInReach();
        return memory.backlogs().all().stream().anyMatch(target -> inReach.contains(target.holder()));
    }

    /** Those that have a link of the present version to this depot, or whose depot has, answer for themselves. */
    private List<Sighting> deliveredBeyondOldDepots(FleetTracker tracker) {
        Set<String> old = links.stream().map(Session::name).collect(Collectors.toSet());
        return tracker.latest().stream()
                .filter(seen -> seen.isLinked() && (old.contains(seen.depot()) || !isLinked(seen.depot())))
                .map(Seen::sighting)
                .filter(sighting -> !sighting.isUploading()
                        && !isLinked(sighting.name())
                        && !sighting.name().equals(env.name()))
                .toList();
    }

    private boolean hasDeliveredSince(Session peer, long sinceMillis) {
        if (peer.isSuperseded() || !peer.heard().hasDeliveredAny()) {
            return false;
        }
        if (!peer.isDepot()) {
            return wasOpenedSince(peer, sinceMillis) || peer.heard().deadlines().metMillis() > sinceMillis;
        }
        // The depot's own peers need time to dial it.
        return peer.heardMillis() >= sinceMillis + Heartbeat.REDIAL_MILLIS
                && peer.heard().dueMillis(peer.heardMillis()) > env.nowMillis();
    }

    private static boolean isOnStandby(Session peer) {
        return !peer.isDepot() && !peer.isStreaming() && peer.heard().heartbeat() != null;
    }

    private boolean wasOpenedSince(Session peer, long millis) {
        return env.nowMillis() - peer.link().ageMillis() >= millis;
    }
}
