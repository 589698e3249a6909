package tideline.server.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import tideline.base.disk.Disk;
import tideline.base.disk.DiskFullException;
import tideline.base.disk.FileDisk;
import tideline.base.disk.FileTrees;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.log.Log;
import tideline.log.SalvagedLog;
import tideline.sync.commit.IdempotencyRecordFile;
import tideline.sync.metadata.MetadataFile;
import tideline.sync.metadata.ReplicaMetadata;

/**
 * Where a damaged log or store is set aside, as {@code 0001-log} or {@code 0002-store}, until all that it held is back.
 * Setting aside is one rename, so a crash leaves either the damage, which is found again, or a fresh start.
 */
public final class Quarantine {
    private static final String CONDEMNED = "DAMAGED";

    /** With a log's name, an empty file in a store that was set aside after that log had been given up. */
    private static final String AFTER = "after-";

    private final Path folder;

    public Quarantine(Path folder) {
        this.folder = folder;
    }

    /** For damage found by a read, since the store might open again without noticing it. */
    public static void condemn(Path store) {
        new FileDisk(store).open(CONDEMNED).close();
    }

    public static boolean isCondemned(Path store) {
        return Files.exists(store.resolve(CONDEMNED));
    }

    public void takeLog(Path log) throws IOException {
        take(log, "log");
    }

    public void takeStore(Path store) throws IOException {
        noteGivenUpLogs(new FileDisk(store));
        take(store, "store");
    }

    /** Sets some of a store's tables aside, as if they were a store of their own. */
    public void takeTables(List<Path> tables) throws IOException {
        Path place = nextPlace("store");
        Disk aside = new FileDisk(place);
        noteGivenUpLogs(aside);
        for (Path table : tables) {
            Files.move(table, place.resolve(table.getFileName()), StandardCopyOption.ATOMIC_MOVE);
        }
        aside.syncFolder();
    }

    /** Records writes that no log here names, such as a store's. In the first place, since the last log is the one to refill from. */
    public void awaitWrites(ClockMap writes) {
        Disk standIn = new FileDisk(folder.resolve("0000-log"));
        // These writes have not been printed, and must not pass for given up with earlier ones.
        for (int number = 1; new SalvagedLog(standIn).wasPrinted(); number++) {
            standIn = new FileDisk(folder.resolve("0000-" + number + "-log"));
        }
        List<Tag> all = new ArrayList<>(new SalvagedLog(standIn).known().heads());
        all.addAll(writes.heads());
        SalvagedLog.standIn(standIn, ClockMap.of(all));
        new FileDisk(folder).syncFolder();
    }

    /** Likewise, for a store that cannot say. Only an operator will delete it. */
    public void awaitUnknownWrites() {
        SalvagedLog.standInForUnknown(new FileDisk(nextPlace("log")));
        new FileDisk(folder).syncFolder();
    }

    /** The writes that only the stores here had, on this disk. Reads every segment. */
    public List<ClockMap> onlyInStores(Lineage lineage) {
        return logs().stream()
                .map(log -> log.onlyInStore(lineage))
                .filter(map -> !map.isEmpty())
                .toList();
    }

    /** Whether a store here takes room that its successor needs, and the logs here name all that it holds. */
    public boolean crowdsTheDisk() {
        return hasStoreInTheWay() && logs().stream().allMatch(SalvagedLog::isAccountedFor);
    }

    public boolean hasStoreInTheWay() {
        return stores().stream().anyMatch(this::isInTheWay);
    }

    /** Deletes such stores. Even a damaged one may be the last copy of its writes, so the caller must know of another. */
    public void makeRoom() {
        setAside("store").stream().filter(this::isInTheWay).forEach(FileTrees::delete);
    }

    /** Oldest first. */
    public List<Path> stores() {
        return setAside("store");
    }

    /** The logs that were given up once this store was here, and so with it. Any earlier ones name writes that only it has. */
    public List<SalvagedLog> givenUpWith(Path store) {
        return givenUpLogs()
                .filter(log -> Files.notExists(store.resolve(AFTER + log.getFileName())))
                .map(log -> new SalvagedLog(new FileDisk(log)))
                .toList();
    }

    /** Where {@code tideline salvage} puts the lines that may be wrong, unless it is told otherwise. */
    public Path reviewFile() {
        return folder.resolve("review.ndjson");
    }

    public boolean isEmpty() {
        return Files.notExists(folder);
    }

    /** Oldest first. */
    public List<SalvagedLog> logs() {
        boolean hasStore = !stores().isEmpty();
        return logDisks().stream().map(disk -> new SalvagedLog(disk, hasStore)).toList();
    }

    /** Hands a log that has not begun what its predecessor knew of the fleet, of the lineage and of requests' keys. */
    public void bequeath(Path logFolder) throws IOException {
        List<Path> predecessors = setAside("log");
        if (!predecessors.isEmpty() && !Log.exists(new FileDisk(logFolder))) {
            bequeath(predecessors.getLast(), logFolder);
        }
    }

    /** Likewise, from a log that is not here. */
    public static void bequeath(Path predecessorFolder, Path logFolder) throws IOException {
        Disk predecessor = new FileDisk(predecessorFolder);
        Disk log = new FileDisk(logFolder);
        if (MetadataFile.load(predecessor) instanceof ReplicaMetadata metadata) {
            metadata.afterDamage().save(log);
        }
        passLineage(predecessorFolder, logFolder);
        // They are moved, since a copy would lack whatever the disk refuses just now.
        IdempotencyRecordFile.setAside(predecessor);
        for (Path file : FileTrees.children(predecessorFolder)) {
            if (IdempotencyRecordFile.holdsIdempotencyRecords(file.getFileName().toString())) {
                Files.move(file, logFolder.resolve(file.getFileName()), StandardCopyOption.ATOMIC_MOVE);
            }
        }
        log.syncFolder();
    }

    /** Deletes everything, unless a log here still has writes that this disk or every other lacks. Returns whether it is empty. */
    public boolean clearIfSpent() {
        if (logDisks().stream().anyMatch(Log::exists)) {
            return false;
        }
        FileTrees.delete(folder);
        return true;
    }

    /** A new file leaves a doubtful part of the disk behind. But a large fleet's lineage outgrows the reserve for a start. */
    private static void passLineage(Path predecessorFolder, Path logFolder) throws IOException {
        Path own = predecessorFolder.resolve(SalvagedLog.LINEAGE);
        Path passed = logFolder.resolve(SalvagedLog.LINEAGE);
        if (Files.notExists(own) && Files.exists(passed)) {
            return;
        }
        var predecessor = new SalvagedLog(new FileDisk(predecessorFolder));
        try {
            predecessor.passLineageTo(new FileDisk(logFolder));
        } catch (DiskFullException full) {
            if (!predecessor.hasWholeLineage()) {
                throw full;
            }
            Files.move(own, passed, StandardCopyOption.ATOMIC_MOVE);
        }
    }

    private void noteGivenUpLogs(Disk store) {
        givenUpLogs().forEach(log -> store.replace(AFTER + log.getFileName(), new byte[0]));
    }

    private Stream<Path> givenUpLogs() {
        return setAside("log").stream().filter(log -> SalvagedLog.wasGivenUp(new FileDisk(log)));
    }

    private boolean isInTheWay(Path store) {
        return FileTrees.sizeBytes(store) > new FileDisk(folder).usableBytes() / 2;
    }

    private List<Disk> logDisks() {
        return setAside("log").stream().<Disk>map(FileDisk::new).toList();
    }

    private List<Path> setAside(String kind) {
        return FileTrees.children(folder).stream()
                .filter(path -> path.toString().endsWith("-" + kind))
                .toList();
    }

    private void take(Path damaged, String kind) throws IOException {
        Files.move(damaged, nextPlace(kind), StandardCopyOption.ATOMIC_MOVE);
        new FileDisk(folder).syncFolder();
        // Makes the empty successor, and syncs the folder that both changed.
        new FileDisk(damaged).syncFolder();
    }

    private Path nextPlace(String kind) {
        int last = new FileDisk(folder)
                .list().stream()
                        .filter(name -> name.matches("[0-9]{4}-.*"))
                        .mapToInt(name -> Integer.parseInt(name.substring(0, 4)))
                        .max()
                        .orElse(0);
        return folder.resolve("%04d-%s".formatted(last + 1, kind));
    }
}
