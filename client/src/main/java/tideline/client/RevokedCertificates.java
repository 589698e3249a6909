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
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;

/** The revocation lists that a client heeds. They can only refuse, so they need no signature. Thread-safe. */
final class RevokedCertificates {
    private record Parsed(byte[] pem, List<CRL> lists) {}

    private static final Duration PAUSE = Duration.ofMillis(50);
    private static final int MOST_PAUSES = 20;

    private final Runnable pause;
    private final List<Path> files;
    private final Map<Path, Parsed> lastParsed = new ConcurrentHashMap<>();

    RevokedCertificates(Endpoint endpoint) {
        this(endpoint, () -> LockSupport.parkNanos(PAUSE.toNanos()));
    }

    /** @param pause gives whoever is writing a file the time to go on */
    RevokedCertificates(Endpoint endpoint, Runnable pause) {
        this.pause = pause;
        files = new ArrayList<>(endpoint.revocations());
        Path authority = endpoint.authority();
        if (authority != null) {
            files.add(authority.resolveSibling("revoked.pem"));
        }
    }

    /** Reads the files each time, since a client may outlive a list. */
    void requireAbsent(X509Certificate certificate) throws CertificateException {
        for (Path file : files) {
            if (listsIn(file).stream().anyMatch(list -> list.isRevoked(certificate))) {
                throw new CertificateException("its certificate is revoked, as " + file + " says");
            }
        }
    }

    /** A file that is being overwritten is for a moment missing, empty or cut short. */
    private List<CRL> listsIn(Path file) throws CertificateException {
        Parsed last = lastParsed.get(file);
        // A revocation cannot be undone, so a file without lists leaves the last ones in force.
        List<CRL> known = last == null ? List.of() : last.lists();
        for (int pauses = 0; Files.isReadable(file); pauses++) {
            try {
                byte[] pem = PemFile.ascii(file);
                if (last != null && Arrays.equals(last.pem(), pem)) {
                    return known;
                }
                var lists = CertificateFactory.getInstance("X.509").generateCRLs(new ByteArrayInputStream(pem));
                if (!lists.isEmpty() || pauses == MOST_PAUSES) {
                    var parsed = new Parsed(pem, lists.isEmpty() ? known : List.copyOf(lists));
                    lastParsed.put(file, parsed);
                    return parsed.lists();
                }
            } catch (IOException | GeneralSecurityException e) {
                if (pauses == MOST_PAUSES) {
                    throw new CertificateException(
                            "cannot tell from " + file + " whether its certificate is revoked", e);
                }
            }
            pause.run();
        }
        return known;
    }
}
