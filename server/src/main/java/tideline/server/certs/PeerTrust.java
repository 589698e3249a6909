package tideline.server.certs;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertPathValidatorException;
import java.security.cert.CertPathValidatorException.BasicReason;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.Predicate;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/**
 * Judges a peer's certificate: it must come from one of the authorities, be in date, and not be revoked. Doing all
 * three inside the handshake makes TLS tell the peer which it failed, in an alert, and nothing else.
 */
public final class PeerTrust implements X509TrustManager {
    /** How the message ends when that is why a certificate is refused. */
    public static final String IS_REVOKED = "is revoked";

    private final X509TrustManager standard;
    private final Predicate<X509Certificate> isRevoked;

    private final List<X509Certificate> authorities;

    /** Thousands of links are reviewed every second. A change of the authorities makes a new trust, which knows none. */
    private final Set<X509Certificate> knownToBeSigned =
            Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

    private interface ChainCheck {
        void run() throws CertificateException;
    }

    PeerTrust(List<X509Certificate> authorities, Predicate<X509Certificate> isRevoked)
            throws IOException, GeneralSecurityException {
        KeyStore anchors = KeyStore.getInstance(KeyStore.getDefaultType());
        anchors.load(null, null);
        for (X509Certificate authority : authorities) {
            anchors.setCertificateEntry("authority-" + anchors.size(), authority);
        }
        TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
        factory.init(anchors);
        this.standard = (X509TrustManager) factory.getTrustManagers()[0];
        this.isRevoked = isRevoked;
        this.authorities = authorities;
    }

    /** What can change once a certificate has been let in: it may be revoked, run out, or lose its authority. */
    public void requireStillGood(X509Certificate certificate) throws CertificateException {
        requireInForce(certificate);
        if (!knownToBeSigned.contains(certificate)) {
            if (authorities.stream().noneMatch(authority -> hasSigned(authority, certificate))) {
                throw new CertificateException(fromNoAuthority(certificate));
            }
            knownToBeSigned.add(certificate);
        }
    }

    /** By its key, since a new authority may have the old one's name. */
    static boolean hasSigned(X509Certificate authority, X509Certificate certificate) {
        try {
            certificate.verify(authority.getPublicKey());
            return true;
        } catch (GeneralSecurityException _) {
            return false;
        }
    }

    private static String fromNoAuthority(X509Certificate certificate) {
        return describe(certificate) + " is not from an authority in " + Pem.AUTHORITY;
    }

    private void requireInForce(X509Certificate certificate) throws CertificateException {
        Instant now = Instant.now();
        Instant end = certificate.getNotAfter().toInstant();
        if (isRevoked.test(certificate)) {
            throw refusal(certificate, IS_REVOKED, BasicReason.REVOKED);
        } else if (now.isAfter(end)) {
            throw refusal(certificate, "expired at " + end + clockReading(now), BasicReason.EXPIRED);
        }
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        check(chain[0], () -> standard.checkClientTrusted(chain, authType));
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        check(chain[0], () -> standard.checkServerTrusted(chain, authType));
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return standard.getAcceptedIssuers();
    }

    private void check(X509Certificate certificate, ChainCheck chainCheck) throws CertificateException {
        Instant now = Instant.now();
        Instant start = certificate.getNotBefore().toInstant();
        if (now.isBefore(start)) {
            throw refusal(certificate, "is not valid until " + start + clockReading(now), BasicReason.NOT_YET_VALID);
        }
        requireInForce(certificate);
        try {
            chainCheck.run();
        } catch (CertificateException e) {
            throw new CertificateException(fromNoAuthority(certificate), e);
        }
        knownToBeSigned.add(certificate);
    }

    /** Both TLS libraries choose their alert by the reason in the cause. */
    private static CertificateException refusal(X509Certificate certificate, String fault, BasicReason reason) {
        return new CertificateException(
                describe(certificate) + " " + fault, new CertPathValidatorException(fault, null, null, -1, reason));
    }

    private static String describe(X509Certificate certificate) {
        return "the certificate of "
                + certificate.getSubjectX500Principal().getName().replaceAll("\\p{Cntrl}", " ");
    }

    /** It may well be the clock that is wrong. */
    private static String clockReading(Instant now) {
        return ", and the time here is " + now.truncatedTo(ChronoUnit.SECONDS);
    }
}
