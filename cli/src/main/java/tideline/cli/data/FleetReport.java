package tideline.cli.data;

import static java.util.Comparator.comparing;
import static java.util.Comparator.reverseOrder;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import tideline.client.FleetStatus;
import tideline.client.FleetStatus.Entry;
import tideline.sync.host.FeatureLevel;

/** The fleet as a summary, and a table with the most urgent first. */
final class FleetReport {
    private static final List<String> HEADINGS = List.of(
            "REPLICA", "STANDING", "DEPOT", "RELEASE", "LAST HEARD", "LACKS", "UNSENT", "FALLS OFF THE LOG", "SCOPE");

    /** Most urgent first. */
    private enum Standing {
        SILENT,
        UNCERTAIN,
        BEHIND,
        CURRENT;

        static Standing of(Entry replica) {
            if (replica.linked()) {
                return replica.state().equals("current") ? CURRENT : BEHIND;
            }
            return replica.uncertain() ? UNCERTAIN : SILENT;
        }

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** A train that needs a snapshot anyway is less urgent than one that could still be spared it. */
    private static final Comparator<Entry> URGENCY = comparing(Standing::of)
            .thenComparing(replica -> replica.linked() || replica.unsentWrites() == 0)
            .thenComparingLong(
                    replica -> replica.secondsUntilSnapshot() instanceof Long left && left > 0 ? left : Long.MAX_VALUE)
            .thenComparing(replica -> requireNonNullElse(replica.missingWrites(), 0L), reverseOrder());

    private FleetReport() {}

    static String describe(FleetStatus fleet, int mostRows) {
        List<Entry> replicas = fleet.replicas();
        var lines = new ArrayList<String>();
        lines.add("As %s sees the fleet: %s".formatted(fleet.depot(), tally(replicas, Standing::of)));
        lines.add("Releases: " + tally(replicas, replica -> "on " + release(replica)));
        if (!fleet.unreportedDepots().isEmpty()) {
            lines.add("WARNING: there is no news from %s, so any trains there may be missing or shown as last heard."
                    .formatted(String.join(", ", fleet.unreportedDepots())));
        }
        if (!fleet.stragglers().isEmpty()) {
            lines.add("WARNING: " + StatusReport.stragglers(fleet.stragglers()) + ".");
        }
        if (!fleet.featureLevelAwaits().isEmpty()) {
            lines.add(awaitedByLevel(fleet, mostRows));
        }
        lines.addAll(warnings(replicas, mostRows));
        lines.add("");
        var rows = new ArrayList<>(List.of(HEADINGS));
        replicas.stream().sorted(URGENCY).limit(mostRows).forEach(replica -> rows.add(cells(replica)));
        boolean isAnyScoped =
                replicas.stream().anyMatch(replica -> !scopeOf(replica).isEmpty());
        lines.addAll(aligned(rows, HEADINGS.size() - (isAnyScoped ? 0 : 1)));
        if (replicas.size() > mostRows) {
            lines.add("and " + HumanText.count(replicas.size() - mostRows) + " more; --all lists them");
        }
        return String.join("\n", lines);
    }

    private static String awaitedByLevel(FleetStatus fleet, int mostNames) {
        List<String> names = fleet.featureLevelAwaits();
        return "Feature level %d waits for %s%s. Upgrade each and let it link with a depot, or retire it."
                .formatted(
                        Math.max(fleet.featureLevel() + 1, FeatureLevel.BASELINE),
                        names.stream().limit(mostNames).collect(joining(", ")),
                        names.size() > mostNames ? " and " + HumanText.count(names.size() - mostNames) + " more" : "");
    }

    /** A line for each kind, since a replica that has one may well be current, and so far down the table. */
    private static List<String> warnings(List<Entry> replicas, int mostNames) {
        Map<String, List<String>> names = new TreeMap<>();
        replicas.forEach(replica -> replica.warnings()
                .forEach(kind ->
                        names.computeIfAbsent(kind, _ -> new ArrayList<>()).add(replica.name())));
        return names.entrySet().stream()
                .map(kind -> "WARNING: %s on %s%s"
                        .formatted(
                                kind.getKey().replace('-', ' '),
                                kind.getValue().stream().limit(mostNames).collect(joining(", ")),
                                kind.getValue().size() > mostNames
                                        ? " and "
                                                + HumanText.count(
                                                        kind.getValue().size() - mostNames) + " more"
                                        : ""))
                .toList();
    }

    private static <K> String tally(List<Entry> replicas, Function<Entry, K> kind) {
        return replicas.stream().collect(groupingBy(kind, TreeMap::new, counting())).entrySet().stream()
                .map(total -> HumanText.count(total.getValue()) + " " + total.getKey())
                .collect(joining(", "));
    }

    private static List<String> cells(Entry replica) {
        return List.of(
                replica.name(),
                Standing.of(replica).toString(),
                replica.depot(),
                release(replica),
                replica.linked() ? "now" : HumanText.duration(replica.lastSeenSeconds()) + " ago",
                replica.linked() && replica.missingWrites() instanceof Long missing ? HumanText.count(missing) : "-",
                HumanText.count(replica.unsentWrites()),
                replica.secondsUntilSnapshot() instanceof Long left
                        ? left > 0 ? "in " + HumanText.duration(left) : "needs a snapshot"
                        : "-",
                scopeOf(replica));
    }

    private static String scopeOf(Entry replica) {
        if (!(replica.health() instanceof FleetStatus.Health health)
                || health.scope().contains("*")) {
            return "";
        }
        return health.scope().isEmpty()
                ? "none yet"
                : String.join(", ", health.scope()).replace('\n', '\uFFFD');
    }

    private static String release(Entry replica) {
        return requireNonNullElse(replica.version(), "unknown");
    }

    private static List<String> aligned(List<List<String>> rows, int columns) {
        String format = IntStream.range(0, columns)
                .map(column -> rows.stream()
                        .mapToInt(row -> row.get(column).length())
                        .max()
                        .orElseThrow())
                .mapToObj(width -> "%-" + width + "s")
                .collect(joining("  "));
        return rows.stream()
                .map(row -> format.formatted(row.toArray()).stripTrailing())
                .toList();
    }
}
