package tideline.lab.usage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import org.junit.jupiter.api.Test;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.fleet.ReplicaSpec;
import tideline.server.certs.CertificateAuthority;
import tideline.sync.model.Role;

/** A scoped train's life, on real processes with TLS, while it and a depot write inside and outside its scope. */
class ScopedTrainIT extends BusyFleet {
    private static final List<String> FIRST = List.of("defects/depot-2-1..depot-2-3", "defects/train-1-1..train-1-3");
    private static final List<String> SECOND = List.of("defects/depot-2-3..depot-2-7", "defects/train-1-3..train-1-7");

    private final CertificateAuthority authority =
            CertificateAuthority.create(fleet.folder().resolve("certs"), "fleet");
    private final ReplicaSpec first = fleet.spec("depot-1", Role.DEPOT).withTls(authority);
    private final ReplicaSpec second = fleet.spec("depot-2", Role.DEPOT).withTls(authority);
    private final ReplicaProcess home = fleet.add(dialling(first, second));
    private final ReplicaProcess other = fleet.add(dialling(second, first));
    private final ReplicaSpec full = dialling(fleet.spec("train-1", Role.TRAIN).withTls(authority), first, second);
    private final ReplicaProcess train = fleet.add(full);

    ScopedTrainIT() throws IOException, GeneralSecurityException {}

    @Test
    void aTrainKeepsEveryWriteAndAgreesWithItsDepotThroughTunnelsChangesOfScopeAndARestore() throws Exception {
        startUnderLoad(train, other);
        awaitCurrent(List.of("*"));

        restartInTunnel(FIRST);
        assertEquals(421, train.api().get("/v1/records/defects/train-1-0").status());
        assertTrue(tideline("status", "--url", train.api().url()).contains(String.join(", ", FIRST)));
        leaveTunnel();
        awaitCurrent(FIRST);
        while (!tideline("fleet", "--url", other.api().url()).contains(String.join(", ", FIRST))) {
            Thread.sleep(500);
        }

        restartInTunnel(SECOND);
        assertEquals(503, train.api().get("/v1/records/defects/depot-2-7").status());
        leaveTunnel();
        awaitCurrent(SECOND);

        Path backup = fleet.folder().resolve("backup");
        tideline("backup", backup, "--url", train.api().url());
        assertTrue(tideline("verify", backup).contains(String.join(", ", SECOND)));
        stopAndWipe(train);
        tideline("restore", backup, "--data", full.data());
        train.start();
        awaitCurrent(SECOND);

        home.kill();
        awaitWritesAt(train);
        home.start();
        assertNothingLostAt(other);
        assertAgreesWithDepot(SECOND);

        train.stop();
        assertTrue(tideline("verify", full.data()).contains("is sound"));
        startWith(List.of());
        awaitCurrent(List.of("*"));
        assertAgreesWithDepot(List.of("*"));
    }

    private void restartInTunnel(List<String> scope) throws Exception {
        linksOf(train).forEach(link -> link.setRefusing(true));
        awaitWritesAt(train);
        train.kill();
        startWith(scope);
        awaitWritesAt(train);
    }

    private void leaveTunnel() {
        linksOf(train).forEach(link -> link.setRefusing(false));
    }

    private void startWith(List<String> scope) throws Exception {
        train.respecify(_ ->
                full.withFlags(scope.stream().map(range -> "--scope=" + range).toArray(String[]::new)));
        train.start();
    }

    private void awaitCurrent(List<String> scope) throws Exception {
        untilSynced(train);
        assertEquals(
                scope,
                train.api()
                        .status()
                        .at("/scope/held")
                        .valueStream()
                        .map(JsonNode::asText)
                        .toList());
    }

    private void assertAgreesWithDepot(List<String> scope) throws Exception {
        String last = other.api()
                .call("PUT", "/v1/records/notes/last", "{}")
                .path("tag")
                .asText();
        String digest = "/v1/digest?timeout=60s&wait_for=" + last + "&scope=" + String.join("&scope=", scope);
        assertEquals(other.api().get(digest).json(), train.api().get(digest).json());
        assertTrue(train.api().get(digest).json().path("records").asInt() > 20);
    }
}
