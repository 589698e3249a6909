package tideline.server.certs;

import java.io.ByteArrayInputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.Key;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.Checksums;
import tideline.sync.host.Signatures;

/** {@link Signatures} by one key, under one set of authorities. */
final class CertificateSignatures implements Signatures {
    /** The same key signs in TLS handshakes, whose signed bytes never begin like this. */
    private static final byte[] PURPOSE = "Tideline statement\0".getBytes(StandardCharsets.US_ASCII);

    private static final int MOST_REMEMBERED = 1_024;

    private record Member(Signer signer, PublicKey key, String label) {}

    private final Signer self;
    private final byte[] certificate;
    private final PrivateKey key;
    private final List<X509Certificate> authorities;
    private final RecentVerifications recent = new RecentVerifications();

    /** By the hashes of their certificates, each of which would otherwise double the cost of verifying. */
    private final Map<ByteBuffer, Optional<Member>> members = new ConcurrentHashMap<>();

    CertificateSignatures(X509Certificate certificate, PrivateKey key, List<X509Certificate> authorities)
            throws CertificateException {
        self = Credentials.holderOf(certificate);
        this.certificate = certificate.getEncoded();
        this.key = key;
        this.authorities = authorities;
    }

    @Override
    public Signer self() {
        return self;
    }

    @Override
    public Signature sign(byte[] statement) {
        try {
            var signing = algorithmFor(key);
            signing.initSign(key);
            signing.update(PURPOSE);
            signing.update(statement);
            return new Signature(certificate, signing.sign());
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("a key that could sign when it was read no longer can", e);
        }
    }

    @Override
    public String labelOf(byte[] certificate) {
        return memberOf(certificate).orElseThrow().label();
    }

    @Override
    public boolean isFromAuthority(byte[] certificate) {
        return memberOf(certificate).isPresent();
    }

    @Override
    public @Nullable Signer verify(byte[] statement, Signature signature) {
        if (!(memberOf(signature.certificate()).orElse(null) instanceof Member member)) {
            return null;
        }
        return recent.isGood(statement, signature, () -> matches(statement, signature, member.key()))
                ? member.signer()
                : null;
    }

    private static boolean matches(byte[] statement, Signature signature, PublicKey key) {
        try {
            var verifying = algorithmFor(key);
            verifying.initVerify(key);
            verifying.update(PURPOSE);
            verifying.update(statement);
            return verifying.verify(signature.value());
        } catch (GeneralSecurityException _) {
            return false;
        }
    }

    static java.security.Signature algorithmFor(Key key) throws GeneralSecurityException {
        return java.security.Signature.getInstance(
                key.getAlgorithm().equals("EC") ? "SHA256withECDSA" : "SHA256withRSA");
    }

    private Optional<Member> memberOf(byte[] encoded) {
        if (members.size() >= MOST_REMEMBERED) {
            members.clear();
        }
        return members.computeIfAbsent(ByteBuffer.wrap(Checksums.sha256().digest(encoded)), _ -> check(encoded));
    }

    private Optional<Member> check(byte[] encoded) {
        try {
            var theirs = (X509Certificate)
                    CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(encoded));
            return authorities.stream().anyMatch(authority -> PeerTrust.hasSigned(authority, theirs))
                    ? Optional.of(new Member(
                            Credentials.holderOf(theirs), theirs.getPublicKey(), RevocationStore.labelOf(theirs)))
                    : Optional.empty();
        } catch (CertificateException _) {
            return Optional.empty();
        }
    }
}
