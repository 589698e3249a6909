package tideline.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CRL;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.net.ssl.SSLContext;
import org.apache.hc.client5.http.ssl.DefaultClientTlsStrategy;
import org.apache.hc.client5.http.ssl.DefaultHostnameVerifier;
import org.apache.hc.client5.http.ssl.HostnameVerificationPolicy;
import org.apache.hc.client5.http.ssl.NoopHostnameVerifier;
import org.apache.hc.client5.http.ssl.TlsSocketStrategy;
import org.apache.hc.core5.ssl.SSLContexts;
import org.jspecify.annotations.Nullable;

/** Whom a client takes for its replica, and so gives its token to. A stolen train has a certificate of the fleet's too. */
final class ReplicaTrust {
    private ReplicaTrust() {}

    /** The library checks the host's name against the certificate. The JDK would refuse any name with an underscore. */
    static TlsSocketStrategy of(Endpoint endpoint) {
        X509Certificate pinned = endpoint.certificate();
        if (pinned != null) {
            return new DefaultClientTlsStrategy(
                    acceptingOnly(pinned), HostnameVerificationPolicy.CLIENT, NoopHostnameVerifier.INSTANCE);
        }
        return new DefaultClientTlsStrategy(
                contextFor(endpoint), HostnameVerificationPolicy.CLIENT, new DefaultHostnameVerifier());
    }

    private static SSLContext acceptingOnly(X509Certificate pinned) {
        try {
            return SSLContexts.custom()
                    .loadTrustMaterial((chain, authType) -> {
                        if (!chain[0].equals(pinned)) {
                            throw new CertificateException("its certificate is not the one that was expected");
                        }
                        return true;
                    })
                    .build();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("this JDK has no TLS", e);
        }
    }

    private static SSLContext contextFor(Endpoint endpoint) {
        if (endpoint.authority() == null
                && endpoint.replica() == null
                && endpoint.revocations().isEmpty()) {
            return SSLContexts.createDefault();
        }
        try {
            Path authority = endpoint.authority();
            KeyStore anchors = authority == null ? null : anchorsIn(authority);
            return SSLContexts.custom()
                    .loadTrustMaterial(anchors, (chain, authType) -> {
                        requireName(chain[0], endpoint.replica());
                        requireNotRevoked(chain[0], endpoint);
                        // The usual checks follow.
                        return false;
                    })
                    .build();
        } catch (IOException | GeneralSecurityException e) {
            throw new IllegalArgumentException(
                    "cannot read a CA certificate from " + endpoint.authority()
                            + ". Give a PEM file that this user can read",
                    e);
        }
    }

    private static KeyStore anchorsIn(Path authority) throws IOException, GeneralSecurityException {
        try (InputStream pem = open(authority)) {
            KeyStore anchors = KeyStore.getInstance(KeyStore.getDefaultType());
            anchors.load(null, null);
            for (Certificate certificate :
                    CertificateFactory.getInstance("X.509").generateCertificates(pem)) {
                anchors.setCertificateEntry("ca-" + anchors.size(), certificate);
            }
            return anchors;
        }
    }

    private static void requireName(X509Certificate certificate, @Nullable String name) throws CertificateException {
        String subject = certificate.getSubjectX500Principal().getName();
        try {
            if (name != null
                    && new LdapName(subject)
                            .getRdns().stream()
                                    .noneMatch(part -> part.getType().equals("CN") && name.equals(part.getValue()))) {
                throw new CertificateException("its certificate is that of " + subject + ", and not of " + name);
            }
        } catch (InvalidNameException e) {
            throw new CertificateException(subject + " is not a legal subject", e);
        }
    }

    /** The files are read for each connection, since a client may outlive a list. They can only refuse, so need no signature. */
    private static void requireNotRevoked(X509Certificate certificate, Endpoint endpoint) throws CertificateException {
        List<Path> files = new ArrayList<>(endpoint.revocations());
        Path authority = endpoint.authority();
        if (authority != null) {
            files.add(authority.resolveSibling("revoked.pem"));
        }
        for (Path file : files) {
            if (Files.isReadable(file) && listsIn(file).stream().anyMatch(list -> list.isRevoked(certificate))) {
                throw new CertificateException("its certificate is revoked, as " + file + " says");
            }
        }
    }

    /** The JDK wants ASCII, and Windows tools save UTF-16 or add a byte-order mark. A file with no mark is unchanged. */
    private static InputStream open(Path pem) throws IOException {
        byte[] bytes = Files.readAllBytes(pem);
        String raw = new String(bytes, ISO_8859_1);
        boolean isUtf16 = raw.startsWith("\377\376") || raw.startsWith("\376\377");
        String text = isUtf16 ? new String(bytes, UTF_16) : raw.replaceFirst("^\357\273\277", "");
        return new ByteArrayInputStream(text.getBytes(ISO_8859_1));
    }

    private static List<CRL> listsIn(Path file) throws CertificateException {
        try (InputStream pem = open(file)) {
            return List.copyOf(CertificateFactory.getInstance("X.509").generateCRLs(pem));
        } catch (IOException | GeneralSecurityException e) {
            throw new CertificateException("cannot tell from " + file + " whether its certificate is revoked", e);
        }
    }
}
