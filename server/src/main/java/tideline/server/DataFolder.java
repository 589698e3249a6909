package tideline.server;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tideline.base.disk.DiskFullException;
import tideline.base.disk.FileDisk;
import tideline.base.disk.FileTrees;
import tideline.files.content.FileFolder;
import tideline.server.backup.ImportNotes;
import tideline.server.certs.RevocationFiles;
import tideline.server.disk.DamageDate;
import tideline.server.disk.DiskReserve;
import tideline.server.disk.FolderLock;
import tideline.server.disk.Quarantine;
import tideline.store.rocks.RocksPaths;
import tideline.sync.host.DiskRoom;

/**
 * A replica's folder, locked against other processes for as long as this is open.
 *
 * <pre>
 * replica.properties   the folder's format version, and the name of the replica that owns it
 * replica.copy         the same, with a checksum
 * lock                 empty; locked as well as the folder, for older releases, and for file systems that lock only files
 * own-puts             the records that were put here since restoring began, while that lasts
 * rules                a copy of the collections' rules, for a store that is emptied or damaged
 * runs                 where in the log each recent start began, for the change feed
 * revoked.pem          every revocation that it has learnt, if there are any
 * revoked.copy-*       two copies of those, with room for more on a full disk
 * scope                only if it has had a scope
 * reserve              room for the next start, should the disk fill
 * restore-unfinished   empty; only while a backup is being restored here, or if that was cut short
 * log/  outbox/  store/  files/
 * indexes/             only if there are any; derived from the store, so it may be deleted while the replica is stopped
 * range-index/         only on a depot with scoped trains; derived from the log, so it may be deleted at any time
 * damage-found         only after damage: when a start last found some
 * salvage/             only after damage: what was set aside
 * </pre>
 */
public final class DataFolder implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(DataFolder.class);

    /** POSIX drops a process's lock when any of its handles on the file closes, so a second must never be opened. */
    private static final Set<Path> HELD_BY_THIS_PROCESS = ConcurrentHashMap.newKeySet();

    private static final String RESTORE_UNFINISHED = "restore-unfinished";

    private final Path path;
    private final @Nullable FileChannel lock;
    private final DamageDate damageDate;
    private final FolderLock folderLock = new FolderLock();
    private @Nullable FolderIdentity identity;

    private DataFolder(Path path, boolean setsUp) throws IOException, StartupException {
        this.path = path;
        damageDate = new DamageDate(path.resolve("damage-found"));
        if (!HELD_BY_THIS_PROCESS.add(path)) {
            throw inUse();
        }
        try {
            Path lockFile = path.resolve("lock");
            this.lock = setsUp || !Files.notExists(lockFile) ? FileChannel.open(lockFile, CREATE, WRITE) : null;
        } catch (IOException e) {
            HELD_BY_THIS_PROCESS.remove(path);
            throw e;
        }
    }

    /** Opens the folder of the replica with this name, and sets it up if it is new. */
    public static DataFolder open(Path path, String name) throws StartupException {
        return open(path, name, true);
    }

    /** Opens a replica's folder, and creates none of the parts that it lacks. */
    public static DataFolder openAsItIs(Path path) throws IOException, StartupException {
        return open(path, ownerOf(path), false);
    }

    private static DataFolder open(Path path, String name, boolean setsUp) throws StartupException {
        try {
            RocksPaths.requireReachable(path);
            var folder = new DataFolder(createIfAbsent(path).toRealPath(), setsUp);
            try {
                folder.claim(name, setsUp);
                return folder;
            } catch (IOException | StartupException | RuntimeException e) {
                folder.close();
                throw e;
            }
        } catch (IOException | UncheckedIOException | DiskFullException e) {
            throw new StartupException("cannot use " + path + " as the data folder: " + e, e);
        }
    }

    /** The name of the replica that a folder belongs to. */
    public static String ownerOf(Path path) throws IOException, StartupException {
        try {
            return FolderIdentity.of(path, null).name();
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    public String name() {
        return Objects.requireNonNull(identity).name();
    }

    /** False for a folder from an older release, whose fleet may have replicas that cannot take a whole snapshot. */
    boolean reclaimsByDefault() {
        return Objects.requireNonNull(identity).reclaimsByDefault();
    }

    /** Whether {@code replica.properties} has changed since the replica last started. */
    public boolean isIdentityInDoubt() {
        return FolderIdentity.isInDoubt(new FileDisk(path));
    }

    /** For a replica that is starting. Puts right whichever of its two identity files needs it, if there is room. */
    void repairIdentity() {
        try {
            if (Objects.requireNonNull(identity).save(new FileDisk(path))) {
                LOG.warn("{} was damaged, and is written again from its copy; check the disk", FolderIdentity.FILE);
            }
        } catch (DiskFullException _) {
            // A later start will.
        }
    }

    /** False for the folder of a release that has no outbox. */
    public boolean mustHaveOutbox() {
        return Objects.requireNonNull(identity).hasOutbox();
    }

    /** Shuts out earlier releases, once the folder has been migrated. Returns false if there is no room to. */
    boolean raiseFormat() {
        FolderIdentity upgraded = Objects.requireNonNull(identity).upgraded();
        if (!upgraded.equals(identity) && DiskRoom.suffices(() -> upgraded.save(new FileDisk(path)))) {
            identity = upgraded;
        }
        return upgraded.equals(identity);
    }

    public Path log() {
        return path.resolve("log");
    }

    public Path files() {
        return path.resolve("files");
    }

    /** Makes it if it is not there. If the disk refuses that, each upload tries again, since records must go on. */
    public FileFolder openFiles() {
        FileDisk top;
        try {
            top = new FileDisk(files());
        } catch (UncheckedIOException | DiskFullException _) {
            top = FileDisk.optional(files());
        }
        return new FileFolder(top, name -> new FileDisk(files().resolve(name)));
    }

    public Path outbox() {
        return path.resolve("outbox");
    }

    public Path store() {
        return path.resolve("store");
    }

    Path owedByCopies() {
        return path.resolve("owed");
    }

    Path importedOriginals() {
        return path.resolve("imported");
    }

    public ImportNotes importNotes() {
        return new ImportNotes(List.of(owedByCopies(), importedOriginals()));
    }

    public Quarantine quarantine() {
        return new Quarantine(path.resolve("salvage"));
    }

    /** Until {@link #finishRestore}, nothing else can open the folder, even after a crash. */
    public void beginRestore(List<byte[]> revocations) throws IOException {
        new FileDisk(path).replace(RESTORE_UNFINISHED, new byte[0]);
        RevocationFiles.restore(path, revocations);
    }

    public void finishRestore() throws IOException {
        Files.delete(path.resolve(RESTORE_UNFINISHED));
        force(path);
    }

    /** Such a folder may have a backup's records without its parcels, and could then never deliver them. */
    public static void requireNoUnfinishedRestore(Path path) throws StartupException {
        if (FileTrees.children(path).contains(path.resolve(RESTORE_UNFINISHED))) {
            throw new StartupException("a restore into " + path
                    + " has not finished. If it was stopped, empty that folder and restore again");
        }
    }

    /** Undoes the setting up of a new folder. */
    public void erase() {
        RevocationFiles.NAMES.forEach(name -> FileTrees.delete(path.resolve(name)));
        for (Path part : List.of(
                store(),
                log(),
                outbox(),
                files(),
                path.resolve(FolderIdentity.FILE),
                path.resolve(FolderIdentity.COPY),
                path.resolve(RESTORE_UNFINISHED),
                path.resolve("lock"))) {
            FileTrees.delete(part);
        }
    }

    DiskReserve reserve() {
        return new DiskReserve(path);
    }

    public Path rangeIndex() {
        return path.resolve("range-index");
    }

    Path indexes() {
        return path.resolve("indexes");
    }

    Path putsWhileRestoring() {
        return path.resolve("own-puts");
    }

    DamageDate damageDate() {
        return damageDate;
    }

    Path runs() {
        return path.resolve("runs");
    }

    @Override
    public void close() throws IOException {
        folderLock.close();
        if (lock != null) {
            lock.close();
        }
        HELD_BY_THIS_PROCESS.remove(path);
    }

    private void claim(String name, boolean setsUp) throws IOException, StartupException {
        if (!folderLock.tryLock(path) || (lock != null && lock.tryLock() == null) || isStoreLocked()) {
            throw inUse();
        }
        requireNoUnfinishedRestore(path);
        if (setsUp
                && Files.notExists(path.resolve(FolderIdentity.FILE))
                && Files.notExists(log())
                && Files.notExists(store())) {
            writeIdentity(name);
        }
        identity = FolderIdentity.of(path, name);
        String owner = identity.name();
        if (!owner.equals(name)) {
            throw new StartupException("the data folder " + path + " belongs to the replica named " + owner + ", not "
                    + name + "; check --name and --data");
        }
        if (setsUp) {
            Files.createDirectories(log());
            Files.createDirectories(store());
            // Nothing in the log is durable until the folders above it are.
            force(path);
        }
    }

    /** By an older release, which does not lock the folder, and whose file {@code lock} somebody has deleted. */
    private boolean isStoreLocked() throws IOException {
        try (FileChannel rocksLock = FileChannel.open(store().resolve("LOCK"), WRITE)) {
            return rocksLock.tryLock() == null;
        } catch (NoSuchFileException _) {
            return false;
        }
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
        FolderIdentity.ofNewFolder(name).save(new FileDisk(path));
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
