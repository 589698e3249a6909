package tideline.server.api.admin;

import static java.util.function.Function.identity;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import tideline.sync.model.FleetView;
import tideline.sync.model.FleetView.Member;
import tideline.sync.model.ReplicaHealth;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Role;

/** The whole fleet, in each depot's metrics. Only a replica that needs a look has series, since every depot repeats them. */
final class FleetMetrics {
    private FleetMetrics() {}

    static void write(FleetView fleet, Scrape out) {
        Map<String, Long> standings = new HashMap<>(Map.of("current", 0L, "behind", 0L, "silent", 0L, "uncertain", 0L));
        standings.putAll(countBy(fleet, FleetMetrics::standing));
        out.gauges("fleet_replicas", "Replicas that any depot has met.", "standing", standings, each -> each);
        out.gauges(
                "fleet_releases",
                "Replicas that run each release.",
                "version",
                countBy(fleet, member -> Objects.requireNonNullElse(member.version(), "unknown")),
                each -> each);
        out.gauges(
                "fleet_depot_unreported",
                "1 for a depot that this one gets no news from.",
                "replica",
                fleet.unreportedDepots().stream().collect(toMap(identity(), _ -> 1)),
                each -> each);

        Map<String, Member> unlinked = byName(fleet.replicas(), member -> !member.linked());
        out.gauges(
                "fleet_silent_seconds",
                "Since any depot heard from a replica that is not linked.",
                "replica",
                unlinked,
                Member::lastSeenSeconds);
        out.gauges(
                "fleet_seconds_until_snapshot",
                "Until a replica that is not linked falls off the log.",
                "replica",
                unlinked,
                member -> Objects.requireNonNull(member.secondsUntilSnapshot()));
        out.gauges(
                "fleet_missing_writes",
                "What a replica that is linked and not current has yet to be sent.",
                "replica",
                byName(fleet.replicas(), member -> standing(member).equals("behind")),
                member -> Objects.requireNonNullElse(member.missingWrites(), 0L));
        out.gauges(
                "fleet_unsent_writes",
                "A replica's writes that are on no depot but itself, as last heard.",
                "replica",
                byName(fleet.replicas(), member -> member.unsentWrites() > 0),
                Member::unsentWrites);
    }

    /** Only of trains, since each depot is scraped itself. */
    static void writeHealth(FleetView fleet, Map<String, ReplicaHealth> health, Scrape out) {
        Function<Predicate<ReplicaHealth>, Map<String, ReplicaHealth>> trainsWhere = wanted -> fleet.replicas().stream()
                .filter(member -> member.role() == Role.TRAIN)
                .map(Member::name)
                .filter(name -> health.get(name) instanceof ReplicaHealth each && wanted.test(each))
                .collect(toMap(identity(), name -> Objects.requireNonNull(health.get(name))));
        Function<HealthWarning, Map<String, ReplicaHealth>> trainsWith =
                warning -> trainsWhere.apply(warning::appliesTo);
        out.gauges(
                "fleet_certificate_expiry_seconds",
                "When a train's certificate ends, if that is within 30 days.",
                "replica",
                trainsWith.apply(HealthWarning.CERTIFICATE_EXPIRING),
                each -> Objects.requireNonNull(each.certificateExpirySeconds()));
        out.gauges(
                "fleet_disk_usable_bytes",
                "Room left on a train's disk, if that is under a tenth.",
                "replica",
                trainsWith.apply(HealthWarning.DISK_LOW),
                ReplicaHealth::diskUsableBytes);
        out.gauges(
                "fleet_disk_full",
                "1 for a train that refuses writes for lack of room.",
                "replica",
                trainsWith.apply(HealthWarning.DISK_FULL),
                _ -> 1);
        out.gauges(
                "fleet_damaged",
                "1 for a train whose store is damaged, or that has set damaged data aside.",
                "replica",
                trainsWith.apply(HealthWarning.DAMAGED),
                _ -> 1);
        out.gauges(
                "fleet_damage_found_seconds",
                "When a train last repaired damaged data or set it aside.",
                "replica",
                trainsWhere.apply(each -> each.damageFoundSeconds() != null),
                each -> Objects.requireNonNull(each.damageFoundSeconds()));
    }

    private static String standing(Member member) {
        if (member.linked()) {
            return member.state() == ReplicaState.CURRENT ? "current" : "behind";
        }
        return member.uncertain() ? "uncertain" : "silent";
    }

    private static Map<String, Long> countBy(FleetView fleet, Function<Member, String> label) {
        return fleet.replicas().stream().collect(groupingBy(label, counting()));
    }

    private static Map<String, Member> byName(List<Member> members, Predicate<Member> wanted) {
        return members.stream().filter(wanted).collect(toMap(Member::name, identity()));
    }
}
