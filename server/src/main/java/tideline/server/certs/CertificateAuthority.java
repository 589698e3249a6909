package tideline.server.certs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.cert.X509CRL;
import java.security.cert.X509CRLEntry;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.X509CertificateHolder;
import org.jspecify.annotations.Nullable;
import tideline.base.text.UserText;
import tideline.server.text.PlainNames;

/**
 * A fleet's certificate authority, kept in one folder:
 *
 * <pre>
 * ca.pem, ca.key   the authority; the key never goes to a replica
 * issued.txt       a line for each certificate: serial number, name
 * .issued/         a copy of each name's last certificate, whose terms the next one keeps
 * revoked.pem      the signed list of revoked certificates
 * NAME/            what replica NAME is given as --tls
 * </pre>
 */
public final class CertificateAuthority {
    private static final String LEDGER = "issued.txt";

    /** No replica can have this name, or the next. */
    private static final String COPIES = ".issued";

    private static final String LOCK = ".lock~";

    private static final Duration VALIDITY = Duration.ofDays(20 * 365);

    /**
     * A full disk or a crash can leave the start of a line, for which no certificate was made, and the next line then follows
     * on from it. So an entry is the end of a finished line.
     */
    private static final Pattern ENTRY = Pattern.compile("(\\p{XDigit}{1,32}) (\\S+)\\r?\\n");

    private record Entry(BigInteger serial, String name) {}

    /** @param folder what the replica is given as {@code --tls} */
    public record Issued(Path folder, CertificateTerms terms) {}

    private final Path dir;
    private final AuthorityKey signer;

    private CertificateAuthority(Path dir, AuthorityKey signer) {
        this.dir = dir;
        this.signer = signer;
    }

    public static CertificateAuthority create(Path dir, String fleet) throws IOException, GeneralSecurityException {
        PlainNames.require("fleet", fleet);
        Files.createDirectories(dir);
        synchronized (CertificateAuthority.class) {
            try (var _ = lock(dir)) {
                return createAlone(dir, fleet);
            }
        }
    }

    private static CertificateAuthority createAlone(Path dir, String fleet)
            throws IOException, GeneralSecurityException {
        if (Stream.of(Pem.AUTHORITY_KEY, Pem.AUTHORITY, LEDGER)
                .map(dir::resolve)
                .anyMatch(Files::exists)) {
            throw new IOException(dir + " already holds an authority; use it, or choose another folder");
        }
        KeyPair keys = AuthorityKey.newKeys();
        var signer = new AuthorityKey(new X500Name("O=Tideline,CN=" + fleet), keys.getPublic(), keys.getPrivate());
        byte[] certificate = signer.certifyItself(VALIDITY).getEncoded();
        Pem.write(dir.resolve(Pem.AUTHORITY), Pem.encode("CERTIFICATE", certificate));
        Pem.write(dir.resolve(Pem.REVOKED), Pem.encode("X509 CRL", signer.revocationList(Set.of())));
        Pem.write(dir.resolve(LEDGER), "");
        Pem.write(dir.resolve(Pem.AUTHORITY_KEY), privateKey(keys));
        return new CertificateAuthority(dir, signer);
    }

    public static CertificateAuthority open(Path dir) throws IOException, GeneralSecurityException {
        if (!Files.exists(dir.resolve(Pem.AUTHORITY_KEY))) {
            throw new IOException(
                    Files.exists(dir.resolve(Pem.AUTHORITY))
                            ? dir + " lacks its authority's key; put ca.key back"
                            : dir + " holds no authority; make one with `tideline certs init`");
        }
        X509Certificate certificate =
                Pem.readCertificates(dir.resolve(Pem.AUTHORITY)).getFirst();
        var name = X500Name.getInstance(certificate.getSubjectX500Principal().getEncoded());
        var key = Pem.readKey(dir.resolve(Pem.AUTHORITY_KEY), "EC");
        var signer = new AuthorityKey(name, certificate.getPublicKey(), key);
        if (!signer.hasMatchingKeys()) {
            throw new IOException("ca.key in " + dir + " is not the key of its ca.pem, so no replica would heed it");
        }
        return new CertificateAuthority(dir, signer);
    }

    /** Gives a replica a new key and certificate, and returns its folder. */
    public Path issue(String name, List<String> hosts, Duration validity) throws IOException, GeneralSecurityException {
        return issue(name, new CertificateTerms.Request(null, hosts, validity)).folder();
    }

    /** Gives a replica a new key and certificate. */
    public Issued issue(String name, CertificateTerms.Request request) throws IOException, GeneralSecurityException {
        synchronized (CertificateAuthority.class) {
            try (var _ = lock(dir)) {
                return issueAlone(name, request);
            }
        }
    }

    /** Revokes every certificate issued to these names so far, and puts the new list in each replica's folder. */
    public void revoke(Collection<String> names) throws IOException, GeneralSecurityException {
        synchronized (CertificateAuthority.class) {
            try (var _ = lock(dir)) {
                revokeAlone(names);
            }
        }
    }

    /** Waits for other processes, or the later list would lack what the earlier had added. Not for two threads at once. */
    private static FileChannel lock(Path dir) throws IOException {
        FileChannel file = FileChannel.open(dir.resolve(LOCK), CREATE, WRITE);
        try {
            file.lock();
            return file;
        } catch (IOException e) {
            file.close();
            throw e;
        }
    }

    private Issued issueAlone(String name, CertificateTerms.Request request)
            throws IOException, GeneralSecurityException {
        PlainNames.require("replica", name);
        CertificateTerms terms = request.resolve(name, lastTermsOf(name));
        KeyPair keys = AuthorityKey.newKeys();
        X509CertificateHolder certificate =
                signer.certify(name, keys.getPublic(), familyOf(name).newSerial(), terms);

        // The ledger comes first, because a name that is not in it cannot be revoked.
        String entry = certificate.getSerialNumber().toString(16) + " " + name + "\n";
        Files.writeString(dir.resolve(LEDGER), entry, CREATE, APPEND, DSYNC);
        String encoded = Pem.encode("CERTIFICATE", certificate.getEncoded());
        Pem.write(Files.createDirectories(dir.resolve(COPIES)).resolve(name + ".pem"), encoded);
        Path folder = Files.createDirectories(dir.resolve(name));
        Pem.sync(dir);
        copyInto(folder, Pem.AUTHORITY);
        copyInto(folder, Pem.REVOKED);
        Pem.write(folder.resolve(Pem.KEY), privateKey(keys));
        Pem.write(folder.resolve(Pem.CERTIFICATE), encoded);
        return new Issued(folder, terms);
    }

    /** Null for a new name. Release 0.3.0 kept no copies, so then only the replica's folder can tell, if it is still here. */
    private @Nullable CertificateTerms lastTermsOf(String name) throws IOException, GeneralSecurityException {
        for (Path file : List.of(
                dir.resolve(COPIES).resolve(name + ".pem"), dir.resolve(name).resolve(Pem.CERTIFICATE))) {
            if (Files.exists(file)) {
                return CertificateTerms.of(Pem.readCertificates(file).getFirst());
            }
        }
        return ledger().stream().anyMatch(entry -> entry.name().equals(name)) ? CertificateTerms.UNKNOWN : null;
    }

    private void revokeAlone(Collection<String> names) throws IOException, GeneralSecurityException {
        Set<BigInteger> revoked = revokedSoFar();
        Set<String> issuedTo = new TreeSet<>();
        for (Entry entry : ledger()) {
            issuedTo.add(entry.name());
            if (names.contains(entry.name())) {
                revoked.add(entry.serial());
            }
        }
        for (String name : names) {
            if (!issuedTo.contains(name)) {
                throw new IllegalArgumentException("this authority has issued no certificate to " + name);
            }
            // If all that it knows of are revoked already, it may be a backup from before their replacement.
            SerialFamily current = familyOf(name);
            if (revoked.stream().map(SerialFamily::of).noneMatch(current::equals)) {
                revoked.add(current.newSerial());
            }
        }
        Pem.write(dir.resolve(Pem.REVOKED), Pem.encode("X509 CRL", signer.revocationList(revoked)));
        for (String name : issuedTo) {
            if (Files.isDirectory(dir.resolve(name))) {
                copyInto(dir.resolve(name), Pem.REVOKED);
            }
        }
    }

    /** That of its last certificate, which an earlier release may have drawn at random, unless that is revoked. */
    private SerialFamily familyOf(String name) throws IOException, GeneralSecurityException {
        Set<SerialFamily> revoked =
                revokedSoFar().stream().map(SerialFamily::of).collect(toSet());
        Stream<SerialFamily> issued = ledger().reversed().stream()
                .filter(entry -> entry.name().equals(name))
                .map(entry -> SerialFamily.of(entry.serial()));
        Stream<SerialFamily> fresh = Stream.iterate(0, generation -> generation + 1)
                .map(generation -> SerialFamily.of(signer.publicKey().getEncoded(), name, generation));
        return Stream.concat(issued, fresh)
                .filter(family -> !revoked.contains(family))
                .findFirst()
                .orElseThrow();
    }

    private List<Entry> ledger() throws IOException {
        Path file = dir.resolve(LEDGER);
        return ENTRY.matcher(Files.exists(file) ? UserText.read(file, ISO_8859_1) : "")
                .results()
                .map(entry -> new Entry(new BigInteger(entry.group(1), 16), entry.group(2)))
                .toList();
    }

    private Set<BigInteger> revokedSoFar() throws IOException, GeneralSecurityException {
        Set<BigInteger> serials = new TreeSet<>();
        // Lists are put end to end while an authority is being replaced. With the other's numbers, this one's would
        // displace that list at every replica, and then take those revocations along when it is removed.
        Path file = dir.resolve(Pem.REVOKED);
        List<X509CRL> own =
                Pem.readRevocations(file).stream().filter(signer::hasSigned).toList();
        if (own.isEmpty()) {
            throw new IOException(
                    file + " is damaged, or is another authority's; put back the newest copy, such as the one in"
                            + " any replica's folder beside it");
        }
        for (X509CRL list : own) {
            Set<? extends X509CRLEntry> entries = list.getRevokedCertificates();
            if (entries != null) {
                entries.forEach(entry -> serials.add(entry.getSerialNumber()));
            }
        }
        return serials;
    }

    private void copyInto(Path folder, String file) throws IOException {
        Pem.write(folder.resolve(file), UserText.read(dir.resolve(file), ISO_8859_1));
    }

    private static String privateKey(KeyPair keys) {
        return Pem.encode("PRIVATE KEY", keys.getPrivate().getEncoded());
    }
}
