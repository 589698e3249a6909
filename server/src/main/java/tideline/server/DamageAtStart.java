package tideline.server;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tideline.base.disk.Disk;
import tideline.base.disk.FileDisk;
import tideline.base.disk.FileTrees;
import tideline.base.disk.ReadRefusedException;
import tideline.clock.Lineage;
import tideline.log.ByteRepair;
import tideline.log.Log;
import tideline.log.LogDamagedException;
import tideline.log.LogInspection;
import tideline.store.api.StoreDamagedException;

/** Repairs or sets aside what a start cannot use. Nothing here deletes a write. */
final class DamageAtStart {
    private static final Logger LOG = LoggerFactory.getLogger(DamageAtStart.class);

    /** Many refusals pass, and setting aside costs peers a snapshot. */
    private static final int REFUSALS_BORNE = 2;

    private static final Duration PAUSE = Duration.ofMillis(500);

    private final DataFolder folder;
    private int refusals;

    DamageAtStart(DataFolder folder) {
        this.folder = folder;
    }

    void mendLog(LogDamagedException damage) throws IOException {
        int repaired;
        try {
            repaired = ByteRepair.mend(new FileDisk(folder.log()));
        } catch (ReadRefusedException refusal) {
            onRefusal(refusal);
            return;
        }
        if (repaired > 0) {
            LOG.warn("{}; repaired {} wrong bytes, but check the disk", damage.getMessage(), repaired);
        } else {
            setLogAside(String.valueOf(damage.getMessage()));
        }
    }

    /** Throws it again if several files refuse, since it is then the device that has failed, and not a sector. */
    void onRefusal(ReadRefusedException refusal) throws IOException {
        if (triesAgain()) {
            return;
        }
        Disk log = new FileDisk(folder.log());
        if (log.list().stream().filter(name -> refuses(log, name)).limit(2).count() > 1) {
            throw refusal;
        }
        setLogAside("the disk will not read some of the log (" + refusal.getMessage() + ")");
    }

    void mendStore(StoreDamagedException damage) throws IOException {
        if (damage.mayPass() && triesAgain()) {
            return;
        }
        LOG.error("{}; setting the store aside, to be rebuilt", damage.getMessage());
        if (!isStoreLogged()) {
            folder.quarantine().awaitUnknownWrites();
        }
        folder.quarantine().takeStore(folder.store());
    }

    private boolean triesAgain() {
        if (refusals++ < REFUSALS_BORNE) {
            LockSupport.parkNanos(PAUSE.toNanos());
            return true;
        }
        refusals = 0;
        return false;
    }

    private void setLogAside(String problem) throws IOException {
        LOG.error("{}; setting the log aside, to take back what can be read", problem);
        // The new log gives the same positions to other writes.
        Files.deleteIfExists(folder.runs());
        folder.quarantine().takeLog(folder.log());
    }

    /** False if the log is new, and so is silent on what the store's tables hold. */
    private boolean isStoreLogged() {
        Disk log = new FileDisk(folder.log());
        try {
            return !folder.quarantine().logs().isEmpty()
                    || FileTrees.children(folder.store()).stream()
                            .noneMatch(file -> file.toString().endsWith(".sst"))
                    || !LogInspection.extentOf(log, new Lineage()).newest().isEmpty();
        } catch (LogDamagedException | ReadRefusedException _) {
            return Log.exists(log);
        }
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
