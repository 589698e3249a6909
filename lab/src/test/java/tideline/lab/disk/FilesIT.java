package tideline.lab.disk;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tideline.lab.bench.files.RandomFile;
import tideline.lab.bench.harness.AgreementCheck;
import tideline.lab.fleet.LocalFleet;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.fleet.ReplicaSpec;
import tideline.sync.model.Role;

/** Files on real processes, with small heaps and small disks. */
@Timeout(240)
class FilesIT {
    @TempDir
    Path dir;

    @Test
    void aFileLargerThanTheHeapAndTheCacheCrossesALinkOnce() throws Exception {
        try (var fleet = new LocalFleet(dir, "fleet")) {
            var depot = start(fleet, fleet.spec("depot-1", Role.DEPOT).withJavaOptions("-Xmx256m"));
            var train = start(
                    fleet,
                    fleet.spec("train-1", Role.TRAIN)
                            .withJavaOptions("-Xmx256m")
                            .withFlags("--file-cache", "1M"),
                    depot);
            var file = new RandomFile(1, 300_000_000);
            file.checkAt(train.api(), file.uploadTo(depot.api()));
            assertEquals(0, figure(train, "/cached_file_bytes"));
            assertTrue(figure(depot, "/sent/bytes") < 310_000_000, figure(depot, "/sent/bytes") + " bytes");
        }
    }

    @Test
    void downloadsThatNobodyReadsHoldNoChunksInTheHeap() throws Exception {
        List<Socket> clients = new ArrayList<>();
        try (var fleet = new LocalFleet(dir, "fleet")) {
            var depot = start(fleet, fleet.spec("depot-1", Role.DEPOT).withJavaOptions("-Xmx256m"));
            var file = new RandomFile(1, 8 << 20);
            String tag = file.uploadTo(depot.api());
            var url = URI.create(depot.api().url());
            for (int i = 0; i < 600; i++) {
                var client = new Socket();
                clients.add(client);
                client.setReceiveBufferSize(4096);
                client.connect(new InetSocketAddress(url.getHost(), url.getPort()));
                client.getOutputStream()
                        .write(("GET " + file.path() + " HTTP/1.1\r\nHost: localhost\r\n\r\n").getBytes(US_ASCII));
                assertEquals("HTTP/1.1 200", new String(client.getInputStream().readNBytes(12), US_ASCII));
            }
            file.checkAt(depot.api(), tag);
        } finally {
            for (Socket client : clients) {
                client.close();
            }
        }
    }

    @Test
    void onAFullDiskCachedFilesGiveWayToWritesAndUnsentOnesStay() throws Exception {
        try (var disk = Mount.tmpfs(dir.resolve("disk"), "64m");
                var fleet = new LocalFleet(dir, "fleet")) {
            var depot = start(fleet, fleet.spec("depot-1", Role.DEPOT));
            var train = start(
                    fleet,
                    ReplicaSpec.loopback(
                            "train-1", Role.TRAIN, Files.createSymbolicLink(dir.resolve("train-1"), disk.path())),
                    depot);
            var cached = new RandomFile(1, 20_000_000);
            cached.checkAt(train.api(), cached.uploadTo(depot.api()));
            depot.kill();
            var unsent = new RandomFile(2, 10_000_000);
            String tag = unsent.uploadTo(train.api());

            assertEquals(
                    507,
                    train.api().send("PUT", cached.path(), new byte[60_000_000]).status());
            assertEquals(1, figure(train, "/cached_files"));
            disk.fill();
            new Notes().write(train.api(), 50, 20_000);
            assertEquals(0, figure(train, "/cached_files"));
            disk.fill();
            assertEquals(
                    507, train.api().send("PUT", cached.path(), new byte[10]).status());

            train.kill();
            train.start();
            unsent.checkAt(train.api(), tag);
            depot.start();
            cached.checkAt(train.api(), tag);
            unsent.checkAt(depot.api(), tag);
        }
    }

    @Test
    void aCleanStopWaitsForAFileThatIsStillOnItsWay() throws Exception {
        try (var fleet = new LocalFleet(dir, "fleet")) {
            var depot = start(fleet, fleet.spec("depot-1", Role.DEPOT));
            var train = start(fleet, fleet.spec("train-1", Role.TRAIN), depot);
            var file = new RandomFile(1, 30_000_000);
            String tag = file.uploadTo(train.api());

            assertEquals(0, train.stop());

            assertTrue(Files.readString(train.spec().logFile()).contains("handed over: another disk"));
            file.checkAt(depot.api(), tag);
        }
    }

    @Test
    void aFileSurvivesTheReplacementOfEveryMachineByTheRunbook() throws Exception {
        try (var fleet = new LocalFleet(dir, "fleet")) {
            var first = start(fleet, fleet.spec("depot-1", Role.DEPOT));
            var second = start(fleet, fleet.spec("depot-2", Role.DEPOT), first);
            var train = start(fleet, fleet.spec("train-1", Role.TRAIN), first, second);
            second.kill();
            var file = new RandomFile(1, 30_000_000);
            String tag = file.uploadTo(train.api());
            assertNotEquals(0, untilSynced(train, "2s"));
            second.start();

            for (ReplicaProcess replica : List.of(train, first, second)) {
                assertEquals(0, untilSynced(replica, "1m"));
                assertEquals(0, replica.stop());
                assertTrue(Files.readString(replica.spec().logFile()).contains("handed over: another disk"));
                replica.wipe();
                replica.start();
                assertEquals(0, untilSynced(replica, "1m"));
            }
            file.checkAt(train.api(), tag);
        }
    }

    @Test
    void aReferenceThatIsPutBackAfterItsFileWasReclaimedGets410() throws Exception {
        try (var fleet = new LocalFleet(dir, "fleet")) {
            var depot = start(fleet, fleet.spec("depot-1", Role.DEPOT).withFlags("--file-grace", "10s"));
            var train = start(
                    fleet,
                    fleet.spec("train-1", Role.TRAIN).withFlags("--file-grace", "10s", "--prefetch-files", "traces"),
                    depot);
            var file = new RandomFile(1, 100_000);
            file.uploadTo(depot.api());
            await(train, "/cached_files", 1);
            String body =
                    depot.api().get("/v1/records/traces/1").json().get("body").toString();
            depot.api().call("DELETE", "/v1/records/traces/1", "");
            await(train, "/cached_files", 0);
            await(depot, "/kept_files", 0);

            train.api().call("PUT", "/v1/records/traces/1", body);
            assertEquals(410, train.api().get(file.path()).status());
            file.checkAt(depot.api(), file.uploadTo(train.api()));
        }
    }

    private static ReplicaProcess start(LocalFleet fleet, ReplicaSpec spec, ReplicaProcess... peers) throws Exception {
        ReplicaProcess replica = fleet.add(
                spec.withPeers(Stream.of(peers).map(peer -> peer.spec().link()).toList()));
        replica.start();
        AgreementCheck.awaitReadable(replica.api(), "current");
        return replica;
    }

    private static int untilSynced(ReplicaProcess replica, String timeout) throws Exception {
        List<String> command = new ArrayList<>(replica.spec().launcher());
        command.addAll(List.of("status", "--url", replica.api().url(), "--until-synced", timeout));
        return new ProcessBuilder(command).start().waitFor();
    }

    private static void await(ReplicaProcess replica, String pointer, long wanted) throws Exception {
        while (figure(replica, pointer) != wanted) {
            Thread.sleep(100);
        }
    }

    private static long figure(ReplicaProcess replica, String pointer) throws Exception {
        return replica.api().status().at(pointer).asLong(-1);
    }
}
