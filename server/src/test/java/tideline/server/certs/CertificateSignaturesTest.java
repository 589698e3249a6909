package tideline.server.certs;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.sync.host.Signatures;
import tideline.sync.host.Signatures.Signature;
import tideline.sync.host.Signatures.Signer;
import tideline.sync.model.Role;

class CertificateSignaturesTest {
    private static final byte[] STATEMENT = {1, 2, 3};
    private static final Duration DAY = Duration.ofDays(1);

    @TempDir
    Path dir;

    private CertificateAuthority authority;

    @BeforeEach
    void makeAuthority() throws Exception {
        authority = CertificateAuthority.create(dir.resolve("fleet"), "fleet");
    }

    @Test
    void aSignatureNamesItsSignerThoughThatCertificateHasExpiredAndBeenRevoked() throws Exception {
        Signature signature = signaturesOf(authority, "depot-1", DAY.negated()).sign(STATEMENT);
        authority.revoke(List.of("depot-1"));

        assertEquals(
                new Signer("depot-1", Role.DEPOT),
                signaturesOf(authority, "train-1", DAY).verify(STATEMENT, signature));
    }

    @Test
    void nothingVerifiesButTheSignedBytesUnderTheSignersCertificateFromThisFleet() throws Exception {
        Signatures depot = signaturesOf(authority, "depot-1", DAY);
        Signature trains = signaturesOf(authority, "train-1", DAY).sign(STATEMENT);
        var forgers = CertificateAuthority.create(dir.resolve("forgers"), "fleet");

        assertNull(depot.verify(new byte[] {1, 2, 4}, trains));
        assertNull(depot.verify(STATEMENT, new Signature(depot.sign(STATEMENT).certificate(), trains.value())));
        assertNull(depot.verify(STATEMENT, signaturesOf(forgers, "depot-1", DAY).sign(STATEMENT)));
        assertNull(depot.verify(STATEMENT, new Signature(new byte[0], trains.value())));
        assertNull(depot.verify(STATEMENT, new Signature(trains.certificate(), STATEMENT)));
    }

    private static Signatures signaturesOf(CertificateAuthority issuer, String name, Duration validity)
            throws Exception {
        return new Credentials(issuer.issue(name, List.of(), validity), name).signatures();
    }
}
