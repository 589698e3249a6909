package tideline.server.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import tideline.log.Disk;
import tideline.log.FileDisk;
import tideline.log.Log;
import tideline.log.Salvage;
import tideline.sync.local.Memo;

/**
 * Where a damaged log or store is set aside, as {@code 0001-log} or {@code 0002-store}, until all that it held is back.
 * Setting aside is one rename, so a crash leaves either the damage, which is found again, or a fresh start.
 */
public final class Quarantine {
    private static final String CONDEMNED = "DAMAGED";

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

    /** A store holds nothing that the log or a peer never had, so it goes at once if its successor needs the room. */
    public void takeStore(Path store) throws IOException {
        Path aside = take(store, "store");
        if (Trees.sizeBytes(aside) > new FileDisk(folder).usableBytes() / 2) {
            Trees.delete(aside);
        }
    }

    /** Oldest first. */
    public List<Salvage> logs() throws IOException {
        return logDisks().stream().map(Salvage::new).toList();
    }

    /** Hands a log that has not begun what its predecessor knew of the fleet and of the lineage. */
    public void bequeath(Disk log) throws IOException {
        List<Disk> predecessors = logDisks();
        if (predecessors.isEmpty() || Log.exists(log)) {
            return;
        }
        if (Memo.load(predecessors.getLast()) instanceof Memo memo) {
            memo.forNewLog().save(log);
        }
        new Salvage(predecessors.getLast()).passLineageTo(log);
    }

    /** Deletes everything, unless a log here still has writes that the replica lacks. Returns whether it is empty. */
    public boolean clearIfSpent() throws IOException {
        if (logDisks().stream().anyMatch(Log::exists)) {
            return false;
        }
        Trees.delete(folder);
        return true;
    }

    private List<Disk> logDisks() throws IOException {
        return Trees.children(folder).stream()
                .filter(path -> path.toString().endsWith("-log"))
                .<Disk>map(FileDisk::new)
                .toList();
    }

    private Path take(Path damaged, String kind) throws IOException {
        Disk here = new FileDisk(folder);
        int last = here.list().stream()
                .filter(name -> name.matches("[0-9]{4}-.*"))
                .mapToInt(name -> Integer.parseInt(name.substring(0, 4)))
                .max()
                .orElse(0);
        Path aside = folder.resolve("%04d-%s".formatted(last + 1, kind));
        Files.move(damaged, aside, StandardCopyOption.ATOMIC_MOVE);
        here.syncFolder();
        // Makes the empty successor, and syncs the folder that both changed.
        new FileDisk(damaged).syncFolder();
        return aside;
    }
}
