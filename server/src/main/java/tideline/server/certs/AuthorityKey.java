package tideline.server.certs;

import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.cert.X509CRL;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.CRLReason;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v2CRLBuilder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** The X.509 structures that an authority signs. Only issuing needs this class; a replica never loads it. */
record AuthorityKey(X500Name name, PublicKey publicKey, PrivateKey key) {
    private static final SecureRandom RANDOM = new SecureRandom();

    static KeyPair newKeys() throws GeneralSecurityException {
        var generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
        return generator.generateKeyPair();
    }

    boolean hasMatchingKeys() throws GeneralSecurityException {
        var signature = Signature.getInstance("SHA256withECDSA");
        signature.initSign(key);
        byte[] signed = signature.sign();
        signature.initVerify(publicKey);
        return signature.verify(signed);
    }

    boolean hasSigned(X509CRL list) {
        try {
            list.verify(publicKey);
            return true;
        } catch (GeneralSecurityException _) {
            return false;
        }
    }

    X509CertificateHolder certifyItself(Duration validity) throws IOException, GeneralSecurityException {
        return draft(name, publicKey, new BigInteger(127, RANDOM), validity)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign))
                .build(signature());
    }

    /** The hosts matter only to HTTPS clients. Links go by the common name, whatever address was dialled. */
    X509CertificateHolder certify(String replica, PublicKey replicaKey, BigInteger serial, CertificateTerms terms)
            throws IOException, GeneralSecurityException {
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        Stream<GeneralName> hosts = Stream.of(terms.hosts(), List.of(replica), CertificateTerms.LOOPBACK)
                .flatMap(List::stream)
                .distinct()
                .map(host ->
                        new GeneralName(IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host));
        Stream<GeneralName> role = Stream.ofNullable(terms.role())
                .map(stated -> new GeneralName(GeneralName.uniformResourceIdentifier, CertificateTerms.uriOf(stated)));
        GeneralName[] names = Stream.concat(hosts, role).toArray(GeneralName[]::new);
        return draft(new X500Name("CN=" + replica), replicaKey, serial, terms.validity())
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
                .build(signature());
    }

    byte[] revocationList(Collection<BigInteger> serials) throws IOException, GeneralSecurityException {
        Date now = Date.from(Instant.now());
        var list = new X509v2CRLBuilder(name, now);
        serials.forEach(serial -> list.addCRLEntry(serial, now, CRLReason.keyCompromise));
        return list.build(signature()).getEncoded();
    }

    private X509v3CertificateBuilder draft(X500Name subject, PublicKey subjectKey, BigInteger serial, Duration validity)
            throws IOException, GeneralSecurityException {
        Instant now = Instant.now();
        Date from = Date.from(now.minus(CertificateTerms.BACKDATING));
        Date until = Date.from(now.plus(validity));
        var ids = new JcaX509ExtensionUtils();
        return new JcaX509v3CertificateBuilder(name, serial, from, until, subject, subjectKey)
                .addExtension(Extension.subjectKeyIdentifier, false, ids.createSubjectKeyIdentifier(subjectKey))
                .addExtension(Extension.authorityKeyIdentifier, false, ids.createAuthorityKeyIdentifier(publicKey));
    }

    private ContentSigner signature() throws GeneralSecurityException {
        try {
            return new JcaContentSignerBuilder("SHA256withECDSA").build(key);
        } catch (OperatorCreationException e) {
            throw new GeneralSecurityException("the authority's key cannot sign", e);
        }
    }
}
