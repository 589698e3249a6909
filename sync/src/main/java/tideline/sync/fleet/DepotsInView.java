package tideline.sync.fleet;

import static java.util.stream.Collectors.toMap;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import tideline.sync.model.ReplicaState;
import tideline.sync.wire.Sighting;

/** What the reports say of the depots, for deciding whose word can end restoring. */
public final class DepotsInView {
    private static final long NEVER = Long.MIN_VALUE;

    private final ReportTable table;
    private final Roster roster;

    /** When another run of this depot that had met some replica was last known to be running. */
    private long earlierRunMillis = NEVER;

    DepotsInView(ReportTable table, Roster roster) {
        this.table = table;
        this.roster = roster;
    }

    /** Before the table drops the reports that this run inherits from. */
    void noteEarlierRuns() {
        DepotReport own = table.own();
        for (DepotReport report : table.all()) {
            if (report != own && report.depot().equals(own.depot()) && report.size() > 1) {
                earlierRunMillis = Math.max(earlierRunMillis, report.confirmedMillis());
            } else if (report.sightingOf(own.depot()) instanceof Sighting seen
                    && !report.depot().equals(own.depot())
                    && seen.build().instance() != own.instance()) {
                earlierRunMillis = Math.max(earlierRunMillis, seen.heardMillis());
            }
        }
    }

    void noteEarlierRun(long heardMillis) {
        earlierRunMillis = Math.max(earlierRunMillis, heardMillis);
    }

    /** False for a depot that is new to all those in reach, and so has given them no sign of having held anything. */
    public boolean hasRunBefore() {
        return earlierRunMillis != NEVER;
    }

    /** All that any report has seen, and that are not retired. */
    public List<String> all() {
        return roster.depots();
    }

    /** This depot, and those that a chain of reported links leads to. */
    public List<String> inReach() {
        return live().map(DepotReport::depot).toList();
    }

    /**
     * The depots that those in reach have met, and these others, unless they are retired or {@linkplain #noteRevoked revoked}.
     * A thief's own report, with whatever it has made up, counts only while the thief is in reach.
     */
    public List<String> expected(List<String> others) {
        Map<String, Boolean> mayReturn = sightings()
                .collect(toMap(Sighting::name, seen -> seen.build().instance() != 0, Boolean::logicalOr, TreeMap::new));
        others.forEach(name -> mayReturn.putIfAbsent(name, true));
        return mayReturn.keySet().stream()
                .filter(name -> mayReturn.getOrDefault(name, false) && !roster.isNoLongerDepot(name))
                .toList();
    }

    /** Only those who have met a depot know its certificate. They tell the rest by naming no run of it. */
    public void noteRevoked(String depot) {
        if (table.own().sightingOf(depot) instanceof Sighting seen && !seen.isLinked()) {
            Sighting.Build was = seen.build();
            var build = new Sighting.Build(was.role(), 0, was.linkVersion(), was.release());
            table.own().put(new Sighting(depot, seen.presence(), seen.heardMillis(), build, seen.progress()));
        }
    }

    /** Whether that run has told of a link to a third depot that is not restoring, and that is more than its own copy. */
    boolean hasSoundFellow(long instance) {
        return table.get(instance) instanceof DepotReport report
                && report.depots()
                        .filter(Sighting::isLinked)
                        .filter(peer -> !peer.name().equals(report.depot())
                                && !peer.name().equals(table.own().depot()))
                        .filter(peer -> !hasJoinedSinceEarlierRun(peer))
                        .flatMap(peer -> Stream.ofNullable(roster.latestOf(peer.name())))
                        .anyMatch(entry -> entry.sighting().progress().state() != ReplicaState.RESTORING);
    }

    /** A sighting of a depot that reports for itself stays as it was when their link came up. */
    private boolean hasJoinedSinceEarlierRun(Sighting fellow) {
        return hasRunBefore()
                && fellow.heardMillis() > earlierRunMillis
                && fellow.progress().state() == ReplicaState.RESTORING
                && !(table.get(fellow.build().instance()) instanceof DepotReport its
                        && its.inherited().findAny().isPresent());
    }

    private Stream<Sighting> sightings() {
        return live().flatMap(DepotReport::depots);
    }

    private Stream<DepotReport> live() {
        return table.all().stream().filter(table::isLive);
    }
}
