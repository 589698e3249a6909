package tideline.server.certs;

import static java.util.stream.Collectors.joining;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509CRL;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tideline.sync.host.Revocations;

/**
 * Every revocation that a replica has learnt, from its certificate folder or from its peers. They are saved in the data
 * folder, since a service may not write to the other, and so outlast both a restart and an older list being copied in.
 */
public final class RevocationStore implements Revocations {
    private static final Logger LOG = LoggerFactory.getLogger(RevocationStore.class);

    private final Path file;
    private volatile RevocationLists known = RevocationLists.EMPTY;
    private List<X509Certificate> authorities = List.of();
    private long savedDigest;

    /** Nothing that it reads counts until {@link #adopt} has checked the signatures. Writes nothing. */
    public RevocationStore(Path dataFolder) {
        file = dataFolder.resolve(Pem.REVOKED);
        try {
            known = Files.exists(file) ? known.plus(Pem.readRevocations(file)) : known;
            savedDigest = known.digest();
        } catch (IOException | GeneralSecurityException e) {
            LOG.warn("cannot read {}, so revocations will be learnt again from peers: {}", file, e.toString());
        }
    }

    public boolean isRevoked(X509Certificate certificate) {
        return known.contains(certificate);
    }

    public int certificateCount() {
        return known.certificateCount();
    }

    /** Takes in a certificate folder's lists, and forgets those of any authority that the folder no longer trusts. */
    public synchronized void adopt(Credentials credentials) {
        authorities = credentials.authorities();
        List<X509CRL> stillTrusted =
                known.lists().stream().filter(this::isSigned).toList();
        replace(RevocationLists.EMPTY.plus(stillTrusted).plus(credentials.revocations()), "the certificate folder");
    }

    /** Does nothing if they are saved already. If the disk is full they hold all the same, and a later call saves them. */
    public synchronized void save() {
        if (known.digest() == savedDigest) {
            return;
        }
        try {
            if (known.lists().isEmpty()) {
                Files.deleteIfExists(file);
            } else {
                Pem.writeDurably(
                        file,
                        known.encoded().stream()
                                .map(list -> Pem.encode("X509 CRL", list))
                                .collect(joining()));
            }
            savedDigest = known.digest();
        } catch (IOException e) {
            LOG.debug("cannot save {} yet", file, e);
        }
    }

    @Override
    public long digest() {
        return known.digest();
    }

    @Override
    public List<byte[]> lists() {
        return known.encoded();
    }

    @Override
    public synchronized boolean merge(String peer, List<byte[]> lists) {
        List<X509CRL> signed =
                lists.stream().flatMap(bytes -> decodeIfSigned(bytes).stream()).toList();
        if (signed.size() < lists.size()) {
            LOG.warn("ignored a revocation list from {} that no authority in {} has signed", peer, Pem.AUTHORITY);
        }
        boolean grew = replace(known.plus(signed), peer);
        save();
        return grew;
    }

    private boolean replace(RevocationLists latest, String source) {
        boolean changed = latest.digest() != known.digest();
        known = latest;
        if (changed) {
            LOG.info("revoked certificates: {}, as learnt from {}", latest.certificateCount(), source);
        }
        return changed;
    }

    private Optional<X509CRL> decodeIfSigned(byte[] bytes) {
        try {
            var list = (X509CRL) CertificateFactory.getInstance("X.509").generateCRL(new ByteArrayInputStream(bytes));
            return Optional.of(list).filter(this::isSigned);
        } catch (GeneralSecurityException | RuntimeException _) {
            // Whatever a peer's bytes make the parser throw, it must not stop the replica.
            return Optional.empty();
        }
    }

    private boolean isSigned(X509CRL list) {
        return Credentials.isSigned(list, authorities);
    }
}
