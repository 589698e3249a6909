package tideline.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tideline.base.disk.Disk;
import tideline.base.disk.FileDisk;
import tideline.base.disk.ReadRefusedException;
import tideline.log.ByteRepair;
import tideline.log.LogDamagedException;
import tideline.server.disk.Quarantine;
import tideline.store.api.StoreDamagedException;
import tideline.store.rocks.TableEnds;
import tideline.store.rocks.TableRemains;

/** Repairs or sets aside what a start cannot use. Nothing here deletes a write. */
final class DamageAtStart {
    private static final Logger LOG = LoggerFactory.getLogger(DamageAtStart.class);

    /** Many refusals pass. Setting the log aside may cost peers a snapshot, but the store costs a train its records. */
    private static final Duration PATIENCE_WITH_LOG = Duration.ofSeconds(1);

    private static final Duration PATIENCE_WITH_STORE = Duration.ofSeconds(20);
    private static final Duration PAUSE = Duration.ofMillis(500);

    /** Enough to repair the log and then set aside both parts. A disk that needs more spoils what it is given. */
    private static final int MOST_REPAIRS = 4;

    private final DataFolder folder;
    private Duration waited = Duration.ZERO;
    private int repairs;

    DamageAtStart(DataFolder folder) {
        this.folder = folder;
    }

    boolean mayGoOn() {
        return repairs < MOST_REPAIRS;
    }

    void repairLog(LogDamagedException damage) throws IOException {
        int repaired;
        try {
            repaired = ByteRepair.repair(new FileDisk(folder.log()));
        } catch (ReadRefusedException refusal) {
            onRefusal(refusal);
            return;
        }
        if (repaired > 0) {
            noteRepairing();
            LOG.warn("{}; repaired {} wrong bytes, but check the disk", damage.getMessage(), repaired);
        } else {
            setLogAside(String.valueOf(damage.getMessage()));
        }
    }

    /** Throws it again if several files refuse, since it is then the device that has failed, and not a sector. */
    void onRefusal(ReadRefusedException refusal) throws IOException {
        if (triesAgain(PATIENCE_WITH_LOG)) {
            return;
        }
        if (severalRefuse(folder.log(), _ -> true)) {
            throw refusal;
        }
        setLogAside("the disk will not read some of the log (" + refusal.getMessage() + ")");
    }

    /** Returns whether any table has been repaired. */
    static boolean restoreTableEnds(DataFolder folder) {
        List<String> repaired =
                Quarantine.isCondemned(folder.store()) ? List.of() : new TableEnds(folder.store()).restore();
        repaired.forEach(
                table -> LOG.warn("the end of {} was damaged, and is restored from its copy; check the disk", table));
        if (!repaired.isEmpty()) {
            folder.damageDate().setToNow();
        }
        return !repaired.isEmpty();
    }

    void repairStore(StoreDamagedException damage) throws IOException {
        if (restoreTableEnds(folder)) {
            noteRepairing();
            return;
        }
        if (damage.mayPass() && triesAgain(PATIENCE_WITH_STORE)) {
            return;
        }
        if (damage.mayPass() && severalRefuse(folder.store(), name -> name.endsWith(".sst"))) {
            throw damage;
        }
        noteRepairing();
        LOG.error("{}; setting the store aside, to be rebuilt", damage.getMessage());
        UnloggedWrites.await(folder, TableRemains.tablesIn(folder.store()));
        folder.quarantine().takeStore(folder.store());
    }

    private void noteRepairing() {
        repairs++;
        folder.damageDate().setToNow();
    }

    private boolean triesAgain(Duration patience) {
        boolean tries = waited.compareTo(patience) < 0;
        waited = tries ? waited.plus(PAUSE) : Duration.ZERO;
        LockSupport.parkNanos(tries ? PAUSE.toNanos() : 0);
        return tries;
    }

    private void setLogAside(String problem) throws IOException {
        noteRepairing();
        LOG.error("{}; setting the log aside, to take back what can be read", problem);
        // The new log gives the same positions to other writes.
        Files.deleteIfExists(folder.runs());
        folder.quarantine().takeLog(folder.log());
    }

    private static boolean severalRefuse(Path part, Predicate<String> isCounted) {
        Disk disk = new FileDisk(part);
        return disk.list().stream()
                        .filter(isCounted)
                        .filter(name -> refuses(disk, name))
                        .limit(2)
                        .count()
                > 1;
    }

    private static boolean refuses(Disk disk, String name) {
        try (Disk.File file = disk.openToRead(name)) {
            if (file != null) {
                file.read(0, 1);
            }
            return false;
        } catch (ReadRefusedException _) {
            return true;
        }
    }
}
