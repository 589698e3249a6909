package tideline.lab.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tideline.base.disk.FileTrees;
import tideline.lab.fleet.Api;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.fleet.ReplicaSpec;
import tideline.sync.model.Role;

/** Real processes on real file systems that really fail. */
@Timeout(180)
class DiskFaultsIT {
    private static final String WHEN_CURRENT = "/v1/status?wait_for=current&timeout=60s";

    @TempDir
    Path dir;

    private final Notes notes = new Notes();

    @Test
    void aFullDiskRefusesWritesServesReadsRestartsAndResumesByItself() throws Exception {
        try (var disk = Mount.tmpfs(dir.resolve("disk"), "32m");
                var depot = replica("depot", Role.DEPOT, disk.path())) {
            depot.start();
            notes.write(depot.api(), 50, 2_000);
            disk.fill();
            writeUntilRefused(depot.api());
            assertTrue(depot.api().status().get("disk_full").asBoolean());
            notes.assertAllOn(depot.api());

            for (int restart = 0; restart < 2; restart++) {
                depot.kill();
                disk.fill();
                depot.start();
                notes.assertAllOn(depot.api());
                writeUntilRefused(depot.api());
            }

            disk.free();
            notes.write(depot.api(), 50, 2_000);
            assertEquals(0, depot.stop());
            depot.start();
            notes.assertAllOn(depot.api());
        }
    }

    /** The file is where it saves that it has heard of a backlog. A copy of the folder has lost the file's flags. */
    @Test
    void theRoomForTheMemoCanBeOverwrittenOnAFullBtrfsEvenInACopiedFolder() throws Exception {
        try (var disk = Mount.btrfs(dir.resolve("disk"), dir.resolve("image"));
                var depot = replica("depot", Role.DEPOT, disk.path())) {
            depot.start();
            assertEquals(0, depot.stop());
            Path room = disk.path().resolve("log/memo-room");
            Files.move(Files.copy(room, disk.path().resolve("copy")), room, REPLACE_EXISTING);
            depot.start();
            assertEquals(0, depot.stop());

            Path ordinary = Files.write(disk.path().resolve("ordinary"), new byte[4096]);
            do {
                disk.fill();
            } while (canOverwrite(ordinary));
            assertTrue(canOverwrite(room));
        }
    }

    /** Or the service could not open its folder. */
    @Test
    void whatRootHasRestoredStillBelongsToTheServiceAfterAPowerCut() throws Exception {
        var service = dir.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("nobody");
        try (var disk = Mount.ext4(dir.resolve("disk"), dir.resolve("image"));
                var depot = replica("depot", Role.DEPOT, dir.resolve("data"))) {
            depot.start();
            notes.write(depot.api(), 20, 100);
            String launcher = depot.spec().launcher().getLast();
            String backup = dir.resolve("backup").toString();
            Path data = Files.setOwner(Files.createDirectory(disk.path().resolve("data")), service);
            for (List<String> command : List.of(
                    List.of(
                            launcher,
                            "backup",
                            backup,
                            "--url",
                            depot.api().url().toString()),
                    List.of(launcher, "restore", backup, "--data", data.toString()))) {
                assertEquals(0, new ProcessBuilder(command).start().waitFor());
            }

            Path afterTheCut = Files.copy(dir.resolve("image"), dir.resolve("image-after"));
            try (var after = Mount.ext4(dir.resolve("after"), afterTheCut);
                    var all = Files.walk(after.path().resolve("data"))) {
                for (Path path : all.toList()) {
                    assertEquals(service, Files.getOwner(path), path.toString());
                }
            }
        }
    }

    /** It marks the writes as printed, and they are then given up without a question. */
    @Test
    void whatSalvageHasPrintedIntoAFileOutlastsAPowerCut() throws Exception {
        try (var disk = Mount.ext4(dir.resolve("disk"), dir.resolve("image"));
                var depot = replica("depot", Role.DEPOT, dir.resolve("data"))) {
            depot.start();
            notes.write(depot.api(), 20, 100);
            assertEquals(0, depot.stop());
            FileTrees.delete(dir.resolve("data/log"));
            FileTrees.delete(dir.resolve("data/outbox"));
            Files.delete(dir.resolve("data/store/CURRENT"));
            depot.start();
            assertEquals(0, depot.stop());

            Process salvage = new ProcessBuilder(
                            depot.spec().launcher().getLast(),
                            "salvage",
                            dir.resolve("data").toString())
                    .redirectOutput(disk.path().resolve("saved").toFile())
                    .start();
            assertEquals(0, salvage.waitFor());

            Path afterTheCut = Files.copy(dir.resolve("image"), dir.resolve("image-after"));
            try (var after = Mount.ext4(dir.resolve("after"), afterTheCut)) {
                assertEquals(
                        20, Files.readAllLines(after.path().resolve("saved")).size());
            }
        }
    }

    @Test
    void preparedSnapshotsGiveWayBeforeAnyWriteIsRefused() throws Exception {
        try (var disk = Mount.tmpfs(dir.resolve("disk"), "128m");
                var depot = new ReplicaProcess(ReplicaSpec.loopback("depot", Role.DEPOT, disk.path())
                        .withJavaOptions("-Xmx256m", "-Dtideline.prepareEagerly=true"))) {
            depot.start();
            File pages = disk.path().resolve("store/prepared/pages").toFile();
            notes.write(depot.api(), 60, 100_000);
            while (pages.list() == null || pages.list().length == 0) {
                Thread.sleep(20);
            }
            disk.fill();

            writeUntilRefused(depot.api());

            assertEquals(List.of(), List.of(pages.list()));
            notes.assertAllOn(depot.api());
        }
    }

    /** The smaller heap stands for the backlog that piles up while the store cannot flush. */
    @Test
    void aReplicaStartsOnAFullDiskWithMoreToReplayThanItWouldUsuallyHold() throws Exception {
        try (var disk = Mount.tmpfs(dir.resolve("disk"), "64m");
                var depot = replica("depot", Role.DEPOT, disk.path());
                var smaller = new ReplicaProcess(depot.spec().withJavaOptions("-Xmx112m"))) {
            depot.start();
            notes.write(depot.api(), 160, 100_000);
            depot.kill();
            disk.fill();
            smaller.start();
            notes.assertAllOn(smaller.api());
        }
    }

    @Test
    void aTrainWithAFullDiskIsNotCurrentAndCatchesUpOnceThereIsRoom() throws Exception {
        try (var disk = Mount.tmpfs(dir.resolve("disk"), "64m");
                var depot = replica("depot", Role.DEPOT, dir.resolve("roomy"));
                var train = replica("train", Role.TRAIN, disk.path(), depot)) {
            depot.start();
            train.start();
            train.api().get(WHEN_CURRENT).json();
            disk.fill();
            notes.write(depot.api(), 50, 100_000);
            while (train.api().get("/v1/status").state().equals("current")) {
                Thread.sleep(100);
            }

            disk.free();
            train.api().get(WHEN_CURRENT).json();
            notes.assertAllOn(train.api());
        }
    }

    @Test
    void anIndexGivesWayToTheWritesOfAPeer() throws Exception {
        try (var disk = Mount.tmpfs(dir.resolve("disk"), "256m");
                var depot = replica("depot", Role.DEPOT, dir.resolve("roomy"));
                var train = replica("train", Role.TRAIN, disk.path(), depot)) {
            depot.start();
            train.start();
            depot.api()
                    .send("PUT", "/v1/indexes/c/i", "{\"fields\":[\"a\"]}".getBytes(UTF_8))
                    .json();
            String line = "{\"op\":\"put\",\"collection\":\"c\",\"id\":\"%1$s\",\"body\":{\"a\":\"%1$s\"}}\n";
            for (int batch = 0; batch < 10; batch++) {
                String lines = Stream.generate(() -> line.formatted(UUID.randomUUID()))
                        .limit(10_000)
                        .collect(joining());
                depot.api()
                        .send("POST", "/v1/batch?wait_for=peer", lines.getBytes(UTF_8))
                        .json();
            }
            while (FileTrees.sizeBytes(disk.path().resolve("indexes")) < 2 << 20) {
                Thread.sleep(100);
            }
            // An index that is still growing would drop itself as the disk filled, and the ballast would take its room.
            train.pause();
            disk.fill();
            assertTrue(FileTrees.sizeBytes(disk.path().resolve("indexes")) > 0);
            train.resume();

            notes.write(depot.api(), 5, 50_000);

            String last = depot.api()
                    .send("PUT", "/v1/records/c/last", "{}".getBytes(UTF_8))
                    .json()
                    .get("tag")
                    .asText();
            train.api()
                    .get("/v1/records/c/last?allow_partial=true&timeout=60s&wait_for=" + last)
                    .json();
            notes.assertAllOn(train.api());
        }
    }

    /** Each index would list each of these records under 256 combinations of its arrays' elements. */
    @Test
    void indexesThatWouldFillTheDiskGiveWayToWrites() throws Exception {
        try (var disk = Mount.tmpfs(dir.resolve("disk"), "200m");
                var depot = replica("depot", Role.DEPOT, disk.path())) {
            depot.start();
            List<String> fields = new ArrayList<>(List.of("a", "b", "c", "d", "e", "f", "g", "h"));
            for (int index = 0; index < 16; index++) {
                Collections.rotate(fields, 1);
                String definition = fields.stream().collect(joining("\",\"", "{\"fields\":[\"", "\"]}"));
                depot.api()
                        .send("PUT", "/v1/indexes/c/i" + index, definition.getBytes(UTF_8))
                        .json();
            }
            String batch = IntStream.range(0, 3_000)
                    .mapToObj(id -> fields.stream()
                            .map(field -> "\"%s\":[1,\"%s\"]".formatted(field, UUID.randomUUID()))
                            .collect(joining(
                                    ",",
                                    "{\"op\":\"put\",\"collection\":\"c\",\"id\":\"" + id + "\",\"body\":{",
                                    "}}\n")))
                    .collect(joining());
            depot.api().send("POST", "/v1/batch", batch.getBytes(UTF_8)).json();

            byte[] query = "{\"collection\":\"c\",\"selector\":{\"a\":1},\"count\":true}".getBytes(UTF_8);
            var count = new FutureTask<>(
                    () -> depot.api().send("POST", "/v1/query", query).json());
            Thread.startVirtualThread(count);
            do {
                assertTrue(disk.path().toFile().getUsableSpace() > 16 << 20, "the indexes have filled the disk");
                notes.write(depot.api(), 1, 100);
                Thread.sleep(20);
            } while (!count.isDone());
            assertEquals(3_000, count.get().get("count").asInt());
        }
    }

    /** The file system has room, but the device under it has none, so writes succeed and their fsync fails. */
    @Test
    void aFailedFsyncEndsTheProcessBeforeAnyAcknowledgement() throws Exception {
        String output = failUnderWrites("1");
        // If a routine save meets the device first, ext4 turns read-only, and no commit gets as far as its fsync.
        for (int again = 2;
                again <= 4 && !output.contains("cannot fsync") && output.contains("Read-only file system");
                again++) {
            output = failUnderWrites("" + again);
        }
        assertTrue(output.contains("cannot fsync"), output);
    }

    /** Checks that the process ends and has lost nothing, and returns what it said as it ended. */
    private String failUnderWrites(String trial) throws Exception {
        Notes written = new Notes();
        Path disk = dir.resolve("disk" + trial);
        String output;
        try (var device = Mount.tmpfs(dir.resolve("device" + trial), "64m");
                var depot = replica("depot" + trial, Role.DEPOT, disk)) {
            Path image = device.path().resolve("image");
            try (var _ = Mount.ext4(disk, image)) {
                depot.start();
                written.write(depot.api(), 20, 2_000);
                device.fill();
                assertThrows(IOException.class, () -> written.write(depot.api(), 100, 100_000));
                while (depot.isRunning()) {
                    Thread.sleep(20);
                }
                output = Files.readString(depot.spec().logFile());
                device.free();
            }
            // Mounting again forgets the page cache, as a power cut would.
            try (var _ = Mount.ext4(disk, image)) {
                depot.start();
                written.assertAllOn(depot.api());
                depot.kill();
            }
        }
        return output;
    }

    private static boolean canOverwrite(Path file) {
        try {
            Files.write(file, new byte[100], WRITE, SYNC);
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private void writeUntilRefused(Api replica) throws Exception {
        int status = 200;
        while (status == 200) {
            status = notes.write(replica, 20_000);
        }
        assertEquals(507, status);
    }

    /** Its data is a link into the disk, which keeps its output, written beside the link, off that disk. */
    private ReplicaProcess replica(String name, Role role, Path disk, ReplicaProcess... peers) throws IOException {
        Path data = Files.createSymbolicLink(dir.resolve(name), Files.createDirectories(disk));
        return new ReplicaProcess(ReplicaSpec.loopback(name, role, data)
                .withPeers(Stream.of(peers).map(peer -> peer.spec().link()).toList()));
    }
}
