package tideline.simulator.world;

import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import tideline.base.disk.Disk;
import tideline.log.SalvagedLog;
import tideline.simulator.audit.StoreImage;
import tideline.simulator.model.WriteSet;
import tideline.sync.metadata.Memo;
import tideline.sync.metadata.ReplicaMetadata;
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

    private static final int ZEROED_BYTES = 16;

    public static DiskImage blank() {
        return new DiskImage(new MemoryDisk(), new StoreImage.Blank(), List.of(), WriteSet.EMPTY, true);
    }

    public Disk outboxFolder() {
        return new Subfolder(disk, OUTBOX);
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

    /** Zeroes some bytes of the log, and sets it aside as a server does that meets such damage when it starts. */
    DiskImage withLogDamaged(RandomGenerator random) {
        List<String> segments = disk.list().stream()
                .filter(name -> name.matches("[0-9]+\\.(log|packed)"))
                .toList();
        if (segments.isEmpty()) {
            return this;
        }
        int fromEnd = random.nextInt(1 + random.nextInt(segments.size()));
        return withLogDamaged(damaged -> {
            try (Disk.File segment = damaged.open(segments.get(segments.size() - 1 - fromEnd))) {
                // Mostly near the end, where the writes are that few others have.
                long last = Math.max(0, segment.size() - ZEROED_BYTES);
                segment.write(last - random.nextLong(1 + random.nextLong(1 + last)), new byte[ZEROED_BYTES]);
                segment.sync();
            }
        });
    }

    DiskImage withLogDamaged(Consumer<MemoryDisk> damage) {
        MemoryDisk damaged = disk.copy();
        damage.accept(damaged);
        MemoryDisk successor = damaged.copy();
        for (String name : damaged.list()) {
            (name.startsWith(OUTBOX) ? damaged : successor).delete(name);
        }
        successor.syncFolder();
        if (Memo.load(damaged) instanceof ReplicaMetadata metadata) {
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
