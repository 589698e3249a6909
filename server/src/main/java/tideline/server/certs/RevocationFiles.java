package tideline.server.certs;

import static java.util.stream.Collectors.joining;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509CRL;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.base.disk.ChecksummedFile;
import tideline.base.disk.Disk;
import tideline.base.disk.DiskFullException;
import tideline.base.disk.FileDisk;
import tideline.sync.host.DiskRoom;

/**
 * The revocation lists in a data folder. They are in {@code revoked.pem}, which the commands read too, and in two copies
 * with spare room, which can be overwritten on a full disk. Revocations only grow, so reading takes the union of the
 * three files, and a torn or unreadable one loses nothing. For one thread at a time.
 *
 * <p>A copy is {@code length CRC-32C:4 lists}, followed by zeros.
 */
public final class RevocationFiles {
    private static final Logger LOG = LoggerFactory.getLogger(RevocationFiles.class);

    public static final List<String> NAMES = List.of("revoked.copy-1", "revoked.copy-2", Pem.REVOKED);

    /** Enough for 3,000 more certificates. */
    private static final int SPARE_BYTES = 128 << 10;

    private final Path folder;
    private final Map<String, Set<X509CRL>> writtenByName = new HashMap<>();
    private Set<X509CRL> durable = new LinkedHashSet<>();

    /**
     * Writes nothing.
     *
     * @throws IOException if a file cannot be read, and no other is sound
     */
    RevocationFiles(Path folder) throws IOException {
        this.folder = folder;
        IOException unreadable = null;
        boolean anyIsSound = false;
        for (String name : NAMES) {
            try {
                durable.addAll(read(name));
                anyIsSound = true;
            } catch (NoSuchFileException _) {
                // The folder is new, or nothing has been revoked.
            } catch (IOException e) {
                unreadable = new IOException("cannot read " + folder.resolve(name) + " (" + e + ")", e);
            } catch (GeneralSecurityException | MalformedException e) {
                LOG.warn(
                        "{} is damaged, so its copies or the peers must supply it: {}",
                        folder.resolve(name),
                        e.toString());
            }
        }
        if (unreadable != null && !anyIsSound) {
            throw unreadable;
        }
    }

    /** Puts a backup's lists in a new data folder. The replica checks their signatures when it starts. */
    public static void restore(Path folder, List<byte[]> lists) throws IOException {
        writePem(folder, lists);
    }

    static @Nullable X509CRL decode(byte[] bytes) {
        try {
            return (X509CRL) CertificateFactory.getInstance("X.509").generateCRL(new ByteArrayInputStream(bytes));
        } catch (GeneralSecurityException | RuntimeException _) {
            // Whatever a peer's bytes make the parser throw, it must not stop the replica.
            return null;
        }
    }

    /** The lists that a restart would find. */
    Set<X509CRL> durable() {
        return durable;
    }

    /** Writes each file that this run has yet to give these lists. Call it again, since the disk may refuse some. */
    void save(Set<X509CRL> lists) {
        for (String name : NAMES) {
            try {
                if (!lists.equals(writtenByName.get(name)) && write(name, RevocationLists.encode(lists))) {
                    writtenByName.put(name, lists);
                    durable = lists;
                }
            } catch (IOException | UncheckedIOException | DiskFullException e) {
                LOG.debug("cannot save {} yet", folder.resolve(name), e);
                // This file may be torn, so the next may be the only sound one.
                return;
            }
        }
    }

    private List<X509CRL> read(String name) throws IOException, GeneralSecurityException {
        Path file = folder.resolve(name);
        if (name.equals(Pem.REVOKED)) {
            return Pem.readRevocations(file);
        }
        return ChecksummedFile.parse(new ByteReader(Files.readAllBytes(file)).sized(), in -> in.list(ByteReader::sized))
                .orElseThrow(() -> new MalformedException("its checksum is wrong"))
                .stream()
                .map(RevocationFiles::decode)
                .filter(Objects::nonNull)
                .toList();
    }

    /** Returns false if the file has no room for them, and is unchanged. */
    private boolean write(String name, List<byte[]> lists) throws IOException {
        if (name.equals(Pem.REVOKED)) {
            writePem(folder, lists);
            return true;
        }
        byte[] body = ChecksummedFile.toBytes(new ByteWriter().list(lists, (list, out) -> out.sized(list)));
        byte[] contents = new ByteWriter().sized(body).toBytes();
        var disk = new FileDisk(folder);
        String next = name + ".next";
        if (DiskRoom.suffices(() -> {
            disk.reserve(next, contents.length + SPARE_BYTES);
            overwrite(disk, next, contents);
            disk.rename(next, name);
            disk.syncFolder();
        })) {
            return true;
        }
        return disk.list().contains(name) && overwrite(disk, name, contents);
    }

    private static boolean overwrite(FileDisk disk, String name, byte[] contents) {
        try (Disk.File file = disk.openExisting(name)) {
            if (file.size() < contents.length) {
                return false;
            }
            file.write(0, contents);
            file.sync();
            return true;
        }
    }

    private static void writePem(Path folder, List<byte[]> lists) throws IOException {
        if (!lists.isEmpty()) {
            Pem.write(
                    folder.resolve(Pem.REVOKED),
                    lists.stream().map(list -> Pem.encode("X509 CRL", list)).collect(joining()));
        }
    }
}
