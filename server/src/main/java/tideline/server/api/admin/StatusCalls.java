package tideline.server.api.admin;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import tideline.base.ReleaseVersion;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.files.FileStatus;
import tideline.server.api.call.BlockingFiles;
import tideline.server.api.call.BlockingReplica;
import tideline.server.api.call.Holdings;
import tideline.server.api.json.JsonOutput;
import tideline.server.api.json.StateHeader;
import tideline.server.http.Problem;
import tideline.server.http.Response;
import tideline.sync.model.ClockMaps;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.ReplicaStatus;

/** The calls in which a replica tells of itself. */
public record StatusCalls(BlockingReplica replica, BlockingFiles files, Supplier<Holdings> scope, Metrics metrics) {
    /** A full replica's are {@code *}. */
    public record Ranges(List<String> held, List<String> wanted) {}

    public Response status() throws IOException {
        ReplicaStatus status = replica.status();
        FileStatus ofFiles = files.status();
        Holdings now = scope.get();
        var ranges = new Ranges(now.held().texts(), now.wanted().texts());
        Metrics.Vitals vitals = metrics.vitals();
        Response answer = JsonOutput.object(200, json -> {
            JsonOutput.writeMembers(json, status);
            json.writeObjectFieldStart("scope");
            JsonOutput.writeMembers(json, ranges);
            json.writeEndObject();
            JsonOutput.writeMembers(json, ofFiles);
            json.writeStringField("version", ReleaseVersion.CURRENT);
            json.writeStringField("network_warning", vitals.networkWarning());
            json.writeNumberField("revoked_certificates", vitals.revokedCertificates());
            json.writeStringField("security_warning", vitals.securityWarning());
        });
        return StateHeader.stamp(answer, status.state());
    }

    /** Healthy means able to save a write. A train in a tunnel is healthy, and restarting it would repair nothing. */
    public Response health() throws IOException {
        ReplicaState state = replica.state();
        if (replica.haveWritesStalled()) {
            throw Problem.unavailable("Writes are waiting, and none is being saved. Check the disk.");
        }
        if (replica.isDiskFull()) {
            throw Problem.unavailable("The disk is full. Free some space; reads go on meanwhile.");
        }
        Response healthy = JsonOutput.object(200, json -> {
            json.writeBooleanField("healthy", true);
            json.writeStringField("state", state.toString());
        });
        return StateHeader.stamp(healthy, state);
    }

    public Response clocks() throws IOException {
        ClockMaps maps = replica.maps();
        return JsonOutput.object(200, json -> {
            writeMap("newest", maps.newest(), json);
            writeMap("oldest", maps.oldest(), json);
            writeMap("reclaimed", replica.storage().store().reclaimed(), json);
        });
    }

    public Response prometheus() throws IOException {
        return metrics.render(
                replica.status(),
                scope.get(),
                files.status(),
                replica.fleetView().orElse(null),
                replica.fleetHealth(),
                replica.storage().disk().usableBytes());
    }

    private void writeMap(String name, ClockMap map, JsonGenerator json) throws IOException {
        Lineage lineage = replica.storage().lineage();
        json.writeArrayFieldStart(name);
        for (String head : map.heads().stream().map(lineage::format).sorted().toList()) {
            json.writeString(head);
        }
        json.writeEndArray();
    }
}
