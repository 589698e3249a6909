package tideline.sync.roster;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.sync.host.Revocations;

/** The roster's other depots, and which of them this replica can reach. */
public final class PeerDepots {
    /** Stands for the depots that called this one while it ran release 0.1.0, which saved no names. */
    public static final String UNNAMED = "unnamed-depot";

    private final Roster roster;
    private final Revocations revocations;
    private final String self;
    private final int largeFleetDepots;
    private boolean hasUnnamed;
    private List<String> names = List.of();
    private long revisionSeen;
    private List<String> linked = List.of();
    private List<Long> linkedBootIds = List.of();
    private List<String> heard = List.of();
    private List<Long> heardBootIds = List.of();
    private Set<String> reported = Set.of();
    private List<String> revoked;

    /** Null until it is next asked for. While a fleet is founded, that is for each link at each message. */
    private @Nullable List<String> outOfReach;

    public PeerDepots(Roster roster, Revocations revocations, String self, int largeFleetDepots, boolean hasUnnamed) {
        this.largeFleetDepots = largeFleetDepots;
        this.roster = roster;
        this.revocations = revocations;
        this.self = self;
        this.hasUnnamed = hasUnnamed;
        refresh();
        revoked = findRevoked();
    }

    /** Those that are not retired. */
    public List<String> names() {
        if (revisionSeen != roster.depotsRevision()) {
            refresh();
        }
        return names;
    }

    public boolean isEmpty() {
        return names().isEmpty();
    }

    /** On a depot: see {@link tideline.sync.model.SyncTuning#largeFleetDepots}. */
    public boolean isLargeFleet() {
        return names().size() + 1 >= largeFleetDepots;
    }

    public boolean isLinked(String name) {
        return linked.contains(name);
    }

    public boolean isAnyLinked() {
        return !linked.isEmpty();
    }

    /** The same list until it changes, as are the next three. */
    public List<String> linked() {
        return linked;
    }

    public List<Long> linkedBootIds() {
        return linkedBootIds;
    }

    /** Those that are linked and are not silent. */
    public List<String> heard() {
        return heard;
    }

    /** The boots of those depots. */
    public List<Long> heardBootIds() {
        return heardBootIds;
    }

    /** Those to which no chain of links leads. */
    public List<String> outOfReach() {
        List<String> all = names();
        if (outOfReach == null) {
            outOfReach = all.stream()
                    .filter(name -> !linked.contains(name) && !(isAnyLinked() && reported.contains(name)))
                    .toList();
        }
        return outOfReach;
    }

    public boolean areAllInReach() {
        return outOfReach().isEmpty();
    }

    public void noteLinks(List<String> names, List<Long> boots) {
        if (!names.equals(linked)) {
            linked = names;
            outOfReach = null;
        }
        linkedBootIds = boots.equals(linkedBootIds) ? linkedBootIds : boots;
    }

    public void noteHeard(List<String> names, List<Long> boots) {
        heard = names.equals(heard) ? heard : names;
        heardBootIds = boots.equals(heardBootIds) ? heardBootIds : boots;
    }

    /**
     * Called at each tick, which is also how revocations are noticed.
     *
     * @param inReach as the view of the fleet has them
     * @return the depots that have been revoked since the last call
     */
    public List<String> onTimer(Collection<String> inReach) {
        reported = Set.copyOf(inReach);
        outOfReach = null;
        List<String> before = revoked;
        revoked = findRevoked();
        return revoked.stream().filter(name -> !before.contains(name)).toList();
    }

    public boolean hasUnnamed() {
        return hasUnnamed;
    }

    /** For when a bootstrapped depot has told of the others, or an operator says that there are none. */
    public void forgetUnnamed() {
        hasUnnamed = false;
        refresh();
    }

    private List<String> findRevoked() {
        return roster.depotNames().stream()
                .filter(name ->
                        roster.disksOf(name).stream().allMatch(disk -> revocations.isRevoked(disk.certificate())))
                .toList();
    }

    private void refresh() {
        revisionSeen = roster.depotsRevision();
        outOfReach = null;
        names = Stream.concat(roster.depotNames().stream(), hasUnnamed ? Stream.of(UNNAMED) : Stream.of())
                .filter(name -> !name.equals(self))
                .toList();
    }
}
