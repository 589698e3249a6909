package tideline.lab.usage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tideline.lab.fleet.LinkProxy;
import tideline.lab.fleet.LinkShape;
import tideline.lab.fleet.LocalFleet;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.fleet.ReplicaSpec;
import tideline.sync.model.Role;

/** The runbook's procedures that wipe a disk, step by step, while every replica's clients go on writing. */
class RunbookIT {
    /** So that the last writes before a stop are always still on their way. */
    private static final LinkShape DISTANT = new LinkShape(0, 300);

    private final Set<String> saved = ConcurrentHashMap.newKeySet();
    private final List<Thread> writers = new ArrayList<>();
    private volatile boolean writing = true;

    @AutoClose
    private final LocalFleet fleet = new LocalFleet();

    RunbookIT() throws IOException {}

    @Test
    @Timeout(600)
    void noProcedureLosesAConfirmedWrite() throws Exception {
        ReplicaSpec first = fleet.spec("depot-1", Role.DEPOT);
        ReplicaSpec second = fleet.spec("depot-2", Role.DEPOT);
        ReplicaProcess depot = fleet.add(dialling(first, second));
        ReplicaProcess other = fleet.add(dialling(second, first));
        ReplicaProcess train = fleet.add(dialling(fleet.spec("train-1", Role.TRAIN), first, second));
        fleet.startAll();
        try {
            fleet.replicas().forEach(replica -> writers.add(Thread.ofVirtual().start(() -> keepWriting(replica))));
            replace(depot);
            replace(train);
            goBackByWayOfABackup(depot);
            retire(train, other);
            retire(depot, other);
        } finally {
            writing = false;
        }
        for (Thread writer : writers) {
            writer.join();
        }

        String export =
                other.api().get("/v1/export?wait_for=current&timeout=60s").body();
        assertFalse(saved.isEmpty());
        assertEquals(
                List.of(),
                saved.stream().filter(id -> !export.contains('"' + id + '"')).toList());
    }

    /** "Replacing a depot", and the end of "Replicas that differ". */
    private static void replace(ReplicaProcess replica) throws Exception {
        untilSynced(replica);
        stopAndWipe(replica);
        replica.start();
        untilSynced(replica);
    }

    private void goBackByWayOfABackup(ReplicaProcess replica) throws Exception {
        Path backup = fleet.folder().resolve("backup");
        untilSynced(replica);
        tideline("backup", backup, "--url", replica.api().url());
        stopAndWipe(replica);
        tideline("restore", backup, "--data", replica.spec().data());
        replica.start();
        untilSynced(replica);
    }

    private static void retire(ReplicaProcess replica, ReplicaProcess depot) throws Exception {
        untilSynced(replica);
        stopAndWipe(replica);
        // The news that its link has ended takes a moment.
        while (depot.api()
                        .send("DELETE", "/v1/fleet/" + replica.spec().name(), new byte[0])
                        .status()
                == 409) {
            Thread.sleep(100);
        }
    }

    private static void stopAndWipe(ReplicaProcess replica) throws Exception {
        int loggedBefore = Files.readString(replica.spec().logFile()).length();
        assertEquals(0, replica.stop());
        String logged = Files.readString(replica.spec().logFile()).substring(loggedBefore);
        assertTrue(logged.contains("handed over: another disk has every write"), logged);
        replica.wipe();
    }

    private static void untilSynced(ReplicaProcess replica) throws Exception {
        tideline("status", "--until-synced", "2m", "--url", replica.api().url());
    }

    private ReplicaSpec dialling(ReplicaSpec replica, ReplicaSpec... depots) throws IOException {
        for (ReplicaSpec depot : depots) {
            LinkProxy link = fleet.linkTo(depot);
            link.shape(DISTANT);
            replica = replica.withPeers(List.of(link.address()));
        }
        return replica;
    }

    private void keepWriting(ReplicaProcess replica) {
        for (int count = 0; writing; count++) {
            String id = replica.spec().name() + "-" + count;
            try {
                Thread.sleep(20);
                if (replica.api()
                                .send("PUT", "/v1/records/defects/" + id, "{}".getBytes(UTF_8))
                                .status()
                        == 200) {
                    saved.add(id);
                }
            } catch (IOException _) {
                // It is down, and nothing was confirmed.
            } catch (InterruptedException _) {
                return;
            }
        }
    }

    private static void tideline(Object... arguments) throws Exception {
        List<String> command = new ArrayList<>(List.of(ReplicaSpec.ownLauncher().toString()));
        Stream.of(arguments).map(Object::toString).forEach(command::add);
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertEquals(0, process.waitFor(), output);
    }
}
