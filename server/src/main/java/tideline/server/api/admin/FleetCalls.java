package tideline.server.api.admin;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tideline.server.api.call.BlockingReplica;
import tideline.server.api.call.Call;
import tideline.server.api.json.JsonOutput;
import tideline.server.http.Problem;
import tideline.server.http.Response;
import tideline.sync.model.FleetView;
import tideline.sync.model.FleetView.Retirement;
import tideline.sync.model.ReplicaHealth;
import tideline.sync.model.ReplicaStatus;
import tideline.sync.model.Role;

/** The calls in which a depot tells of the whole fleet. */
public record FleetCalls(BlockingReplica replica) {
    public record Listing(
            String depot,
            List<String> unreportedDepots,
            List<String> stragglers,
            int featureLevel,
            List<String> featureLevelAwaits,
            List<Row> replicas) {}

    public record Row(
            @ReplicaStatus.Inlined FleetView.Member member,
            @Nullable ReplicaHealth health,
            List<HealthWarning> warnings) {}

    public Response list() throws IOException {
        FleetView view = replica.fleetView().orElseThrow(FleetCalls::notADepot);
        Map<String, ReplicaHealth> health = replica.fleetHealth();
        boolean hasOneDepotForScopes = view.replicas().stream()
                                .filter(member -> member.role() == Role.DEPOT)
                                .count()
                        == 1
                && view.replicas().stream()
                        .anyMatch(member -> health.get(member.name()) instanceof ReplicaHealth each
                                && !each.scope().equals(ReplicaHealth.EVERY_RECORD));
        List<Row> rows = view.replicas().stream()
                .map(member -> new Row(
                        member,
                        health.get(member.name()),
                        HealthWarning.about(
                                health.get(member.name()), hasOneDepotForScopes && member.role() == Role.DEPOT)))
                .toList();
        ReplicaStatus status = replica.status();
        var listing = new Listing(
                view.depot(),
                view.unreportedDepots(),
                status.stragglers(),
                status.featureLevel(),
                status.featureLevelAwaits(),
                rows);
        return JsonOutput.object(200, json -> JsonOutput.writeMembers(json, listing));
    }

    public Response retire(Call call) throws IOException {
        String name = call.target().path().getLast();
        Retirement outcome = replica.retire(name).orElseThrow(FleetCalls::notADepot);
        if (outcome == Retirement.STILL_LINKED) {
            throw new Problem(409, Problem.quote(name) + " is linked. Stop it first.");
        }
        return JsonOutput.object(200, json -> json.writeBooleanField("retired", outcome == Retirement.RETIRED));
    }

    private static Problem notADepot() {
        return new Problem(404, "A train does not see the whole fleet. Ask any depot.");
    }
}
