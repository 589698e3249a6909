package tideline.lab.usage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Timeout;
import tideline.lab.fleet.LocalFleet;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.fleet.ReplicaSpec;
import tideline.sync.model.Role;
import tideline.testkit.link.LinkProxy;
import tideline.testkit.link.LinkShape;

/** A fleet whose clients never stop writing, and the steps that the runbook's procedures share. */
@Timeout(600)
abstract class BusyFleet {
    /** So that the last writes before a stop are always still on their way. */
    private static final LinkShape DISTANT = new LinkShape(0, 300);

    final Set<String> saved = ConcurrentHashMap.newKeySet();

    @AutoClose
    final LocalFleet fleet = new LocalFleet();

    private final Map<String, List<LinkProxy>> links = new HashMap<>();
    private final List<Thread> writers = new ArrayList<>();
    private volatile boolean writing = true;

    BusyFleet() throws IOException {}

    void startUnderLoad(ReplicaProcess... replicas) throws Exception {
        fleet.startAll();
        Stream.of(replicas).forEach(replica -> writers.add(Thread.ofVirtual().start(() -> keepWriting(replica))));
    }

    @AfterEach
    void stopWriting() throws InterruptedException {
        writing = false;
        for (Thread writer : writers) {
            writer.join();
        }
    }

    /** Once those that still run have handed over. */
    void assertNothingLostAt(ReplicaProcess survivor) throws Exception {
        stopWriting();
        if (fleet.replicas().stream().filter(ReplicaProcess::isRunning).count() > 1) {
            for (ReplicaProcess replica : fleet.replicas()) {
                if (replica.isRunning()) {
                    untilSynced(replica);
                }
            }
        }
        String export =
                survivor.api().get("/v1/export?wait_for=current&timeout=60s").body();
        assertFalse(saved.isEmpty());
        assertEquals(
                List.of(),
                saved.stream().filter(id -> !export.contains('"' + id + '"')).toList());
    }

    /** The links that it dials. */
    List<LinkProxy> linksOf(ReplicaProcess replica) {
        return links.get(replica.spec().name());
    }

    void awaitWritesAt(ReplicaProcess replica) throws InterruptedException {
        long wanted = savedAt(replica) + 20;
        while (savedAt(replica) < wanted) {
            Thread.sleep(50);
        }
    }

    private long savedAt(ReplicaProcess replica) {
        return saved.stream().filter(id -> id.startsWith(replica.spec().name())).count();
    }

    /** Serves a folder that must not link, and returns a file with its defects. */
    Path exportInIsolation(String name, Role role, Path data) throws Exception {
        ReplicaProcess copy = fleet.add(ReplicaSpec.loopback(name, role, data).withFlags("--isolated"));
        copy.start();
        Path file = data.resolveSibling(data.getFileName() + ".ndjson");
        tideline("export", file, "--url", copy.api().url(), "--allow-partial");
        fleet.remove(copy);
        return Files.write(
                file,
                Files.readAllLines(file).stream()
                        .filter(line -> line.startsWith("{\"collection\":\"defects\","))
                        .toList());
    }

    /** "Replacing a depot", and the end of "Replicas that differ". */
    static void replace(ReplicaProcess replica) throws Exception {
        untilSynced(replica);
        stopAndWipe(replica);
        replica.start();
        untilSynced(replica);
    }

    static void retire(ReplicaProcess replica, ReplicaProcess depot) throws Exception {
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

    static void stopAndWipe(ReplicaProcess replica) throws Exception {
        int loggedBefore = Files.readString(replica.spec().logFile()).length();
        assertEquals(0, replica.stop());
        String logged = Files.readString(replica.spec().logFile()).substring(loggedBefore);
        assertTrue(logged.contains("handed over: another disk has every write"), logged);
        replica.wipe();
    }

    /** The runbook's paragraph that starts so. */
    static String ruleOf(String start) throws IOException {
        return Stream.of(Files.readString(Path.of("../docs/runbook.md")).split("\n\n"))
                .filter(paragraph -> paragraph.startsWith(start))
                .findFirst()
                .orElseThrow();
    }

    static void untilSynced(ReplicaProcess replica) throws Exception {
        tideline("status", "--until-synced", "2m", "--url", replica.api().url());
    }

    ReplicaSpec dialling(ReplicaSpec replica, ReplicaSpec... depots) throws IOException {
        for (ReplicaSpec depot : depots) {
            LinkProxy link = fleet.linkTo(depot);
            link.shape(DISTANT);
            links.computeIfAbsent(replica.name(), _ -> new ArrayList<>()).add(link);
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

    /** Returns what it prints. */
    static String tideline(Object... arguments) throws Exception {
        List<String> command = new ArrayList<>(List.of(ReplicaSpec.ownLauncher().toString()));
        Stream.of(arguments).map(Object::toString).forEach(command::add);
        Process process = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertEquals(0, process.waitFor(), () -> command + ": " + output);
        return output;
    }
}
