package tideline.lab.disk;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tideline.base.disk.FileDisk;
import tideline.base.disk.FileTrees;
import tideline.lab.Prerequisite;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.fleet.ReplicaSpec;
import tideline.log.SalvagedLog;
import tideline.sync.model.Role;

@Timeout(180)
class SalvageCommandIT {
    @Test
    void rootLeavesItsMarksToTheFoldersOwner(@TempDir Path dir) throws Exception {
        Prerequisite.require(System.getProperty("user.name").equals("root"), "only root can give files away");
        Path data = dir.resolve("depot");
        try (var depot = new ReplicaProcess(ReplicaSpec.loopback("depot", Role.DEPOT, data))) {
            depot.start();
            depot.stop();
        }
        Path log = data.resolve("salvage/0001-log");
        SalvagedLog.standInForUnknown(new FileDisk(log));
        UserPrincipal service =
                data.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("4711");
        Files.setOwner(log.getParent(), service);
        Files.setOwner(data.resolve("replica.properties"), service);
        FileTrees.delete(data.resolve("outbox"));

        Process salvage = new ProcessBuilder(ReplicaSpec.ownLauncher().toString(), "salvage", data.toString()).start();

        assertEquals(0, salvage.waitFor());
        assertEquals(service, Files.getOwner(log.resolve("printed")));
        assertEquals(service, Files.getOwner(data.resolve("outbox")));
    }
}
