package tideline.server.certs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyException;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.openssl.PEMEncryptedKeyPair;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.pkcs.PKCS8EncryptedPrivateKeyInfo;
import tideline.base.text.UserText;

/**
 * A certificate from outside the fleet, such as one that browsers already trust. Only clients are shown it. The files are
 * read as OpenSSL and ACME clients write them: the chain with its leaf first, and a key in PKCS #8, PKCS #1 or SEC 1.
 *
 * @param expiry of the leaf
 */
public record HttpsCertificate(SslContext context, Instant expiry) {
    /** Both may be one file. Files that do not belong together are refused, as in the middle of a renewal. */
    public static HttpsCertificate read(Path chainFile, Path keyFile) throws IOException, GeneralSecurityException {
        List<X509Certificate> chain = chainIn(chainFile);
        PrivateKey key = keyIn(keyFile);
        if (!Credentials.isKeyOf(key, chain.getFirst())) {
            throw new CertificateException(keyFile + " is not the key of the first certificate in " + chainFile);
        }
        return new HttpsCertificate(
                Credentials.forHttps(SslContextBuilder.forServer(key, chain)),
                chain.getFirst().getNotAfter().toInstant());
    }

    /** Never empty. */
    public static List<X509Certificate> chainIn(Path file) throws IOException, CertificateException {
        List<X509Certificate> chain = new ArrayList<>();
        for (Object part : partsOf(file)) {
            if (part instanceof X509CertificateHolder certificate) {
                chain.add(new JcaX509CertificateConverter().getCertificate(certificate));
            }
        }
        if (chain.isEmpty()) {
            throw new CertificateException(file + " holds no certificate in PEM form");
        }
        return chain;
    }

    private static PrivateKey keyIn(Path file) throws IOException, KeyException {
        for (Object part : partsOf(file)) {
            if (part instanceof PEMEncryptedKeyPair || part instanceof PKCS8EncryptedPrivateKeyInfo) {
                throw new KeyException(file + " needs a passphrase. Remove it with 'openssl pkey'");
            }
            if ((part instanceof PEMKeyPair pair ? pair.getPrivateKeyInfo() : part) instanceof PrivateKeyInfo info) {
                PrivateKey key = new JcaPEMKeyConverter().getPrivateKey(info);
                if (!List.of("RSA", "EC").contains(key.getAlgorithm())) {
                    throw new KeyException(
                            file + " holds an " + key.getAlgorithm() + " key, and browsers need RSA or ECDSA");
                }
                return key;
            }
        }
        throw new KeyException(file + " holds no private key in PEM form");
    }

    private static List<Object> partsOf(Path file) throws IOException {
        var pem = new PEMParser(new StringReader(UserText.read(file, ISO_8859_1)));
        try (pem) {
            List<Object> parts = new ArrayList<>();
            for (Object part = pem.readObject(); part != null; part = pem.readObject()) {
                parts.add(part);
            }
            return parts;
        } catch (IOException | IllegalArgumentException | IllegalStateException e) {
            throw new IOException(file + " is cut short or damaged: " + e.getMessage(), e);
        }
    }
}
