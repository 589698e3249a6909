package tideline.server;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.server.TestServer.eventually;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.base.disk.FileTrees;
import tideline.server.Config.Security;
import tideline.server.backup.BackupReader;
import tideline.server.certs.CertificateAuthority;
import tideline.server.certs.Credentials;
import tideline.server.offline.Restore;
import tideline.sync.model.Role;

/** Each replica has a certificate folder of its own here, which the authority does not update. */
class RevocationTest {
    private static final Duration DAY = Duration.ofDays(1);
    private static final String CONFIRMED = "/v1/records/c/1?wait_for=peer&timeout=60s";

    @TempDir
    Path dir;

    private CertificateAuthority authority;

    @BeforeEach
    void makeAuthority() throws Exception {
        authority = CertificateAuthority.create(dir.resolve("authority"), "fleet");
    }

    @Test
    void aRevocationAtOneDepotReachesTheRestAndOutlastsARestartWithTheOlderList() throws Exception {
        Path secondsFolder = issue("depot-2", DAY);
        Path stolenFolder = issue("stolen", DAY);
        Path firstsFolder = issue("depot-1", DAY);
        try (var first = start("depot-1", Role.DEPOT, firstsFolder);
                var second = start("depot-2", Role.DEPOT, secondsFolder, first.listenAddress());
                var honest = start("honest", Role.TRAIN, issue("honest", DAY), second.listenAddress());
                var stolen = start("stolen", Role.TRAIN, stolenFolder, second.listenAddress())) {
            stolen.put(CONFIRMED, "{}").expect(200);

            authority.revoke(List.of("stolen"));
            Files.copy(dir.resolve("authority/revoked.pem"), firstsFolder.resolve("revoked.pem"), REPLACE_EXISTING);

            awaitDownReason(stolen, "revoked");
            eventually(
                    "a train learns it",
                    () -> status(honest).get("revoked_certificates").asInt() == 1);
            assertFalse(second.get("/metrics").text().contains("\ntideline_refused_as_revoked_total 0"));
        }
        try (var alone = start("depot-2", Role.DEPOT, secondsFolder);
                var stolen = start("stolen", Role.TRAIN, stolenFolder, alone.listenAddress())) {
            awaitDownReason(stolen, "revoked");
        }
    }

    @Test
    void aRevocationCountsWhileARenewalIsHalfCopied() throws Exception {
        Path folder = issue("depot-1", DAY);
        try (var depot = start("depot-1", Role.DEPOT, folder);
                var stolen = start("stolen", Role.TRAIN, issue("stolen", DAY), depot.listenAddress())) {
            stolen.put(CONFIRMED, "{}").expect(200);
            Path renewed = authority.issue("depot-1", List.of(), DAY);
            Files.copy(renewed.resolve("cert.pem"), folder.resolve("cert.pem"), REPLACE_EXISTING);

            authority.revoke(List.of("stolen"));
            Files.copy(dir.resolve("authority/revoked.pem"), folder.resolve("revoked.pem"), REPLACE_EXISTING);

            awaitDownReason(stolen, "revoked");
            eventually(
                    "it warns",
                    () -> status(depot).get("security_warning").asText().contains("is not the key"));
        }
    }

    @Test
    void aRestoredDepotStillRefusesATrainThatOnlyAPeerHadToldItOf() throws Exception {
        Path depotsFolder = issue("depot-1", DAY);
        Path stolenFolder = issue("stolen", DAY);
        authority.revoke(List.of("stolen"));
        try (var depot = start("depot-1", Role.DEPOT, depotsFolder);
                var _ = start("honest", Role.TRAIN, issue("honest", DAY), depot.listenAddress())) {
            eventually(
                    "it learns", () -> status(depot).get("revoked_certificates").asInt() == 1);
            try (var backup = depot.uri("/v1/backup").toURL().openStream()) {
                Restore.run(new BackupReader(backup, _ -> {}), dir.resolve("restored"), "depot-1");
            }
        }
        FileTrees.delete(dir.resolve("depot-1"));
        Files.move(dir.resolve("restored"), dir.resolve("depot-1"));

        try (var depot = start("depot-1", Role.DEPOT, depotsFolder);
                var stolen = start("stolen", Role.TRAIN, stolenFolder, depot.listenAddress())) {
            awaitDownReason(stolen, "revoked");
        }
    }

    @Test
    void aTrainCarriesARevocationToADepotThatIsCutOffFromTheOthers() throws Exception {
        Path depotsFolder = issue("depot-1", DAY);
        issue("stolen", DAY);
        authority.revoke(List.of("stolen"));
        try (var depot = start("depot-1", Role.DEPOT, depotsFolder);
                var _ = start("honest", Role.TRAIN, issue("honest", DAY), depot.listenAddress())) {
            eventually(
                    "it learns", () -> status(depot).get("revoked_certificates").asInt() == 1);
        }
    }

    /** Which end speaks first is a race, so it is run several times. */
    @Test
    void aTrainCarriesANewerListToADepotThatHasAnOlderOne() throws Exception {
        issue("stolen-1", DAY);
        authority.revoke(List.of("stolen-1"));
        try (var depot = start("depot-1", Role.DEPOT, issue("depot-1", DAY))) {
            for (int i = 2; i <= 8; i++) {
                int revoked = i;
                issue("stolen-" + i, DAY);
                authority.revoke(List.of("stolen-" + i));
                try (var _ = start("train-" + i, Role.TRAIN, issue("train-" + i, DAY), depot.listenAddress())) {
                    eventually(
                            "it learns of revocation " + i,
                            () -> status(depot).get("revoked_certificates").asInt() == revoked);
                }
            }
        }
    }

    @Test
    void aLinkEndsWhenItsCertificateExpires() throws Exception {
        try (var depot = start("depot-1", Role.DEPOT, issue("depot-1", DAY));
                var train =
                        start("train-1", Role.TRAIN, issue("train-1", Duration.ofSeconds(3)), depot.listenAddress())) {
            awaitDownReason(train, "expired");
        }
    }

    @Test
    void aLinkEndsWhenItsAuthorityIsReplacedByOneOfTheSameName() throws Exception {
        Path depotsFolder = issue("depot-1", DAY);
        try (var depot = start("depot-1", Role.DEPOT, depotsFolder);
                var thief = start("thief", Role.TRAIN, issue("thief", DAY), depot.listenAddress())) {
            thief.put(CONFIRMED, "{}").expect(200);

            Path renewed =
                    CertificateAuthority.create(dir.resolve("new"), "fleet").issue("depot-1", List.of(), DAY);
            for (Path file : Credentials.files(renewed)) {
                Files.copy(file, depotsFolder.resolve(file.getFileName()), REPLACE_EXISTING);
            }

            awaitDownReason(thief, "authority");
        }
    }

    @Test
    void aDepotWithANewDiskRefusesAThiefWhenTheAuthorityThatRevokedItIsPutBack() throws Exception {
        Path stolenFolder = issue("stolen", DAY);
        authority.revoke(List.of("stolen"));
        Path oldFolder = issue("depot-1", DAY);
        start("depot-1", Role.DEPOT, oldFolder).close();
        var next = CertificateAuthority.create(dir.resolve("new"), "fleet");
        Path secondsFolder = next.issue("depot-2", List.of(), DAY);
        try (var first = start("depot-1", Role.DEPOT, next.issue("depot-1", List.of(), DAY));
                var _ = start("depot-2", Role.DEPOT, secondsFolder, first.listenAddress())) {
            eventually("it is given the old list", () -> Files.exists(dir.resolve("depot-2/revoked.pem")));
        }

        String both = Files.readString(oldFolder.resolve("ca.pem")) + Files.readString(secondsFolder.resolve("ca.pem"));
        Files.writeString(secondsFolder.resolve("ca.pem"), both);
        Files.writeString(stolenFolder.resolve("ca.pem"), both);
        try (var second = start("depot-2", Role.DEPOT, secondsFolder);
                var stolen = start("stolen", Role.TRAIN, stolenFolder, second.listenAddress())) {
            awaitDownReason(stolen, "revoked");
        }
    }

    @Test
    void aTrainFromAnotherAuthorityIsToldSo() throws Exception {
        Path depotsFolder = issue("depot-1", DAY);
        authority = CertificateAuthority.create(dir.resolve("other"), "other");
        Path trustsOwn = issue("train-1", DAY);
        Path trustsBoth = issue("train-2", DAY);
        Files.writeString(
                trustsBoth.resolve("ca.pem"),
                Files.readString(trustsBoth.resolve("ca.pem")) + Files.readString(depotsFolder.resolve("ca.pem")));
        try (var depot = start("depot-1", Role.DEPOT, depotsFolder);
                var refusing = start("train-1", Role.TRAIN, trustsOwn, depot.listenAddress());
                var refused = start("train-2", Role.TRAIN, trustsBoth, depot.listenAddress());
                var plain = TestServer.train(dir, "train-3", depot.listenAddress())) {
            awaitDownReason(refusing, "CN=depot-1 is not from an authority in ca.pem");
            awaitDownReason(refused, "is the authority in its ca.pem?");
            awaitDownReason(plain, "--tls");
        }
    }

    @Test
    void aListThatCannotBeUsedShowsInTheStatusUntilItIsRepaired() throws Exception {
        Path list = issue("depot-1", DAY).resolve("revoked.pem");
        String good = Files.readString(list);
        try (var depot = start("depot-1", Role.DEPOT, list.getParent())) {
            Files.delete(list);
            eventually(
                    "it warns",
                    () -> status(depot).get("security_warning").asText().contains("there is no " + list));
            assertTrue(depot.get("/metrics").text().contains("\ntideline_security_files_unusable 1"));

            Files.writeString(list, good);
            eventually("it stops", () -> status(depot).get("security_warning").isNull());
            assertEquals(0, status(depot).get("revoked_certificates").asInt());
        }
    }

    private Path issue(String name, Duration validity) throws Exception {
        return Files.move(authority.issue(name, List.of(), validity), dir.resolve(name + "-tls"));
    }

    private TestServer start(String name, Role role, Path tls, String... peers) throws Exception {
        return new TestServer(TestServer.config(dir, name, role, new Security(tls, false, null, false), peers));
    }

    private static void awaitDownReason(TestServer train, String words) throws Exception {
        eventually(
                "it is told: " + words,
                () -> status(train).at("/links/0/down_reason").asText().contains(words));
    }

    private static JsonNode status(TestServer replica) throws Exception {
        return replica.get("/v1/status").json();
    }
}
