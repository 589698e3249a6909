package tideline.server.certs;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RevocationStoreTest {
    @TempDir
    Path dir;

    private Path authorityFolder;
    private CertificateAuthority authority;
    private Credentials beforeAnyRevocation;
    private RevocationStore store;
    private X509Certificate first;
    private X509Certificate second;

    @BeforeEach
    void issue() throws Exception {
        authorityFolder = dir.resolve("authority");
        authority = CertificateAuthority.create(authorityFolder, "fleet");
        first = certificateOf(authority, "first");
        second = certificateOf(authority, "second");
        beforeAnyRevocation = new Credentials(authority.issue("depot", List.of(), Duration.ofDays(1)), "depot");
        store = reopen();
    }

    @Test
    void anOlderListChangesNothingWhereverItComesFrom() throws Exception {
        List<byte[]> older = revoke(authority, authorityFolder, "first");
        assertTrue(store.merge("peer", older));
        assertTrue(store.merge("peer", revoke(authority, authorityFolder, "second")));

        assertFalse(store.merge("peer", older));
        store.adopt(beforeAnyRevocation);

        assertTrue(store.isRevoked(second));
        assertTrue(store.isRevoked(RevocationStore.labelOf(second)));
        assertEquals(1, store.lists().size());
        assertEquals(store.digest(), reopen().digest());
    }

    @Test
    void aNewerListFromARestoredAuthorityDoesNotUndoWhatItHadMissed() throws Exception {
        String backup = Files.readString(authorityFolder.resolve(Pem.REVOKED));
        store.merge("peer", revoke(authority, authorityFolder, "first"));
        Files.writeString(authorityFolder.resolve(Pem.REVOKED), backup);
        store.merge("peer", revoke(authority, authorityFolder, "second"));

        assertTrue(reopen().isRevoked(first));
        assertTrue(reopen().isRevoked(second));
    }

    @Test
    void anAuthorityThatIsTakenAwayAndPutBackKeepsItsRevocations() throws Exception {
        store.merge("peer", revoke(authority, authorityFolder, "first"));
        var other = CertificateAuthority.create(dir.resolve("other"), "fleet");

        store.adopt(new Credentials(other.issue("depot", List.of(), Duration.ofDays(1)), "depot"));
        store.save();

        assertEquals(List.of(), store.lists());
        assertTrue(reopen().isRevoked(first));
        store.adopt(beforeAnyRevocation);
        assertTrue(store.isRevoked(first));
    }

    /** A folder in a file's place can be neither read nor replaced. */
    @Test
    void unreadableFilesLoseNothingAndTheLastOfThemStopsTheStart() throws Exception {
        store.merge("peer", revoke(authority, authorityFolder, "first"));

        for (String name : RevocationFiles.NAMES.reversed()) {
            assertTrue(reopen().isRevoked(first), "before " + name);
            Files.deleteIfExists(dir.resolve(name));
            Files.createDirectory(dir.resolve(name));
        }

        assertThrows(IOException.class, this::reopen);
    }

    @Test
    void aRevocationHoldsAtOnceButIsCountedOnlyOnceItIsSaved() throws Exception {
        for (String name : RevocationFiles.NAMES) {
            Files.createDirectory(dir.resolve(name));
        }

        store.merge("peer", revoke(authority, authorityFolder, "first"));

        assertTrue(store.isRevoked(first));
        assertEquals(0, store.certificateCount());
        for (String name : RevocationFiles.NAMES) {
            Files.delete(dir.resolve(name));
        }
        store.save();
        assertEquals(1, store.certificateCount());
    }

    /** What a depot has said it holds must still be waited for. */
    @Test
    void replacingTheAuthorityRevokesNobody() throws Exception {
        var next = CertificateAuthority.create(dir.resolve("next"), "another-name");

        store.adopt(new Credentials(next.issue("depot", List.of(), Duration.ofDays(1)), "depot"));

        assertFalse(store.isRevoked(RevocationStore.labelOf(first)));
        assertTrue(store.isOfRemovedAuthority(RevocationStore.labelOf(first)));
    }

    /** The line was cut in its number, after it, or where it names another replica. */
    @ParameterizedTest
    @ValueSource(ints = {13, 33, 38})
    void aLineThatAFullDiskCutShortMisleadsNoRevocation(int length) throws Exception {
        Path ledger = authorityFolder.resolve("issued.txt");
        X509Certificate other = certificateOf(authority, "first-class");
        Files.writeString(ledger, Files.readAllLines(ledger).getLast().substring(0, length), APPEND);
        X509Certificate rotated = certificateOf(authority, "first");
        X509Certificate third = certificateOf(authority, "third");
        Files.writeString(ledger, Files.readAllLines(ledger).get(3).substring(0, length), APPEND);
        X509Certificate fourth = certificateOf(authority, "fourth");

        revoke(authority, authorityFolder, "fourth");
        store.merge("peer", revoke(authority, authorityFolder, "first"));

        assertEquals(
                List.of(true, true, false, false),
                Stream.of(rotated, fourth, other, third).map(store::isRevoked).toList());
    }

    @Test
    void anAuthorityWhoseKeyIsInASafeIsNotReplaced() throws Exception {
        Files.move(authorityFolder.resolve(Pem.AUTHORITY_KEY), dir.resolve("safe"));

        assertThrows(IOException.class, () -> CertificateAuthority.create(authorityFolder, "fleet"));

        Files.move(dir.resolve("safe"), authorityFolder.resolve(Pem.AUTHORITY_KEY));
        store.merge("peer", revoke(CertificateAuthority.open(authorityFolder), authorityFolder, "first"));
        assertTrue(store.isRevoked(first));
    }

    @Test
    void anAuthorityDoesNotOpenWithAnotherAuthoritysKey() throws Exception {
        CertificateAuthority.create(dir.resolve("other"), "fleet");
        Files.copy(
                dir.resolve("other").resolve(Pem.AUTHORITY_KEY),
                authorityFolder.resolve(Pem.AUTHORITY_KEY),
                StandardCopyOption.REPLACE_EXISTING);

        assertThrows(IOException.class, () -> CertificateAuthority.open(authorityFolder));
    }

    /** Lists are put end to end while an authority is being replaced. */
    @Test
    void anotherAuthoritysListInFrontDropsNoEarlierRevocation() throws Exception {
        authority.revoke(List.of("first"));
        CertificateAuthority.create(dir.resolve("other"), "fleet");
        Path list = authorityFolder.resolve(Pem.REVOKED);
        Files.writeString(list, Files.readString(dir.resolve("other").resolve(Pem.REVOKED)) + Files.readString(list));

        authority.revoke(List.of("depot"));

        assertEquals(
                2, Pem.readRevocations(list).getFirst().getRevokedCertificates().size());
    }

    @Test
    void anotherAuthoritysListIsNotDisplacedByThisAuthoritysNext() throws Exception {
        var other = CertificateAuthority.create(dir.resolve("other"), "fleet");
        other.issue("stolen", List.of(), Duration.ofDays(1));
        other.revoke(List.of("stolen"));
        Path others = dir.resolve("other").resolve(Pem.REVOKED);
        Path list = authorityFolder.resolve(Pem.REVOKED);
        Files.writeString(list, Files.readString(list) + Files.readString(others));

        authority.revoke(List.of("depot"));

        RevocationLists both =
                RevocationLists.EMPTY.plus(Pem.readRevocations(others)).plus(Pem.readRevocations(list));
        assertEquals(2, both.lists().size());
    }

    /** A list with a flipped bit looks the same. Going on from none would drop every earlier revocation. */
    @Test
    void anAuthorityWithNoListOfItsOwnRevokesNobodyUntilTheListIsPutBack() throws Exception {
        authority.revoke(List.of("first"));
        CertificateAuthority.create(dir.resolve("other"), "fleet");
        Path list = authorityFolder.resolve(Pem.REVOKED);
        Files.writeString(list, Files.readString(dir.resolve("other").resolve(Pem.REVOKED)));

        assertThrows(IOException.class, () -> authority.revoke(List.of("depot")));

        Files.writeString(
                list, Files.readString(authorityFolder.resolve("depot").resolve(Pem.REVOKED)));
        authority.revoke(List.of("depot"));
        assertEquals(
                2, Pem.readRevocations(list).getFirst().getRevokedCertificates().size());
    }

    @Test
    void ofSeveralWhoMakeAnAuthorityInOneFolderOnlyOneSucceeds() throws Exception {
        Callable<CertificateAuthority> init = () -> CertificateAuthority.create(dir.resolve("new"), "fleet");

        try (var operators = Executors.newFixedThreadPool(6)) {
            assertEquals(
                    1,
                    operators.invokeAll(Collections.nCopies(6, init)).stream()
                            .filter(outcome -> outcome.state() == Future.State.SUCCESS)
                            .count());
        }
    }

    @Test
    void revocationsThatOverlapAllCount() throws Exception {
        List<X509Certificate> stolen = new ArrayList<>();
        List<Callable<Void>> commands = new ArrayList<>();
        for (String name : List.of("a", "b", "c", "d", "e", "f")) {
            stolen.add(certificateOf(authority, name));
            commands.add(() -> {
                CertificateAuthority.open(authorityFolder).revoke(List.of(name));
                return null;
            });
        }

        try (var operators = Executors.newFixedThreadPool(commands.size())) {
            operators.invokeAll(commands);
        }

        store.merge("peer", revoke(authority, authorityFolder, "first"));
        assertTrue(stolen.stream().allMatch(store::isRevoked));
    }

    @Test
    void aRevocationIsOnDiskBeforeItIsReported() throws Exception {
        try (var recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            authority.revoke(List.of("first"));
            recording.dump(dir.resolve("forces.jfr"));
        }

        List<String> forced = RecordingFile.readAllEvents(dir.resolve("forces.jfr")).stream()
                .map(force -> String.valueOf(force.getString("path")))
                .toList();
        for (Path folder : List.of(authorityFolder, authorityFolder.resolve("depot"))) {
            assertTrue(forced.stream()
                    .anyMatch(path -> path.startsWith(folder.resolve(".draft").toString())));
            assertTrue(forced.contains(folder.toString()));
        }
    }

    @Test
    void aRestoredAuthorityRevokesAKeyThatWasRotatedSinceItsBackup() throws Exception {
        String backup = Files.readString(authorityFolder.resolve("issued.txt"));
        X509Certificate rotated = certificateOf(authority, "first");
        Files.writeString(authorityFolder.resolve("issued.txt"), backup);

        store.merge("peer", revoke(authority, authorityFolder, "first"));

        assertTrue(store.isRevoked(rotated));
        assertFalse(store.isRevoked(second));
        assertFalse(store.isRevoked(certificateOf(authority, "first")), "its replacement");
    }

    @Test
    void aRestoredAuthorityRevokesAReplacementForANameThatItHasRevokedAlready() throws Exception {
        store.merge("peer", revoke(authority, authorityFolder, "first"));
        String backup = Files.readString(authorityFolder.resolve("issued.txt"));
        X509Certificate replacement = certificateOf(authority, "first");
        Files.writeString(authorityFolder.resolve("issued.txt"), backup);

        store.merge("peer", revoke(authority, authorityFolder, "first"));

        assertTrue(store.isRevoked(replacement));
        assertFalse(store.isRevoked(certificateOf(authority, "first")), "the next");
    }

    @Test
    void anAuthorityRevokesAKeyThatItHasNoRecordOfOnceItHasIssuedAnotherToThatName() throws Exception {
        Files.writeString(authorityFolder.resolve("issued.txt"), "");
        certificateOf(authority, "first");

        store.merge("peer", revoke(authority, authorityFolder, "first"));

        assertTrue(store.isRevoked(first));
        assertFalse(store.isRevoked(second));
    }

    @Test
    void aListThatTheAuthorityDidNotSignIsIgnored() throws Exception {
        Path forgersFolder = dir.resolve("forgers");
        CertificateAuthority forgers = CertificateAuthority.create(forgersFolder, "fleet");
        Files.writeString(
                forgersFolder.resolve("issued.txt"), first.getSerialNumber().toString(16) + " first\n");
        byte[] forged = revoke(forgers, forgersFolder, "first").getFirst();

        assertFalse(store.merge("peer", List.of(forged, new byte[] {0x30, 1, 0}, new byte[0])));
        assertFalse(store.isRevoked(first));

        Files.copy(forgersFolder.resolve(Pem.REVOKED), dir.resolve(Pem.REVOKED));
        assertFalse(reopen().isRevoked(first));
    }

    @Test
    void aPeerThatSendsABadListIsNotHeardForAWhileButOthersAre() throws Exception {
        List<byte[]> real = revoke(authority, authorityFolder, "first");
        byte[] forged = real.getFirst().clone();
        forged[forged.length - 1] ^= 1;

        assertFalse(store.merge("thief", Collections.nCopies(1_000, forged)));

        assertFalse(store.merge("thief", real));
        assertTrue(store.merge("honest", real));
    }

    @Test
    void aListIsJudgedByItsSignatureBeforeAnythingInItIsLookedAt() throws Exception {
        byte[] forgedAndEmpty = beforeAnyRevocation.revocations().getFirst().getEncoded();
        forgedAndEmpty[forgedAndEmpty.length - 1] ^= 1;

        assertFalse(store.merge("thief", List.of(forgedAndEmpty)));

        assertFalse(store.merge("thief", revoke(authority, authorityFolder, "first")));
    }

    @Test
    void onlyKeysAreKeptFromOtherUsers() throws Exception {
        authority.revoke(List.of("first"));

        for (String file : List.of("revoked.pem", "ca.pem", "depot/revoked.pem", "depot/cert.pem")) {
            assertEquals("rw-r--r--", modeOf(file), file);
        }
        assertEquals("rw-------", modeOf("ca.key"));
        assertEquals("rw-------", modeOf("depot/key.pem"));
    }

    private RevocationStore reopen() throws IOException {
        var opened = new RevocationStore(dir);
        opened.adopt(beforeAnyRevocation);
        return opened;
    }

    private String modeOf(String file) throws Exception {
        return PosixFilePermissions.toString(Files.getPosixFilePermissions(authorityFolder.resolve(file)));
    }

    private static X509Certificate certificateOf(CertificateAuthority issuer, String name) throws Exception {
        Path folder = issuer.issue(name, List.of(), Duration.ofDays(1));
        return Pem.readCertificates(folder.resolve(Pem.CERTIFICATE)).getFirst();
    }

    private static List<byte[]> revoke(CertificateAuthority issuer, Path folder, String name) throws Exception {
        issuer.revoke(List.of(name));
        return List.of(
                Pem.readRevocations(folder.resolve(Pem.REVOKED)).getFirst().getEncoded());
    }
}
