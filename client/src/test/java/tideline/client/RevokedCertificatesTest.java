package tideline.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A copy first removes or empties its target, and then fills it. The dates in these two specimens play no part. */
class RevokedCertificatesTest {
    private static final String CERTIFICATE = """
            -----BEGIN CERTIFICATE-----
            MIIB8DCCAZWgAwIBAgIQQmhGRe5EjdmONfHCNBiF4TAKBggqhkjOPQQDAjAjMREw
            DwYDVQQKDAhUaWRlbGluZTEOMAwGA1UEAwwFZmxlZXQwHhcNMjYxMjEwMTMxMDIw
            WhcNMjkwMTA4MTMxMDIwWjAMMQowCAYDVQQDDAF0MFkwEwYHKoZIzj0CAQYIKoZI
            zj0DAQcDQgAEDerxY1Heow7Lt40t3BvPZ2jZW+BIA9apwtVTSMu77o2u4fc5cZl0
            Ifd1OnicKH5OWo7wk+63aT3mq//2ohWPEaOBwTCBvjAdBgNVHQ4EFgQUandagCyn
            S9mJMO7qfLBxBmxR5nYwHwYDVR0jBBgwFoAUI87wSkO2FSLgjbbs9tiFeFk082Qw
            DAYDVR0TAQH/BAIwADAOBgNVHQ8BAf8EBAMCB4AwHQYDVR0lBBYwFAYIKwYBBQUH
            AwEGCCsGAQUFBwMCMD8GA1UdEQQ4MDaCAXSCCWxvY2FsaG9zdIcEfwAAAYcQAAAA
            AAAAAAAAAAAAAAAAAYYOdGlkZWxpbmU6dHJhaW4wCgYIKoZIzj0EAwIDSQAwRgIh
            AOGCN+O0ha8ubmWRmuLAEX9+jgUGuQLOnPp4IH1fQFa2AiEAsFUhfIQ0tvnJsgjX
            XSz+gMzUq+4X4AzrJUmRVMlIedA=
            -----END CERTIFICATE-----
            """;
    private static final String LIST = """
            -----BEGIN X509 CRL-----
            MIHNMHYCAQEwCgYIKoZIzj0EAwIwIzERMA8GA1UECgwIVGlkZWxpbmUxDjAMBgNV
            BAMMBWZsZWV0Fw0yNzAxMDkxMzEwMjFaMDEwLwIQQmhGRe5EjdmONfHCNBiF4RcN
            MjcwMTA5MTMxMDIxWjAMMAoGA1UdFQQDCgEBMAoGCCqGSM49BAMCA0cAMEQCIHOA
            PVr66gu5VjCjiUXtn2ZmrUUkD5xFYL2Clz4C8Hc3AiB22lb78vaCaS8xFipxbkB5
            +OAE2emELU9ocU2Bif5wXw==
            -----END X509 CRL-----
            """;

    @TempDir
    Path dir;

    @Test
    void aListThatIsBeingWrittenIsReadAgain() {
        for (int length : List.of(0, 5, LIST.length() / 2)) {
            write(LIST.substring(0, length));

            assertRefuses(heeding(() -> write(LIST)), "is revoked, as");
        }
    }

    @Test
    void aRevocationHoldsWhileItsFileIsEmptyOrGone() throws IOException {
        RevokedCertificates revoked = heeding(() -> {});
        write(LIST);
        assertRefuses(revoked, "is revoked, as");

        write("");
        assertRefuses(revoked, "is revoked, as");
        Files.delete(dir.resolve("revoked.pem"));
        assertRefuses(revoked, "is revoked, as");
    }

    @Test
    void aListThatStaysBrokenRefusesEveryReplica() {
        write(LIST.substring(0, LIST.length() / 2));

        assertRefuses(heeding(() -> {}), "cannot tell");
    }

    private RevokedCertificates heeding(Runnable pause) {
        return new RevokedCertificates(Endpoint.at("https://replica").trusting(dir.resolve("ca.pem")), pause);
    }

    private void write(String text) {
        try {
            Files.writeString(dir.resolve("revoked.pem"), text);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void assertRefuses(RevokedCertificates revoked, String words) {
        var pem = new ByteArrayInputStream(CERTIFICATE.getBytes(US_ASCII));
        String reason = assertThrows(
                        CertificateException.class,
                        () -> revoked.requireAbsent((X509Certificate)
                                CertificateFactory.getInstance("X.509").generateCertificate(pem)))
                .getMessage();
        assertTrue(reason.contains(words), reason);
    }
}
