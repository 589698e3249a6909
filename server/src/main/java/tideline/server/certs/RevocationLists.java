package tideline.server.certs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import java.math.BigInteger;
import java.security.cert.CRLException;
import java.security.cert.X509CRL;
import java.security.cert.X509CRLEntry;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import javax.security.auth.x500.X500Principal;

/**
 * The union of some revocation lists: a certificate is revoked if any of them says so. Immutable.
 *
 * <p>Lists are not ranked by date or number, so an older one cannot displace a newer one, whatever the clock of the
 * machine that signed them said. Nor does a list signed from a restored copy of the authority undo what that copy had
 * missed. Each normally includes the one before, and then only the last is kept.
 */
final class RevocationLists {
    static final RevocationLists EMPTY = new RevocationLists(List.of());

    private record Entry(X500Principal issuer, BigInteger serial) {}

    private record Family(X500Principal issuer, SerialFamily serials) {}

    private final List<X509CRL> lists;
    private final Set<Family> families = new HashSet<>();
    private final Set<Entry> entries = new HashSet<>();
    private final long digest;

    private RevocationLists(List<X509CRL> lists) {
        this.lists = List.copyOf(lists);
        lists.forEach(list -> entries.addAll(entriesOf(list)));
        entries.forEach(entry -> families.add(new Family(entry.issuer(), SerialFamily.of(entry.serial()))));
        String serials = entries.stream()
                .map(Entry::serial)
                .sorted()
                .map(BigInteger::toString)
                .collect(joining(" "));
        // Odd, since 0 stands for none.
        digest = entries.isEmpty()
                ? 0
                : UUID.nameUUIDFromBytes(serials.getBytes(UTF_8)).getMostSignificantBits() | 1;
    }

    /** @param more whose signatures have been checked */
    RevocationLists plus(List<X509CRL> more) {
        RevocationLists union = this;
        for (X509CRL list : more) {
            Set<Entry> added = entriesOf(list);
            if (!union.entries.containsAll(added)) {
                List<X509CRL> kept = new ArrayList<>(union.lists);
                kept.removeIf(earlier -> added.containsAll(entriesOf(earlier)));
                kept.add(list);
                union = new RevocationLists(kept);
            }
        }
        return union;
    }

    boolean contains(X509Certificate certificate) {
        return contains(certificate.getIssuerX500Principal(), certificate.getSerialNumber());
    }

    boolean contains(X500Principal issuer, BigInteger serial) {
        return families.contains(new Family(issuer, SerialFamily.of(serial)));
    }

    int certificateCount() {
        return entries.size();
    }

    long digest() {
        return digest;
    }

    List<X509CRL> lists() {
        return lists;
    }

    List<byte[]> encoded() {
        return encode(lists);
    }

    static List<byte[]> encode(Collection<X509CRL> lists) {
        List<byte[]> encoded = new ArrayList<>();
        try {
            for (X509CRL list : lists) {
                encoded.add(list.getEncoded());
            }
        } catch (CRLException e) {
            throw new IllegalStateException("a list that was decoded cannot be encoded", e);
        }
        return encoded;
    }

    private static Set<Entry> entriesOf(X509CRL list) {
        Set<? extends X509CRLEntry> revoked = list.getRevokedCertificates();
        return revoked == null
                ? Set.of()
                : revoked.stream()
                        .map(entry -> new Entry(list.getIssuerX500Principal(), entry.getSerialNumber()))
                        .collect(toSet());
    }
}
