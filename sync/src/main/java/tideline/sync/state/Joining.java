package tideline.sync.state;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.sync.host.Environment;
import tideline.sync.metadata.FleetMembership;
import tideline.sync.model.Wait;
import tideline.sync.roster.OwnEntry;
import tideline.sync.roster.PeerDepots;
import tideline.sync.roster.RollCalls;
import tideline.sync.roster.Roster;
import tideline.sync.state.Surroundings.LinkedPeer;
import tideline.sync.wire.Answer;
import tideline.sync.wire.DialledAddress;
import tideline.sync.wire.StateMessage.Answers;

/**
 * Takes a new, empty or old disk through its two steps. It becomes <em>level</em> by holding a map that a level depot
 * gave. If its name has had another disk, it must then hold every answer to its roll call. This also answers others' calls.
 */
final class Joining {
    private static final int MOST_LISTED = 20;

    private final Environment env;
    private final Roster roster;
    private final OwnEntry own;
    private final RollCalls rollCalls;
    private final PeerDepots depots;
    private final Targets backlogs;
    private final FleetMembership fleet;
    private final Supplier<ClockMap> heldBeyondTheLog;
    private boolean mayFound;

    /** As of the revisions below, or of the last tick. */
    private List<String> unanswered = List.of();

    private List<String> silentAddresses = List.of();

    private @Nullable Answers ownAnswers;

    /** The writes of their map that were not in the log. If any is given up, that map can never be met. */
    private ClockMap answeredBeyondTheLog = ClockMap.EMPTY;

    private long revisionsSeen = -1;

    Joining(
            Environment env,
            Roster roster,
            OwnEntry own,
            RollCalls rollCalls,
            PeerDepots depots,
            Targets backlogs,
            FleetMembership fleet,
            Supplier<ClockMap> heldBeyondTheLog,
            boolean mayFound) {
        this.heldBeyondTheLog = heldBeyondTheLog;
        this.env = env;
        this.roster = roster;
        this.own = own;
        this.rollCalls = rollCalls;
        this.depots = depots;
        this.backlogs = backlogs;
        this.fleet = fleet;
        this.mayFound = mayFound;
    }

    boolean mayFound() {
        return mayFound;
    }

    @Nullable
    Answers ownAnswers() {
        return ownAnswers;
    }

    /** Revocations and uploads are looked at afresh. */
    void tick() {
        revisionsSeen = -1;
    }

    void review(Surroundings around) {
        if (env.isDepot()
                && !own.isLevel()
                && around.unansweredPeers().isEmpty()
                && around.depots().stream().allMatch(Joining::isNotLevel)) {
            own.noteHeardFromPeers();
        }
        if (!own.isLevel() && (hasWord(around) || mayDoWithoutDepot(around))) {
            if (!hasWord(around)) {
                fleet.found();
            }
            mayFound = false;
            own.becomeLevel();
        }
        // Until it is level, the roster may be arriving in hundreds of parts.
        if (own.isLevel() ? revisionsSeen != revisions() : revisionsSeen < 0) {
            reviewCalls();
            revisionsSeen = revisions();
        }
    }

    void list(Surroundings around, List<Pending> waits) {
        if (!own.isLevel()) {
            boolean hasLevelDepot =
                    around.depots().stream().anyMatch(depot -> depot.state().isLevel());
            if (!env.isDepot() || hasLevelDepot) {
                waits.add(Pending.restoring(takesNeighboursWord() ? Wait::forLevelNeighbour : Wait::forLevelDepot));
            } else {
                boolean awaitsMembers = own.isCalling() && !unanswered.isEmpty();
                waits.add(Pending.restoring(mayFound ? Wait::forFounding : () -> Wait.forLevelReplica(awaitsMembers)));
                depots.outOfReach().forEach(name -> waits.add(Pending.restoring(() -> Wait.forDepot(name))));
            }
        }
        if (own.isCalling()) {
            unanswered.forEach(name -> waits.add(Pending.restoring(() -> Wait.forAnswer(name))));
            if (own.isLevel()) {
                silentAddresses.forEach(address -> waits.add(Pending.restoring(() -> Wait.forAnswerAt(address))));
                if (unanswered.isEmpty() && silentAddresses.isEmpty()) {
                    waits.add(Pending.restoring(Wait::forSaving));
                }
            }
        }
    }

    List<String> unanswered() {
        return own.isCalling()
                ? Stream.concat(unanswered.stream(), silentAddresses.stream()).toList()
                : List.of();
    }

    void giveUp() {
        if (env.isDepot() && !own.isLevel()) {
            fleet.found();
        }
        mayFound = false;
        own.endRestoring();
    }

    private void reviewCalls() {
        if (own.isCalling()) {
            unanswered = rollCalls.unanswered(env.name(), own.entry().disk()).stream()
                    .limit(MOST_LISTED)
                    .toList();
            // A member that nobody in reach has heard of may be there. A mistyped address looks just the same.
            silentAddresses = own.addresses().unanswered().stream()
                    .filter(each -> each.isNeighbour() || !roster.knowsDepotAt(each.address()))
                    .map(DialledAddress::address)
                    .toList();
            if (own.isLevel() && unanswered.isEmpty() && silentAddresses.isEmpty()) {
                own.endRestoring();
            }
        }
        answerCalls();
    }

    private void answerCalls() {
        List<Answer> answers = rollCalls.answersOf(env.name(), own.entry());
        if (answers.isEmpty()) {
            ownAnswers = null;
        } else if (ownAnswers == null
                || !ownAnswers.answers().equals(answers)
                || !env.logged().covers(answeredBeyondTheLog.notPlainlyIn(heldBeyondTheLog.get()))) {
            answeredBeyondTheLog = heldBeyondTheLog.get();
            ownAnswers = roster.signatures().sign(answers, env.newest().union(answeredBeyondTheLog));
        }
    }

    private long revisions() {
        return roster.revision() + rollCalls.revision();
    }

    private boolean hasWord(Surroundings around) {
        return (takesNeighboursWord() ? around.linked() : around.depots())
                .stream().anyMatch(peer -> peer.state().hasGivenWord());
    }

    private boolean takesNeighboursWord() {
        return env.settings().hasNeighbours() && env.settings().peers().isEmpty();
    }

    /** With every depot in reach and none level, a train that is not restoring has the best copy, unless the fleet is new. */
    private boolean mayDoWithoutDepot(Surroundings around) {
        if (!env.isDepot()
                || !backlogs.isEmpty()
                || !depots.areAllInReach()
                || !around.depots().stream().allMatch(Joining::isNotLevel)) {
            return false;
        }
        return (mayFound && isFleetNew())
                || (around.linked().stream().anyMatch(peer -> peer.state().hasGivenWord())
                        && !awaitsUploads(around, env.nowMillis()));
    }

    private static boolean isNotLevel(LinkedPeer depot) {
        return depot.state().isBriefed() && !depot.state().isLevel();
    }

    private static boolean awaitsUploads(Surroundings around, long sinceMillis) {
        return around.linked().stream().anyMatch(peer -> peer.state().isUploadAwaitedSince(sinceMillis));
    }

    /** Only once every depot has heard from all its peers is it known that no fleet lies beyond one of them. */
    private boolean isFleetNew() {
        return roster.depotNames().stream()
                .flatMap(name -> roster.disksOf(name).stream())
                .noneMatch(disk -> disk.awaitsPeers() || (disk.isLevel() && !disk.isStandIn()));
    }
}
