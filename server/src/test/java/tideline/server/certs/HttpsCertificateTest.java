package tideline.server.certs;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Instant;
import java.util.Date;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.jce.provider.BouncyCastleProvider;
import org.bouncycastle.openssl.PKCS8Generator;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.openssl.jcajce.JceOpenSSLPKCS8EncryptorBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HttpsCertificateTest {
    private static final Instant END = Instant.parse("2040-01-01T00:00:00Z");

    @TempDir
    Path dir;

    @ParameterizedTest
    @ValueSource(strings = {"RSA", "EC"})
    void aKeyIsReadInPkcs8OrInOpenSslsOwnFormAloneOrBesideItsChain(String algorithm) throws Exception {
        KeyPair pair = algorithm.equals("EC")
                ? p256()
                : KeyPairGenerator.getInstance(algorithm).generateKeyPair();
        String chain = certificateOf(pair) + certificateOf(p256());
        for (String key : new String[] {pem(new JcaPKCS8Generator(pair.getPrivate(), null)), pem(pair.getPrivate())}) {
            assertEquals(END, read(chain, key).expiry());
            String both = (key + chain).replace("\n", "\r\n");
            assertEquals(END, read(both, both).expiry());
        }
        assertEquals(2, HttpsCertificate.chainIn(dir.resolve("chain.pem")).size());
    }

    @Test
    void filesThatCannotServeAreRefusedWithTheCause() throws Exception {
        KeyPair pair = p256();
        String chain = certificateOf(pair);
        String key = pem(pair.getPrivate());
        var encryptor = new JceOpenSSLPKCS8EncryptorBuilder(PKCS8Generator.AES_256_CBC)
                .setProvider(new BouncyCastleProvider())
                .setPassword("secret".toCharArray())
                .build();

        assertRefused("is not the key of", chain, pem(p256().getPrivate()));
        assertRefused(
                "is not the key of",
                chain,
                pem(KeyPairGenerator.getInstance("RSA").generateKeyPair().getPrivate()));
        assertRefused("needs a passphrase", chain, pem(new JcaPKCS8Generator(pair.getPrivate(), encryptor)));
        assertRefused("holds no private key", chain, chain);
        assertRefused("holds no certificate", key, key);
        assertRefused("cut short", chain.substring(0, 200), key);
    }

    private void assertRefused(String cause, String chain, String key) {
        String message = assertThrows(Exception.class, () -> read(chain, key)).getMessage();
        assertTrue(message.contains(cause), message);
    }

    private HttpsCertificate read(String chain, String key) throws Exception {
        return HttpsCertificate.read(
                Files.writeString(dir.resolve("chain.pem"), chain), Files.writeString(dir.resolve("key.pem"), key));
    }

    /** The JDK's own provider would leave the curve out of OpenSSL's form of the key. */
    private static KeyPair p256() throws Exception {
        var generator = KeyPairGenerator.getInstance("EC", new BouncyCastleProvider());
        generator.initialize(256);
        return generator.generateKeyPair();
    }

    private static String certificateOf(KeyPair pair) throws Exception {
        var name = new X500Name("CN=depot.example");
        String signature = pair.getPrivate().getAlgorithm().equals("RSA") ? "SHA256withRSA" : "SHA256withECDSA";
        return pem(new JcaX509v3CertificateBuilder(
                        name, BigInteger.ONE, Date.from(Instant.EPOCH), Date.from(END), name, pair.getPublic())
                .build(new JcaContentSignerBuilder(signature).build(pair.getPrivate())));
    }

    private static String pem(Object part) throws IOException {
        var text = new StringWriter();
        try (var writer = new JcaPEMWriter(text)) {
            writer.writeObject(part);
        }
        return text.toString();
    }
}
