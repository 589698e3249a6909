package tideline.server.certs;

import java.io.IOException;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.PKIXCertPathChecker;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.Collection;
import java.util.Set;
import org.bouncycastle.asn1.ASN1Encodable;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.ASN1OctetString;
import org.bouncycastle.asn1.ASN1Sequence;
import org.bouncycastle.asn1.ASN1UTF8String;
import org.bouncycastle.asn1.DERSequence;
import org.bouncycastle.asn1.DERUTF8String;
import org.bouncycastle.asn1.x509.Extension;
import tideline.record.range.RangeSet;

/**
 * A grant in a certificate: a {@code SEQUENCE OF UTF8String}, each a range as users write it. The extension is critical,
 * so a release that would not enforce the grant refuses the certificate.
 */
final class GrantExtension {
    /** Made from a UUID, as X.667 allows without registration. */
    static final String OID = "2.25.212636627862252595940780733230448574770";

    /** A certificate travels with signatures, where its size is limited. */
    private static final int MOST_BYTES = 8 << 10;

    private GrantExtension() {}

    static Extension of(RangeSet grant) throws IOException {
        byte[] value = new DERSequence(
                        grant.texts().stream().map(DERUTF8String::new).toArray(ASN1Encodable[]::new))
                .getEncoded();
        if (value.length > MOST_BYTES) {
            throw new IllegalArgumentException("a grant may have " + MOST_BYTES + " bytes; give shorter prefixes");
        }
        return new Extension(new ASN1ObjectIdentifier(OID), true, value);
    }

    /** Every record, if it has no grant. */
    static RangeSet in(X509Certificate certificate) throws CertificateException {
        byte[] value = certificate.getExtensionValue(OID);
        if (value == null) {
            return RangeSet.ALL;
        }
        try {
            var ranges =
                    ASN1Sequence.getInstance(ASN1OctetString.getInstance(value).getOctets());
            return RangeSet.parse(Arrays.stream(ranges.toArray())
                    .map(range -> ASN1UTF8String.getInstance(range).getString())
                    .toList());
        } catch (IllegalArgumentException e) {
            throw new CertificateException("the certificate's grant cannot be read", e);
        }
    }

    /** Tells the JDK's validator that the extension is understood. */
    static final class Understood extends PKIXCertPathChecker {
        @Override
        public void init(boolean forward) {}

        @Override
        public boolean isForwardCheckingSupported() {
            return true;
        }

        @Override
        public Set<String> getSupportedExtensions() {
            return Set.of(OID);
        }

        @Override
        public void check(Certificate certificate, Collection<String> unresolved) {
            unresolved.remove(OID);
        }
    }
}
