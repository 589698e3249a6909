package tideline.lab.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tideline.base.disk.FileDisk;
import tideline.base.disk.FileTrees;
import tideline.lab.Prerequisite;
import tideline.lab.fleet.LocalFleet;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.fleet.ReplicaSpec;
import tideline.log.SalvagedLog;
import tideline.sync.model.Role;

@Timeout(180)
class SalvageCommandIT {
    @Test
    void untilSyncedFailsWhileIntactWritesWaitBehindOneThatIsGone() throws Exception {
        try (var fleet = new LocalFleet()) {
            ReplicaProcess depot = fleet.add(fleet.spec("depot", Role.DEPOT));
            ReplicaProcess train = fleet.add(fleet.spec("train", Role.TRAIN)
                    .withPeers(List.of(depot.spec().link())));
            train.start();
            new Notes().write(train.api(), 21, 2_000);
            train.kill();
            Path data = train.spec().data();
            FileTrees.delete(data.resolve("outbox"));
            FileTrees.delete(data.resolve("store"));
            Path segment = data.resolve("log/000000000001.log");
            byte[] bytes = Files.readAllBytes(segment);
            int end = IntStream.range(0, bytes.length)
                    .filter(at -> bytes[at] != 0)
                    .max()
                    .orElseThrow();
            Arrays.fill(bytes, end / 2, end / 2 + 200, (byte) 1);
            Files.write(segment, bytes);
            depot.start();
            train.start();
            while (depot.api().status().findValue("parked_writes").asInt() == 0) {
                Thread.sleep(100);
            }

            Process status = new ProcessBuilder(
                            ReplicaSpec.ownLauncher().toString(),
                            "status",
                            "--until-synced",
                            "5s",
                            "--url",
                            train.api().url().toString())
                    .redirectErrorStream(true)
                    .start();

            String said = new String(status.getInputStream().readAllBytes(), UTF_8);
            assertNotEquals(0, status.waitFor(), said);
            assertTrue(said.contains("see 'tideline salvage'"), said);
        }
    }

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

        Process salvage = new ProcessBuilder(ReplicaSpec.ownLauncher().toString(), "salvage", data.toString()).start();

        assertEquals(0, salvage.waitFor());
        assertEquals(service, Files.getOwner(log.resolve("printed")));
    }
}
