package tideline.sync.fleet;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import tideline.sync.link.Session;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.ReplicaState;
import tideline.sync.wire.Sighting;

/**
 * Lets a roll call end when two copies of one depot are running beside a depot of the previous release.
 *
 * <p>That release passes on no roll call, so a caller takes the members beyond it to have answered once live reports show them
 * as linked. But a report names only one run of each depot, the one that linked last. The other copy's report is not live
 * anywhere, and its trains seem to be gone. So that copy links again, and the two are named in turns while a depot is restoring.
 */
final class HiddenCopy {
    /** Long enough for the named copy's report to spread, and for a link to a run that has ended to fall silent. */
    private static final long TURN_MILLIS = 12_000;

    private final ReportTable table;
    private final Map<Session, Long> hiddenSinceMillis = new HashMap<>();

    HiddenCopy(ReportTable table) {
        this.table = table;
    }

    void tick(Collection<Session> depots, long nowMillis) {
        List<Session> hiding = depots.stream().filter(this::namesAnotherCopy).toList();
        hiddenSinceMillis.keySet().retainAll(hiding);
        for (Session depot : hiding) {
            long sinceMillis = hiddenSinceMillis.computeIfAbsent(depot, _ -> nowMillis);
            if (nowMillis - sinceMillis >= TURN_MILLIS && hasLinkBeside(depot) && mayHoldUpRollCall()) {
                depot.link().drop("it reports only another copy of this depot, and a roll call may need this one");
            }
        }
    }

    private boolean namesAnotherCopy(Session depot) {
        return table.get(depot.link().instance()) instanceof DepotReport report
                && report.sightingOf(table.own().depot()) instanceof Sighting named
                && named.isLinked()
                && named.build().instance() != table.own().instance();
    }

    private boolean hasLinkBeside(Session depot) {
        return table.own()
                .sightings()
                .filter(Sighting::isLinked)
                .map(Sighting::name)
                .anyMatch(name ->
                        !name.equals(depot.name()) && !name.equals(table.own().depot()));
    }

    private boolean mayHoldUpRollCall() {
        return isAnyOtherDepot(depot -> depot.build().linkVersion() <= ProtocolVersions.OLDEST)
                && isAnyOtherDepot(depot -> depot.progress().state() == ReplicaState.RESTORING);
    }

    private boolean isAnyOtherDepot(Predicate<Sighting> test) {
        return table.all().stream()
                .filter(report -> report != table.own() && table.isLive(report))
                .anyMatch(report -> report.sightingOf(report.depot()) instanceof Sighting self && test.test(self));
    }
}
