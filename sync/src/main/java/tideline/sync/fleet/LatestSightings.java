package tideline.sync.fleet;

import static java.util.Comparator.comparing;
import static java.util.function.BinaryOperator.maxBy;
import static java.util.stream.Collectors.toSet;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.sync.host.Environment;
import tideline.sync.model.FleetView;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Role;
import tideline.sync.retention.RetentionEstimate;
import tideline.sync.wire.ReportChanges;
import tideline.sync.wire.Sighting;

/** Picks, from all the reports, the one sighting of each replica that says the most. */
final class LatestSightings {
    /** @param isLive whether the report is */
    record Entry(Sighting sighting, DepotReport report, boolean isLive) {
        boolean isLinked() {
            return isLive && sighting.isLinked();
        }

        boolean isSelfReported() {
            return isLinked() && report.depot().equals(sighting.name());
        }

        /** Of two depots that have a train, the one that it has left has not noticed yet, and so has older news. */
        long newsMillis() {
            return isLinked() ? sighting.heardMillis() : report.lastSeenMillis(sighting);
        }
    }

    private static final Comparator<Entry> WORTH = comparing(Entry::isLinked)
            .thenComparing(Entry::isSelfReported)
            .thenComparingLong(Entry::newsMillis)
            .thenComparing(entry -> entry.sighting().presence());

    private final Environment env;
    private final ReportTable table;
    private SortedMap<String, Entry> byName = new TreeMap<>();
    private long changesSeen = -1;

    LatestSightings(Environment env, ReportTable table) {
        this.env = env;
        this.table = table;
    }

    @Nullable
    Entry latestOf(String name) {
        return entries().get(name);
    }

    /** Even if it is retired. */
    Optional<Sighting> bestOf(String name) {
        return table.all().stream()
                .flatMap(report -> Stream.ofNullable(report.sightingOf(name))
                        .map(each -> new Entry(each, report, table.isLive(report))))
                .max(WORTH)
                .map(Entry::sighting);
    }

    FleetView view() {
        var estimate = new RetentionEstimate(env.log().extent(), env.log().limits(), env.steadyWallMillis());
        Set<String> reporting = table.all().stream()
                .filter(table::isLive)
                .map(DepotReport::depot)
                .collect(toSet());
        List<FleetView.Member> members = entries().values().stream()
                .map(entry -> describe(entry, estimate))
                .toList();
        List<String> unreported = members.stream()
                .filter(member -> member.role() == Role.DEPOT && !reporting.contains(member.name()))
                .map(FleetView.Member::name)
                .toList();
        return new FleetView(env.name(), unreported, members);
    }

    /** Those of retired replicas too. */
    Collection<Entry> all() {
        return new TreeMap<>(choose()).values();
    }

    private SortedMap<String, Entry> entries() {
        if (changesSeen != table.changes()) {
            changesSeen = table.changes();
            byName = new TreeMap<>(choose());
            byName.values().removeIf(entry -> entry.sighting().presence() == Sighting.Presence.RETIRED);
        }
        return byName;
    }

    /** Made-up names must not make every status enormous. The reports that have been held longest fill the list first. */
    private Map<String, Entry> choose() {
        Map<String, Entry> chosen = new HashMap<>();
        for (DepotReport report : table.all()) {
            boolean isLive = table.isLive(report);
            report.sightings().forEach(each -> {
                if (chosen.size() < ReportChanges.MOST_SIGHTINGS || chosen.containsKey(each.name())) {
                    chosen.merge(each.name(), new Entry(each, report, isLive), maxBy(WORTH));
                }
            });
        }
        return chosen;
    }

    private FleetView.Member describe(Entry entry, RetentionEstimate estimate) {
        Sighting sighting = entry.sighting();
        Sighting.Build build = sighting.build();
        Sighting.Progress progress = sighting.progress();
        boolean isTrain = build.role() == Role.TRAIN;
        long silentMillis = entry.isLinked() ? 0 : Math.max(0, env.nowMillis() - entry.newsMillis());
        long gapMillis = Math.max(silentMillis, silentMillis + estimate.millisToLog(progress.missingWrites()));
        boolean isCounted = progress.follows() == null || progress.state() == ReplicaState.CURRENT;
        return new FleetView.Member(
                sighting.name(),
                build.role(),
                build.release(),
                build.linkVersion(),
                entry.isLinked(),
                isTrain && sighting.isLinked() && !entry.isLive(),
                isTrain ? entry.report().depot() : sighting.name(),
                progress.follows(),
                progress.state(),
                silentMillis / 1000,
                progress.unsentWrites(),
                isCounted ? progress.missingWrites() : null,
                entry.isLinked() ? null : estimate.millisLeft(gapMillis) / 1000);
    }
}
