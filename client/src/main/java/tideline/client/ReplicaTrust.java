package tideline.client;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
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
        if (endpoint.url().getScheme().equals("http")) {
            // Loading the JDK's trusted certificates takes a fifth of a short command's time.
            return (socket, host, port, attachment, context) -> {
                throw new IOException("this client was made for plain HTTP");
            };
        }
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
        if (endpoint.authority() == null && endpoint.replica() == null) {
            return SSLContexts.createDefault();
        }
        try {
            Path authority = endpoint.authority();
            KeyStore anchors = authority == null ? null : anchorsIn(authority);
            return SSLContexts.custom()
                    .loadTrustMaterial(anchors, (chain, authType) -> {
                        requireName(chain[0], endpoint.replica());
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
        try (InputStream pem = new ByteArrayInputStream(PemFile.ascii(authority))) {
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
}
