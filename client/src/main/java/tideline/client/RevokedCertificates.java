package tideline.client;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CRL;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The revocation lists that a client heeds. They can only refuse, so they need no signature. Thread-safe. */
final class RevokedCertificates {
    private record Parsed(byte[] pem, List<CRL> lists) {}

    private final List<Path> files;
    private final Map<Path, Parsed> lastParsed = new ConcurrentHashMap<>();

    RevokedCertificates(Endpoint endpoint) {
        files = new ArrayList<>(endpoint.revocations());
        Path authority = endpoint.authority();
        if (authority != null) {
            files.add(authority.resolveSibling("revoked.pem"));
        }
    }

    /** Reads the files each time, since a client may outlive a list. */
    void requireAbsent(X509Certificate certificate) throws CertificateException {
        for (Path file : files) {
            if (Files.isReadable(file) && listsIn(file).stream().anyMatch(list -> list.isRevoked(certificate))) {
                throw new CertificateException("its certificate is revoked, as " + file + " says");
            }
        }
    }

    private List<CRL> listsIn(Path file) throws CertificateException {
        try {
            byte[] pem = PemFile.ascii(file);
            Parsed parsed = lastParsed.get(file);
            if (parsed == null || !Arrays.equals(parsed.pem(), pem)) {
                parsed = new Parsed(
                        pem,
                        List.copyOf(
                                CertificateFactory.getInstance("X.509").generateCRLs(new ByteArrayInputStream(pem))));
                lastParsed.put(file, parsed);
            }
            return parsed.lists();
        } catch (IOException | GeneralSecurityException e) {
            throw new CertificateException("cannot tell from " + file + " whether its certificate is revoked", e);
        }
    }
}
