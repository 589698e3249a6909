package tideline.server.certs;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509CRL;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tideline.sync.host.Revocations;

/**
 * Every revocation that a replica has learnt, from its certificate folder or from its peers. They are saved in the data
 * folder, since a service may not write to the other, and so outlast both a restart and an older list being copied in.
 */
public final class RevocationStore implements Revocations {
    private static final Logger LOG = LoggerFactory.getLogger(RevocationStore.class);

    /** A fleet has one list for each authority, and one more for each restored copy of an authority that has revoked. */
    private static final int MAX_LISTS = 32;

    /** Enough for 100,000 certificates. */
    private static final int MAX_BYTES = 4 << 20;

    /** Enough for 3,000 certificates. A depot sends them on every link, and their signatures cannot be checked. */
    private static final int MAX_DORMANT_BYTES = 128 << 10;

    /** An honest peer, whose new authority is not yet known here, sends its lists again within a minute. */
    private static final Duration IGNORED_FOR = Duration.ofSeconds(10);

    /** For those who have sent a bad list. Only the authority can make more names. */
    private final Map<String, Long> ignoredUntilNanos = new ConcurrentHashMap<>();

    private final Set<String> beingChecked = ConcurrentHashMap.newKeySet();
    private final RevocationFiles files;
    private volatile RevocationLists known = RevocationLists.EMPTY;
    private volatile List<X509Certificate> authorities = List.of();

    /** The lists that no present authority has signed. They count for nothing, but their authority may be put back. */
    private List<X509CRL> dormant;

    /** Those of them that are passed on. */
    private volatile List<byte[]> dormantEncoded = List.of();

    private volatile int durableCount;
    private volatile boolean hasUnsaved;

    /** Nothing that it reads counts until {@link #adopt} has checked the signatures. Writes nothing. */
    public RevocationStore(Path dataFolder) throws IOException {
        files = new RevocationFiles(dataFolder);
        dormant = List.copyOf(files.durable());
    }

    public boolean isRevoked(X509Certificate certificate) {
        return known.contains(certificate);
    }

    /** Names a certificate in a few bytes, for whoever must remember it after its link has ended. */
    public static String labelOf(X509Certificate certificate) {
        return certificate.getSerialNumber().toString(16) + " "
                + certificate.getIssuerX500Principal().getName();
    }

    @Override
    public boolean isRevoked(String label) {
        return issuersOf(label).anyMatch(issuer -> known.contains(issuer, new BigInteger(label.split(" ", 2)[0], 16)));
    }

    @Override
    public boolean isOfRemovedAuthority(String label) {
        return !label.isEmpty() && issuersOf(label).findAny().isEmpty();
    }

    /** Counts only the revocations that would survive a restart. */
    public int certificateCount() {
        return durableCount;
    }

    /** Whether some revocations are in force, but the disk has refused them. */
    public boolean hasUnsaved() {
        return hasUnsaved;
    }

    /** Takes in a certificate folder's lists, and sets aside those of any authority that the folder no longer trusts. */
    public synchronized void adopt(Credentials credentials) {
        authorities = credentials.authorities();
        ignoredUntilNanos.clear();
        Set<X509CRL> held = held();
        List<X509CRL> trusted = held.stream().filter(this::isSigned).toList();
        setDormant(held.stream().filter(list -> !trusted.contains(list)).toList());
        replace(RevocationLists.EMPTY.plus(trusted).plus(credentials.revocations()), "the certificate folder");
        countDurable();
    }

    /** Takes in those of a certificate folder's lists that the authorities already adopted have signed. */
    public synchronized void addListsIn(Path folder) {
        try {
            List<X509CRL> lists = Pem.readRevocations(folder.resolve(Pem.REVOKED));
            replace(known.plus(lists.stream().filter(this::isSigned).toList()), "the certificate folder");
        } catch (IOException | GeneralSecurityException _) {
            // Reading the folder as a whole reports it.
        }
    }

    /** Does nothing if they are saved already. If the disk refuses them they hold all the same, and a later call saves them. */
    public synchronized void save() {
        Set<X509CRL> before = files.durable();
        files.save(held());
        if (!files.durable().equals(before)) {
            countDurable();
        }
        hasUnsaved = durableCount < known.certificateCount();
    }

    /** Every list, of whichever authority, for {@link RevocationFiles#restore}. */
    public synchronized List<byte[]> listsToBackUp() {
        return RevocationLists.encode(held());
    }

    @Override
    public long digest() {
        return known.digest();
    }

    @Override
    public List<byte[]> lists() {
        return known.encoded();
    }

    /**
     * The peer may be a thief. So its lists are checked outside the lock, on one thread however many links it has, and
     * nothing in a list is looked at before its signature.
     */
    @Override
    public boolean merge(String peer, List<byte[]> lists) {
        return merge(peer, lists, false);
    }

    @Override
    public boolean mergeFromDepot(String depot, List<byte[]> lists) {
        return merge(depot, lists, true);
    }

    @Override
    public List<byte[]> dormantLists() {
        return dormantEncoded;
    }

    private boolean merge(String peer, List<byte[]> lists, boolean isDepot) {
        if (!beingChecked.add(peer)) {
            return false;
        }
        try {
            boolean isIgnored = ignoredUntilNanos.get(peer) instanceof Long until && System.nanoTime() - until < 0;
            return !isIgnored && check(peer, lists.subList(0, Math.min(lists.size(), MAX_LISTS)), isDepot);
        } finally {
            beingChecked.remove(peer);
        }
    }

    private Stream<X500Principal> issuersOf(String label) {
        String name = label.substring(label.indexOf(' ') + 1);
        return authorities.stream()
                .map(X509Certificate::getSubjectX500Principal)
                .filter(issuer -> issuer.getName().equals(name));
    }

    private boolean check(String peer, List<byte[]> lists, boolean isDepot) {
        List<X509Certificate> checkedAgainst = authorities;
        List<byte[]> checked = new ArrayList<>(known.encoded());
        checked.addAll(dormantEncoded);
        List<X509CRL> signed = new ArrayList<>();
        boolean anyIsBad = false;
        long bytes = 0;
        for (byte[] encoded : lists) {
            bytes += encoded.length;
            if (checked.stream().anyMatch(other -> Arrays.equals(other, encoded))) {
                continue;
            }
            checked.add(encoded);
            X509CRL list = bytes <= MAX_BYTES ? RevocationFiles.decode(encoded) : null;
            if (list != null && Credentials.isSigned(list, checkedAgainst)) {
                signed.add(list);
            } else {
                anyIsBad |= list == null || !isDepot || !keepDormant(peer, list, encoded.length, checkedAgainst);
            }
        }
        if (anyIsBad) {
            ignoredUntilNanos.put(peer, System.nanoTime() + IGNORED_FOR.toNanos());
            LOG.warn("ignored a revocation list from {} that no authority in {} has signed", peer, Pem.AUTHORITY);
        }
        return !signed.isEmpty() && add(peer, signed, checkedAgainst);
    }

    private synchronized boolean add(String peer, List<X509CRL> signed, List<X509Certificate> checkedAgainst) {
        List<X509CRL> trusted = checkedAgainst.equals(authorities)
                ? signed
                : signed.stream().filter(this::isSigned).toList();
        boolean grew = replace(known.plus(trusted), peer);
        save();
        return grew;
    }

    /** Returns whether there was room. It displaces no list, since it may be wrong. */
    private synchronized boolean keepDormant(
            String depot, X509CRL list, int sizeBytes, List<X509Certificate> checkedAgainst) {
        int heldBytes = RevocationLists.encode(dormant).stream()
                .mapToInt(each -> each.length)
                .sum();
        if (!checkedAgainst.equals(authorities)
                || dormant.size() >= MAX_LISTS
                || heldBytes + sizeBytes > MAX_DORMANT_BYTES) {
            return false;
        }
        RevocationLists before = RevocationLists.EMPTY.plus(dormant);
        if (before.plus(List.of(list)).digest() != before.digest()) {
            LOG.info("kept a revocation list from {}, in case its authority is ever added to {}", depot, Pem.AUTHORITY);
            setDormant(Stream.concat(dormant.stream(), Stream.of(list)).toList());
            save();
        }
        return true;
    }

    private void setDormant(List<X509CRL> lists) {
        if (!lists.equals(dormant) || dormantEncoded.isEmpty()) {
            dormant = lists;
            List<byte[]> encoded = RevocationLists.encode(lists);
            boolean fits = encoded.stream().mapToInt(each -> each.length).sum() <= MAX_DORMANT_BYTES;
            dormantEncoded = fits ? List.copyOf(encoded) : List.of();
        }
    }

    private boolean replace(RevocationLists latest, String source) {
        boolean changed = latest.digest() != known.digest();
        known = latest;
        if (changed) {
            LOG.info("revoked certificates: {}, as learnt from {}", latest.certificateCount(), source);
        }
        return changed;
    }

    private Set<X509CRL> held() {
        Set<X509CRL> held = new LinkedHashSet<>(known.lists());
        held.addAll(dormant);
        return held;
    }

    private void countDurable() {
        durableCount = RevocationLists.EMPTY
                .plus(files.durable().stream().filter(this::isSigned).toList())
                .certificateCount();
    }

    private boolean isSigned(X509CRL list) {
        return Credentials.isSigned(list, authorities);
    }
}
