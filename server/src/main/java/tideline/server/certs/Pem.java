package tideline.server.certs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509CRL;
import java.security.cert.X509Certificate;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import tideline.base.text.UserText;

/** The PEM files of a certificate folder, and how each is read and written. */
final class Pem {
    static final String AUTHORITY = "ca.pem";
    static final String AUTHORITY_KEY = "ca.key";
    static final String CERTIFICATE = "cert.pem";
    static final String KEY = "key.pem";
    static final String REVOKED = "revoked.pem";

    private Pem() {}

    /** Never empty. */
    static List<X509Certificate> readCertificates(Path file) throws IOException, GeneralSecurityException {
        try (InputStream in = UserText.asciiBytes(file)) {
            var certificates = CertificateFactory.getInstance("X.509").generateCertificates(in);
            if (certificates.isEmpty()) {
                throw new CertificateException(file + " holds no certificate");
            }
            return certificates.stream().map(X509Certificate.class::cast).toList();
        }
    }

    /** Never empty: a fleet with nothing revoked has a signed list that says so. */
    static List<X509CRL> readRevocations(Path file) throws IOException, GeneralSecurityException {
        try (InputStream in = UserText.asciiBytes(file)) {
            var lists = CertificateFactory.getInstance("X.509").generateCRLs(in);
            if (lists.isEmpty()) {
                throw new CertificateException(file + " holds no revocation list");
            }
            return lists.stream().map(X509CRL.class::cast).toList();
        }
    }

    static PrivateKey readKey(Path file, String algorithm) throws IOException, GeneralSecurityException {
        String base64 = UserText.read(file, ISO_8859_1).replaceAll("-----[A-Z ]+-----", "");
        try {
            var spec = new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(base64));
            return KeyFactory.getInstance(algorithm).generatePrivate(spec);
        } catch (IllegalArgumentException | InvalidKeySpecException e) {
            throw new InvalidKeySpecException(file + " is not a PKCS #8 " + algorithm + " key", e);
        }
    }

    static String encode(String label, byte[] der) {
        String base64 = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der);
        return "-----BEGIN " + label + "-----\n" + base64 + "\n-----END " + label + "-----\n";
    }

    /**
     * Replaces the file in one step, since a replica may be reading it, and for good. Only keys are secret. The rest
     * can be read by all, so that a copy made by root still serves a replica that runs as another user.
     */
    static void write(Path file, String text) throws IOException {
        Path folder = Objects.requireNonNull(file.toAbsolutePath().getParent());
        Path draft = Files.createTempFile(folder, ".draft", "");
        try {
            Files.writeString(draft, text, US_ASCII);
            if (!file.endsWith(KEY) && !file.endsWith(AUTHORITY_KEY)) {
                Files.setPosixFilePermissions(draft, PosixFilePermissions.fromString("rw-r--r--"));
            }
            sync(draft);
            Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
            sync(folder);
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    static void sync(Path fileOrFolder) throws IOException {
        try (FileChannel channel = FileChannel.open(fileOrFolder)) {
            channel.force(true);
        }
    }
}
