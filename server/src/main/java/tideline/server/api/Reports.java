package tideline.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.server.http.Problem;
import tideline.server.http.Response;
import tideline.sync.ClockMaps;
import tideline.sync.Status;

/** The calls in which a replica tells of itself. */
record Reports(Node node, Metrics metrics) {
    Response status() throws IOException {
        Status status = node.status();
        Metrics.Vitals vitals = metrics.vitals();
        Response answer = JsonOutput.object(200, json -> {
            JsonOutput.writeMembers(json, status);
            json.writeStringField("network_warning", vitals.networkWarning());
            json.writeNumberField("revoked_certificates", vitals.revokedCertificates());
            json.writeStringField("security_warning", vitals.securityWarning());
        });
        return Api.stamp(answer, status.state());
    }

    /** Healthy means able to save a write. A train in a tunnel is healthy, and restarting it would mend nothing. */
    Response health() throws IOException {
        Status status = node.status();
        if (status.diskFull()) {
            throw Problem.unavailable("The disk is full. Free some space; reads go on meanwhile.");
        }
        Response healthy = JsonOutput.object(200, json -> {
            json.writeBooleanField("healthy", true);
            json.writeStringField("state", status.state().toString());
        });
        return Api.stamp(healthy, status.state());
    }

    Response clocks() throws IOException {
        ClockMaps maps = node.maps();
        return JsonOutput.object(200, json -> {
            writeMap("newest", maps.newest(), json);
            writeMap("oldest", maps.oldest(), json);
            writeMap("reclaimed", node.storage().store().reclaimed(), json);
        });
    }

    Response prometheus() throws IOException {
        String text = metrics.render(node.status(), node.storage().disk().usableBytes());
        return Response.of(200, Exposition.CONTENT_TYPE, out -> out.write(text.getBytes(UTF_8)));
    }

    private void writeMap(String name, ClockMap map, JsonGenerator json) throws IOException {
        Lineage lineage = node.storage().lineage();
        json.writeArrayFieldStart(name);
        for (String head : map.heads().stream().map(lineage::format).sorted().toList()) {
            json.writeString(head);
        }
        json.writeEndArray();
    }
}
