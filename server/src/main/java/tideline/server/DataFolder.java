package tideline.server;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.io.StringReader;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import tideline.base.disk.FileTrees;
import tideline.server.disk.DiskReserve;
import tideline.server.disk.FolderLock;
import tideline.server.disk.Quarantine;

/**
 * A replica's folder, locked against other processes for as long as this is open.
 *
 * <pre>
 * replica.properties   the folder's format version, and the name of the replica that owns it
 * lock                 empty; locked as well as the folder, for older releases, and for file systems that lock only files
 * own-puts             the records that were put here since restoring began, while that lasts
 * runs                 where in the log each recent start began, for the change feed
 * revoked.pem          every revocation that it has learnt, if there are any
 * reserve              room for the next start, should the disk fill
 * log/  store/
 * indexes/             only if there are any; derived from the store, so it may be deleted while the replica is stopped
 * salvage/             only after damage: what was set aside
 * </pre>
 */
public final class DataFolder implements Closeable {
    /** Rises with any format inside the folder, or an older block would be taken for damage and set aside. */
    private static final String FORMAT = "2";

    /** A line that folders lack if they were made by a release that never reclaimed. */
    private static final String RECLAIMS = "reclaims=true";

    private static final String IDENTITY = "replica.properties";

    /** POSIX drops a process's lock when any of its handles on the file closes, so a second must never be opened. */
    private static final Set<Path> HELD_BY_THIS_PROCESS = ConcurrentHashMap.newKeySet();

    private final Path path;
    private final FileChannel lock;
    private final FolderLock folderLock = new FolderLock();

    private DataFolder(Path path) throws IOException, StartupException {
        this.path = path;
        if (!HELD_BY_THIS_PROCESS.add(path)) {
            throw inUse();
        }
        try {
            this.lock = FileChannel.open(path.resolve("lock"), CREATE, WRITE);
        } catch (IOException e) {
            HELD_BY_THIS_PROCESS.remove(path);
            throw e;
        }
    }

    /** Opens the folder of the replica with this name, and sets it up if it is new. */
    public static DataFolder open(Path path, String name) throws StartupException {
        try {
            var folder = new DataFolder(createIfAbsent(path).toRealPath());
            try {
                folder.claim(name);
                return folder;
            } catch (IOException | StartupException e) {
                folder.close();
                throw e;
            }
        } catch (IOException e) {
            throw new StartupException("cannot use " + path + " as the data folder: " + e, e);
        }
    }

    /** The name of the replica that a folder belongs to. */
    public static String ownerOf(Path path) throws IOException, StartupException {
        Path file = path.resolve(IDENTITY);
        if (!Files.exists(file)) {
            throw new StartupException(path + " has no " + IDENTITY + ", so it is not a replica's data folder");
        }
        var identity = new Properties();
        identity.load(new StringReader(
                Files.readString(file, StandardCharsets.ISO_8859_1).replace('\\', '/')));
        String format = identity.getProperty("format", "none");
        if (!format.equals(FORMAT)) {
            throw new StartupException("the data folder " + path + " has the unknown format version " + format
                    + "; this release reads version " + FORMAT + ", so run the release that wrote it");
        }
        return identity.getProperty("name", "");
    }

    /** False for a folder from an older release, whose fleet may have replicas that cannot take a whole snapshot. */
    boolean reclaimsByDefault() throws IOException {
        return Files.readAllLines(path.resolve(IDENTITY), StandardCharsets.ISO_8859_1)
                .contains(RECLAIMS);
    }

    public Path log() {
        return path.resolve("log");
    }

    public Path store() {
        return path.resolve("store");
    }

    public Quarantine quarantine() {
        return new Quarantine(path.resolve("salvage"));
    }

    /** Undoes the setting up of a new folder. */
    public void erase() {
        for (Path part : List.of(store(), log(), path.resolve(IDENTITY), path.resolve("lock"))) {
            FileTrees.delete(part);
        }
    }

    DiskReserve reserve() {
        return new DiskReserve(path);
    }

    Path indexes() {
        return path.resolve("indexes");
    }

    Path putsWhileRestoring() {
        return path.resolve("own-puts");
    }

    Path runs() {
        return path.resolve("runs");
    }

    @Override
    public void close() throws IOException {
        folderLock.close();
        lock.close();
        HELD_BY_THIS_PROCESS.remove(path);
    }

    private void claim(String name) throws IOException, StartupException {
        if (!folderLock.tryLock(path) || lock.tryLock() == null) {
            throw inUse();
        }
        if (!Files.exists(path.resolve(IDENTITY)) && !Files.exists(log()) && !Files.exists(store())) {
            writeIdentity(name);
        }
        String owner = ownerOf(path);
        if (!owner.equals(name)) {
            throw new StartupException("the data folder " + path + " belongs to the replica named " + owner + ", not "
                    + name + "; check --name and --data");
        }
        Files.createDirectories(log());
        Files.createDirectories(store());
        // Nothing in the log is durable until the folders above it are.
        force(path);
    }

    /** It will hold every record, so only its owner may enter. One that the operator made is left as it is. */
    private static Path createIfAbsent(Path path) throws IOException {
        if (Files.isDirectory(path)) {
            return path;
        }
        return Files.setPosixFilePermissions(
                Files.createDirectories(path), PosixFilePermissions.fromString("rwx------"));
    }

    private void writeIdentity(String name) throws IOException {
        Path draft = path.resolve(IDENTITY + ".draft");
        Files.writeString(draft, "format=" + FORMAT + "\nname=" + name + "\n" + RECLAIMS + "\n");
        force(draft);
        Files.move(draft, path.resolve(IDENTITY), StandardCopyOption.ATOMIC_MOVE);
        for (Path folder = path; folder != null && Files.isWritable(folder); folder = folder.getParent()) {
            force(folder);
        }
    }

    private static void force(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, READ)) {
            channel.force(true);
        }
    }

    private StartupException inUse() {
        return new StartupException("the data folder " + path + " is in use by another process; stop that one first");
    }
}
