package tideline.server.certs;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SignatureException;
import java.security.cert.CertificateException;
import java.security.cert.X509CRL;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.function.Predicate;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import tideline.sync.host.Signatures;

/** What a replica's certificate folder held at one moment: who it is, whom it trusts, and who is revoked. */
public final class Credentials {
    private static final String TLS_1_3 = "TLSv1.3";

    private final X509Certificate certificate;
    private final List<X509Certificate> authorities;
    private final List<X509CRL> revocations;
    private final PeerTrust peerTrust;
    private final Signatures signatures;
    private final SslContext accepting;
    private final SslContext dialling;
    private final SslContext https;

    /** The files whose change calls for a new reading. */
    public static List<Path> files(Path dir) {
        return List.of(
                dir.resolve(Pem.AUTHORITY),
                dir.resolve(Pem.CERTIFICATE),
                dir.resolve(Pem.KEY),
                dir.resolve(Pem.REVOKED));
    }

    /** Goes by the folder's own revocation lists alone. */
    public Credentials(Path dir, String name) throws IOException, GeneralSecurityException {
        this(dir, name, _ -> false);
    }

    /** Reads the folder, and refuses files that do not belong together, as in the middle of a rotation. */
    public Credentials(Path dir, String name, Predicate<X509Certificate> isRevokedElsewhere)
            throws IOException, GeneralSecurityException {
        authorities = Pem.readCertificates(dir.resolve(Pem.AUTHORITY));
        certificate = Pem.readCertificates(dir.resolve(Pem.CERTIFICATE)).getFirst();
        revocations = Pem.readRevocations(dir.resolve(Pem.REVOKED));
        PrivateKey key =
                Pem.readKey(dir.resolve(Pem.KEY), certificate.getPublicKey().getAlgorithm());
        if (!nameIn(certificate).equals(name)) {
            throw new CertificateException("the certificate names " + nameIn(certificate) + ", not " + name);
        }
        if (!isKeyOf(key, certificate)) {
            throw new CertificateException(Pem.KEY + " is not the key of " + Pem.CERTIFICATE);
        }
        if (!isSigned(certificate::verify, authorities)) {
            throw new CertificateException(Pem.CERTIFICATE + " is not signed by an authority in " + Pem.AUTHORITY);
        }
        if (!revocations.stream().allMatch(list -> isSigned(list, authorities))) {
            throw new CertificateException(Pem.REVOKED + " is not signed by an authority in " + Pem.AUTHORITY);
        }
        peerTrust =
                new PeerTrust(authorities, isRevokedElsewhere.or(RevocationLists.EMPTY.plus(revocations)::contains));
        signatures = new CertificateSignatures(certificate, key, authorities);
        accepting = build(SslContextBuilder.forServer(key, certificate)
                .trustManager(peerTrust)
                .clientAuth(ClientAuth.REQUIRE)
                .protocols(TLS_1_3));
        // A peer's address may be a proxy or a NAT, so its certificate is held against its name instead.
        dialling = build(SslContextBuilder.forClient()
                .keyManager(key, certificate)
                .trustManager(peerTrust)
                .endpointIdentificationAlgorithm(null)
                .protocols(TLS_1_3));
        https = forHttps(SslContextBuilder.forServer(key, certificate));
    }

    public SslContext accepting() {
        return accepting;
    }

    public SslContext dialling() {
        return dialling;
    }

    public SslContext https() {
        return https;
    }

    public Instant expiry() {
        return certificate.getNotAfter().toInstant();
    }

    public PeerTrust peerTrust() {
        return peerTrust;
    }

    public Signatures signatures() {
        return signatures;
    }

    List<X509Certificate> authorities() {
        return authorities;
    }

    List<X509CRL> revocations() {
        return revocations;
    }

    public static Signatures.Signer holderOf(X509Certificate certificate) throws CertificateException {
        return new Signatures.Signer(nameIn(certificate), CertificateTerms.roleIn(certificate));
    }

    /** The replica that a certificate stands for: its subject's common name. */
    public static String nameIn(X509Certificate certificate) throws CertificateException {
        String subject = certificate.getSubjectX500Principal().getName();
        try {
            return new LdapName(subject)
                    .getRdns().stream()
                            .filter(part -> part.getType().equals("CN"))
                            .map(part -> part.getValue().toString())
                            .findFirst()
                            .orElseThrow(() -> new CertificateException(subject + " has no common name"));
        } catch (InvalidNameException e) {
            throw new CertificateException(subject + " is not a legal subject", e);
        }
    }

    static SslContext forHttps(SslContextBuilder server) throws IOException {
        return build(server.protocols(TLS_1_3, "TLSv1.2"));
    }

    private static SslContext build(SslContextBuilder builder) throws IOException {
        // BoringSSL where there is a build of it. The JDK's is slow until it has been compiled, which a storm cannot
        // wait for.
        SslProvider provider = OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK;
        return builder.sslProvider(provider).sessionCacheSize(256).build();
    }

    static boolean isKeyOf(PrivateKey key, X509Certificate certificate) throws GeneralSecurityException {
        var signature = CertificateSignatures.algorithmFor(key);
        signature.initSign(key);
        byte[] proof = signature.sign();
        try {
            signature.initVerify(certificate.getPublicKey());
            return signature.verify(proof);
        } catch (InvalidKeyException | SignatureException _) {
            // The two are of different kinds or sizes.
            return false;
        }
    }

    static boolean isSigned(X509CRL list, List<X509Certificate> authorities) {
        return isSigned(list::verify, authorities);
    }

    private interface Signed {
        void verify(PublicKey key) throws GeneralSecurityException;
    }

    private static boolean isSigned(Signed signed, List<X509Certificate> authorities) {
        for (X509Certificate authority : authorities) {
            try {
                signed.verify(authority.getPublicKey());
                return true;
            } catch (GeneralSecurityException _) {
                // Perhaps by the next.
            }
        }
        return false;
    }
}
