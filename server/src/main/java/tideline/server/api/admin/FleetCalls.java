package tideline.server.api.admin;

import java.io.IOException;
import tideline.server.api.call.BlockingReplica;
import tideline.server.api.call.Call;
import tideline.server.api.json.JsonOutput;
import tideline.server.http.Problem;
import tideline.server.http.Response;
import tideline.sync.model.FleetView;
import tideline.sync.model.FleetView.Retirement;

/** The calls in which a depot tells of the whole fleet. */
public record FleetCalls(BlockingReplica replica) {
    public Response list() throws IOException {
        FleetView view = replica.fleetView().orElseThrow(FleetCalls::notADepot);
        return JsonOutput.object(200, json -> JsonOutput.writeMembers(json, view));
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
