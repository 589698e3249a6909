package tideline.sync.state;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import tideline.sync.model.Role;

/**
 * All that {@link FreshnessRules} go by. The two suppliers cost a look at the whole roster, and are seldom asked.
 *
 * @param wasCutOff whether the replica was cut off at the last judgement
 * @param isAlone whether it knows of no peer, and so cannot be cut off
 * @param areAllDepotsInReach whether a chain of links leads to each
 * @param missingDepots the listed peers that are not linked, and then the roster's depots that are out of reach
 * @param backlogs one for each unmet target
 */
record FreshnessFacts(
        Role role,
        long nowMillis,
        boolean wasCutOff,
        boolean isAlone,
        BooleanSupplier areAllDepotsInReach,
        Supplier<List<String>> missingDepots,
        List<Backlog> backlogs,
        List<Depot> depots) {
    record Backlog(String holder, boolean isHolderLinked) {}

    /**
     * A linked depot.
     *
     * @param isBriefed see {@link PeerState#isBriefed}
     * @param isBootstrapped see {@link PeerState#isBootstrapped}
     * @param isRestoring see {@link Surroundings.LinkedPeer#isRestoring}
     * @param isCutOff whether it says that it reaches no other depot
     * @param isBehind whether it lacks writes that this replica must be taken to lack too
     * @param mayHoldOnlyTags see {@link Surroundings.LinkedPeer#mayHoldOnlyTags}
     * @param mayBeUnableToServe see {@link Surroundings.LinkedPeer#mayBeUnableToServe}
     * @param heardMillis when any byte last came from it
     * @param dueMillis when the first of its unmet announcements falls due, which for a straggler is never
     */
    record Depot(
            String name,
            boolean isBriefed,
            boolean isBootstrapped,
            boolean isRestoring,
            boolean isCutOff,
            boolean isBehind,
            boolean mayHoldOnlyTags,
            boolean mayBeUnableToServe,
            long heardMillis,
            long dueMillis) {}

    boolean isOfDepot() {
        return role == Role.DEPOT;
    }
}
