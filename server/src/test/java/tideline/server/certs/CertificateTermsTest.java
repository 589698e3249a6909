package tideline.server.certs;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tideline.record.range.RangeSet;
import tideline.server.Config;
import tideline.server.TestServer;
import tideline.server.certs.CertificateTerms.Request;
import tideline.sync.model.Role;

class CertificateTermsTest {
    private static final Request AS_BEFORE = new Request(null, null, null);
    private static final RangeSet DEFECTS = RangeSet.parse(List.of("defects"));
    private static final CertificateTerms YORK =
            new CertificateTerms(Role.DEPOT, List.of("york.example", "10.1.2.3"), Duration.ofDays(90), RangeSet.ALL);

    @TempDir
    Path dir;

    private CertificateAuthority authority;

    @BeforeEach
    void makeAuthority() throws Exception {
        authority = CertificateAuthority.create(dir, "fleet");
    }

    @ParameterizedTest
    @CsvSource({"depot-1, DEPOT", "train-17, TRAIN", "york, TRAIN"})
    void aNewNameGetsItsRoleFromHowItBegins(String name, Role role) throws Exception {
        assertEquals(new CertificateTerms(role, List.of(), Duration.ofDays(730), RangeSet.ALL), issue(name, AS_BEFORE));
    }

    @Test
    void aReissueKeepsTheRoleHostsAndValidityThoughTheFolderWasMovedAway() throws Exception {
        issueYork();
        Files.move(dir.resolve("york"), dir.resolve("on its machine"));

        assertEquals(YORK, issue("york", AS_BEFORE));
    }

    @Test
    void aReissueChangesOnlyWhatIsAskedFor() throws Exception {
        issueYork();

        assertEquals(
                new CertificateTerms(Role.DEPOT, List.of("leeds.example"), YORK.validity(), RangeSet.ALL),
                issue("york", new Request(null, List.of("leeds.example"), null)));
        assertEquals(
                new CertificateTerms(Role.TRAIN, List.of("leeds.example"), YORK.validity(), RangeSet.ALL),
                issue("york", new Request(Role.TRAIN, null, null)));
    }

    @Test
    void anAuthorityThatKeptNoCopiesGoesByTheReplicasFolder() throws Exception {
        issueYork();
        Files.delete(dir.resolve(".issued/york.pem"));

        assertEquals(YORK, issue("york", AS_BEFORE));
    }

    @Test
    void rotatingAKeyGivesNoRoleToACertificateThatHadNone() throws Exception {
        Files.writeString(dir.resolve("issued.txt"), "1f york\n2f depot-1\n");

        assertNull(issue("york", AS_BEFORE).role());
        assertNull(issue("york", AS_BEFORE).role());
        assertNull(issue("depot-1", AS_BEFORE).role());
    }

    @Test
    void aGrantIsCriticalAndOutlivesTheRotationOfItsKey() throws Exception {
        RangeSet grant = RangeSet.parse(List.of("defects/D020..D039", "notes/\u00e9, x"));
        issue("contractor", granting(grant));

        assertEquals(grant, issue("contractor", AS_BEFORE).grant());
        assertTrue(certificatesOf("contractor").getFirst().hasUnsupportedCriticalExtension());
    }

    @Test
    void aPeerAcceptsACertificateWithAGrantButNotItsCompanionForHttps() throws Exception {
        issueYork();
        issue("contractor", granting(DEFECTS));
        PeerTrust trust = new Credentials(dir.resolve("york"), "york").peerTrust();
        X509Certificate[] forLinks = {certificatesOf("contractor").getFirst()};
        X509Certificate[] forHttps = {certificatesOf("contractor").getLast()};

        trust.checkClientTrusted(forLinks, "EC");
        assertEquals(DEFECTS, Credentials.holderOf(forLinks[0]).grant());
        assertThrows(CertificateException.class, () -> trust.checkClientTrusted(forHttps, "EC"));
        assertThrows(CertificateException.class, () -> Credentials.holderOf(forHttps[0]));
    }

    @Test
    void aGrantIsNarrowedOnlyOnceTheWiderCertificateIsRevoked() throws Exception {
        issue("contractor", AS_BEFORE);

        assertThrows(IllegalArgumentException.class, () -> issue("contractor", granting(DEFECTS)));
        authority.revoke(List.of("contractor"));
        assertEquals(DEFECTS, issue("contractor", granting(DEFECTS)).grant());
        assertEquals(RangeSet.ALL, issue("contractor", granting(RangeSet.ALL)).grant());
    }

    @Test
    void anOrdinaryHttpsClientAcceptsTheHolderOfAGrant() throws Exception {
        issue("contractor", granting(DEFECTS));
        var security = new Config.Security(dir.resolve("contractor"), true, null, false);
        var trusting = (JdkSslContext) SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(dir.resolve(Pem.AUTHORITY).toFile())
                .build();

        try (var train = new TestServer(TestServer.config(dir.resolve("data"), "contractor", Role.TRAIN, security));
                var client =
                        HttpClient.newBuilder().sslContext(trusting.context()).build()) {
            var request = HttpRequest.newBuilder(URI.create("https://" + train.httpAddress() + "/v1/status"));
            assertTrue(
                    client.send(request.build(), BodyHandlers.ofString()).body().contains("\"granted\":[\"defects\"]"));
        }
    }

    @Test
    void aDepotIsGivenNoGrant() {
        assertThrows(IllegalArgumentException.class, () -> issue("depot-1", granting(DEFECTS)));
        assertFalse(Files.exists(dir.resolve("depot-1")));
    }

    private static Request granting(RangeSet grant) {
        return new Request(null, null, null, grant);
    }

    private List<X509Certificate> certificatesOf(String name) throws Exception {
        return Pem.readCertificates(dir.resolve(name).resolve(Pem.CERTIFICATE));
    }

    private void issueYork() throws Exception {
        assertEquals(YORK, issue("york", new Request(YORK.role(), YORK.hosts(), YORK.validity())));
    }

    private CertificateTerms issue(String name, Request request) throws Exception {
        Path folder = authority.issue(name, request).folder();
        return CertificateTerms.of(
                Pem.readCertificates(folder.resolve(Pem.CERTIFICATE)).getFirst());
    }
}
