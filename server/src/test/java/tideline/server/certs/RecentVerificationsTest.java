package tideline.server.certs;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tideline.sync.host.Signatures.Signature;

class RecentVerificationsTest {
    private static final byte[] STATEMENT = {9};
    private static final Signature SIGNATURE = new Signature(new byte[] {1}, new byte[] {2, 3});

    private final RecentVerifications recent = new RecentVerifications();

    @BeforeEach
    void verifyOne() {
        assertTrue(recent.isGood(STATEMENT, SIGNATURE, () -> true));
    }

    @Test
    void aCopyIsNotVerifiedAgain() {
        var copy =
                new Signature(SIGNATURE.certificate().clone(), SIGNATURE.value().clone());

        assertTrue(recent.isGood(STATEMENT.clone(), copy, () -> fail("verified twice")));
    }

    @Test
    void aVerdictSaysNothingOfAnotherStatementValueOrCertificate() {
        assertFalse(recent.isGood(new byte[] {8}, SIGNATURE, () -> false));
        assertFalse(recent.isGood(STATEMENT, new Signature(new byte[] {1}, new byte[] {2, 4}), () -> false));
        assertFalse(recent.isGood(STATEMENT, new Signature(new byte[] {7}, new byte[] {2, 3}), () -> false));
        assertFalse(recent.isGood(STATEMENT, new Signature(new byte[] {1, 2}, new byte[] {3}), () -> false));
    }
}
