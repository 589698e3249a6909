package tideline.server.certs;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tideline.server.certs.CertificateTerms.Request;
import tideline.sync.model.Role;

class CertificateTermsTest {
    private static final Request AS_BEFORE = new Request(null, null, null);
    private static final CertificateTerms YORK =
            new CertificateTerms(Role.DEPOT, List.of("york.example", "10.1.2.3"), Duration.ofDays(90));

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
        assertEquals(new CertificateTerms(role, List.of(), Duration.ofDays(730)), issue(name, AS_BEFORE));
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
                new CertificateTerms(Role.DEPOT, List.of("leeds.example"), YORK.validity()),
                issue("york", new Request(null, List.of("leeds.example"), null)));
        assertEquals(
                new CertificateTerms(Role.TRAIN, List.of("leeds.example"), YORK.validity()),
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

    private void issueYork() throws Exception {
        assertEquals(YORK, issue("york", new Request(YORK.role(), YORK.hosts(), YORK.validity())));
    }

    private CertificateTerms issue(String name, Request request) throws Exception {
        Path folder = authority.issue(name, request).folder();
        return CertificateTerms.of(
                Pem.readCertificates(folder.resolve(Pem.CERTIFICATE)).getFirst());
    }
}
