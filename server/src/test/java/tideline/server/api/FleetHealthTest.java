package tideline.server.api;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.server.TestServer.eventually;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.server.Config.Security;
import tideline.server.TestServer;
import tideline.server.certs.CertificateAuthority;
import tideline.sync.model.Role;

class FleetHealthTest {
    private static final String EXPIRY = "tideline_fleet_certificate_expiry_seconds{replica=\"train-1\"}";

    private CertificateAuthority fleet;

    @TempDir
    Path dir;

    @BeforeEach
    void createAuthority() throws Exception {
        fleet = CertificateAuthority.create(dir.resolve("certs"), "railway");
    }

    @Test
    void aDepotTwoLinksAwayWarnsOfATrainsCertificateUntilItIsRenewed() throws Exception {
        try (var near = start("depot-1", Role.DEPOT, 700);
                var between = start("depot-2", Role.DEPOT, 700, near.listenAddress());
                var _ = start("train-1", Role.TRAIN, 1, near.listenAddress());
                var far = start("depot-3", Role.DEPOT, 700, between.listenAddress())) {
            eventually("the warning", () -> far.get("/metrics").text().contains(EXPIRY));
            JsonNode train = trainAt(far);
            long secondsLeft = train.at("/health/certificate_expiry_seconds").asLong()
                    - Instant.now().getEpochSecond();
            assertEquals(86_400, secondsLeft, 3_600);
            assertEquals(
                    dir.toFile().getTotalSpace(),
                    train.at("/health/disk_total_bytes").asLong(),
                    1e9);
            assertTrue(train.at("/health/disk_usable_bytes").asLong() > 0);
            assertEquals("certificate-expiring", train.at("/warnings/0").asText());

            fleet.issue("train-1", List.of(), Duration.ofDays(700));
            eventually("the renewal", () -> !far.get("/metrics").text().contains(EXPIRY));
            assertFalse(trainAt(far).path("warnings").toString().contains("certificate"));
        }
    }

    private static JsonNode trainAt(TestServer depot) throws Exception {
        for (JsonNode replica : depot.get("/v1/fleet").expect(200).json().path("replicas")) {
            if (replica.path("name").asText().equals("train-1")) {
                return replica;
            }
        }
        throw new AssertionError("the train is not listed");
    }

    private TestServer start(String name, Role role, int days, String... peers) throws Exception {
        var security = new Security(fleet.issue(name, List.of(), Duration.ofDays(days)), false, null, false);
        return new TestServer(TestServer.config(dir, name, role, security, peers));
    }
}
