package tideline.simulator.world;

import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tideline.base.disk.Disk;
import tideline.clock.Lineage;
import tideline.files.content.CopyKind;
import tideline.files.content.CopyName;
import tideline.files.content.FileFolder;
import tideline.log.Log;
import tideline.log.SalvagedLog;
import tideline.log.outbox.Outbox;
import tideline.simulator.audit.StoreImage;
import tideline.simulator.model.StoreContents;
import tideline.simulator.model.WriteSet;
import tideline.sync.host.FeatureLevel;
import tideline.sync.metadata.MetadataFile;
import tideline.sync.metadata.ReplicaMetadata;
import tideline.sync.migration.RestoredLevel;
import tideline.sync.trust.BackupProofs;
import tideline.sync.trust.SignedMapFile;
import tideline.testkit.MemoryDisk;

/**
 * What outlives a process: its disk, the flushed part of its store, and what the audits know about them.
 *
 * @param setAside earlier logs that were damaged, oldest first
 * @param held all that the disk is known to hold durably, and so must still hold at the next start
 * @param neverRestored whether it started empty, and has yet to catch up from a depot
 */
public record DiskImage(
        MemoryDisk disk, StoreImage store, List<MemoryDisk> setAside, WriteSet held, boolean neverRestored) {
    /** Begins the names of the outbox's files. */
    public static final String OUTBOX = "outbox/";

    private static final String FILES = "files/";

    public static final String RANGE_INDEX = "range-index/";

    private static final int ZEROED_BYTES = 16;

    public static DiskImage blank() {
        return new DiskImage(new MemoryDisk(), new StoreImage.Blank(), List.of(), WriteSet.EMPTY, true);
    }

    /** What {@code tideline restore} makes of a backup of a running replica. The store becomes the stand-in. */
    public static DiskImage restoredFromBackupOf(Machine source) {
        return restoredFromBackupOf(source, source.settings().name());
    }

    /** The same, with {@code --name}. */
    public static DiskImage restoredFromBackupOf(Machine source, String name) {
        SimulatedProcess process = source.process();
        BackupProofs proofs = source.replica().backupProofs();
        StoreContents shown = process.store().shown();
        var image = new DiskImage(new MemoryDisk(), new StoreImage.InMemory(shown), List.of(), shown.writes(), false);
        if (MetadataFile.load(source.disk().copy()) instanceof ReplicaMetadata metadata) {
            metadata.forNewLog().save(image.disk);
        }
        var lineage = new Lineage();
        try (Log log = Log.open(image.disk, lineage, source.limits());
                Outbox outbox = Outbox.open(
                        image.outboxFolder(), lineage, source.limits().segmentBytes())) {
            IntStream.range(0, process.lineage().size())
                    .mapToObj(process.lineage()::get)
                    .flatMap(Stream::ofNullable)
                    .forEach(lineage::add);
            log.saveLineage();
            log.raise(process.store().applied());
            process.outbox()
                    .forEach(entry -> outbox.keep(
                            List.of(BackupProofs.toRestore(proofs.toBackUp(entry.parcel()), name, lineage))));
        }
        SignedMapFile.restore(
                image.outboxFolder(), proofs.signedMaps(process.store().applied()));
        source.fileFolder()
                .copies()
                .filter(copy -> copy.kind().isWhole())
                .forEach(copy -> image.disk.replace(
                        FILES + new CopyName(copy.id(), CopyKind.UNSENT).path(),
                        Objects.requireNonNull(source.fileFolder().top().readAll(copy.path()))));
        RestoredLevel.leaveIn(image.disk, FeatureLevel.reached(process.outbox().root()));
        return image;
    }

    public Disk outboxFolder() {
        return new Subfolder(disk, OUTBOX);
    }

    Disk rangeIndexFolder() {
        return new Subfolder(disk, RANGE_INDEX);
    }

    /** @param wrap is given its top */
    FileFolder fileFolder(UnaryOperator<Disk> wrap) {
        Disk top = wrap.apply(new Subfolder(disk, FILES));
        return new FileFolder(top, name -> new Subfolder(top, name + "/"));
    }

    void rot(CopyName copy, long offset) {
        disk.flipBit(FILES + copy.path(), offset);
    }

    /** Draws nothing unless there is such a file. */
    void rotRangeIndex(RandomGenerator random) {
        List<String> files = disk.list().stream()
                .filter(name -> name.startsWith(RANGE_INDEX) && disk.sizeOf(name) > 0)
                .toList();
        if (!files.isEmpty()) {
            String file = files.get(random.nextInt(files.size()));
            disk.flipBit(file, random.nextLong(disk.sizeOf(file)));
        }
    }

    static void deleteOutbox(MemoryDisk disk) {
        disk.list().stream().filter(name -> name.startsWith(OUTBOX)).forEach(disk::delete);
    }

    DiskImage copy() {
        return new DiskImage(
                disk.copy(),
                store.copy(),
                setAside.stream().map(MemoryDisk::copy).toList(),
                held,
                neverRestored);
    }

    DiskImage withoutStore() {
        return new DiskImage(disk, new StoreImage.Blank(), setAside, held, neverRestored);
    }

    /** The log is deleted, and not set aside. */
    DiskImage withoutLogAndStore() {
        return new DiskImage(
                withLogDamaged(_ -> {}).disk, new StoreImage.Blank(), setAside, WriteSet.EMPTY, neverRestored);
    }

    /** Zeroes some bytes of the log, and sets it aside as a server does that meets such damage when it starts. */
    DiskImage withLogDamaged(RandomGenerator random) {
        List<String> segments = disk.list().stream()
                .filter(name -> name.matches("[0-9]+\\.(log|packed)"))
                .toList();
        if (segments.isEmpty()) {
            return this;
        }
        int fromEnd = random.nextInt(1 + random.nextInt(segments.size()));
        return withLogDamaged(damaged -> zeroSomeBytes(damaged, segments.get(segments.size() - 1 - fromEnd), random));
    }

    /** @param suffix ends the names of one of the two copies */
    void damageOutboxCopy(String suffix, RandomGenerator random) {
        List<String> files = disk.list().stream()
                .filter(name -> name.startsWith(OUTBOX) && name.endsWith(suffix) && disk.sizeOf(name) >= ZEROED_BYTES)
                .toList();
        if (files.isEmpty()) {
            return;
        }
        String file = files.get(random.nextInt(files.size()));
        if (random.nextBoolean()) {
            zeroSomeBytes(disk, file, random);
        } else {
            disk.delete(file);
            disk.syncFolder();
        }
    }

    private static void zeroSomeBytes(MemoryDisk disk, String name, RandomGenerator random) {
        try (Disk.File file = disk.open(name)) {
            // Mostly near the end, where the writes are that few others have.
            long last = Math.max(0, file.size() - ZEROED_BYTES);
            file.write(last - random.nextLong(1 + random.nextLong(1 + last)), new byte[ZEROED_BYTES]);
            file.sync();
        }
    }

    DiskImage withLogDamaged(Consumer<MemoryDisk> damage) {
        MemoryDisk damaged = disk.copy();
        damage.accept(damaged);
        MemoryDisk successor = damaged.copy();
        for (String name : damaged.list()) {
            (Stream.of(OUTBOX, FILES, RANGE_INDEX).anyMatch(name::startsWith) ? damaged : successor).delete(name);
        }
        successor.syncFolder();
        if (MetadataFile.load(damaged) instanceof ReplicaMetadata metadata) {
            metadata.afterDamage().save(successor);
        }
        new SalvagedLog(damaged).passLineageTo(successor);
        return new DiskImage(
                successor,
                store,
                Stream.concat(setAside.stream(), Stream.of(damaged)).toList(),
                WriteSet.EMPTY,
                neverRestored);
    }
}
