package tideline.lab.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tideline.client.Edit;
import tideline.client.Endpoint;
import tideline.client.Tag;
import tideline.client.Tideline;
import tideline.client.TidelineException;
import tideline.lab.fleet.LocalFleet;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.measure.Parallel;
import tideline.sync.model.Role;
import tideline.testkit.link.LinkProxy;

@Timeout(600)
class PostgresMirrorIT {
    private static final Duration MINUTE = Duration.ofMinutes(1);

    @AutoClose
    private LocalFleet fleet;

    @AutoClose
    private PostgresProcess postgres;

    @AutoClose
    private Tideline client;

    private ReplicaProcess depot;

    @BeforeAll
    static void requirePostgres() {
        if (PostgresProcess.programs().isEmpty() && System.getenv("CI") == null) {
            String reason = "Debian's package postgresql is not installed, so the PostgreSQL mirror was not tested.";
            System.err.println(reason);
            abort(reason);
        }
    }

    @BeforeEach
    void start() throws Exception {
        fleet = new LocalFleet();
        postgres = new PostgresProcess();
        depot = fleet.add(fleet.spec("depot-1", Role.DEPOT));
        depot.start();
        client = Tideline.connect(Endpoint.at(depot.api().url()));
    }

    @Test
    void theTablesShowWholeBatchesAndEndEqualToTheExportThoughEverythingIsKilledAtRandomUnderLoad() throws Exception {
        long seed = Long.getLong("seed", new Random().nextLong());
        System.out.println("PostgresMirrorIT: -Dseed=" + seed);
        var random = new Random(seed);
        fleet.add(fleet.spec("depot-2", Role.DEPOT)
                        .withPeers(List.of(depot.spec().link())))
                .start();
        var isOver = new AtomicBoolean();
        List<Future<Tag>> loads = fleet.replicas().stream()
                .map(replica -> {
                    var own = new Random(random.nextLong());
                    return Parallel.start(() -> load(replica, own, isOver));
                })
                .toList();
        MirrorProcess mirror = mirror("--scope", "*");
        try {
            TableCheck.awaitCheckpoint(postgres, mirror);
            List<Integer> victims = IntStream.range(0, Integer.getInteger("kills", 16))
                    .mapToObj(n -> n % 4)
                    .collect(Collectors.toList());
            Collections.shuffle(victims, random);
            Map<String, Integer> steps = new HashMap<>();
            for (int victim : victims) {
                for (int looks = random.nextInt(1, 25); looks > 0; looks--) {
                    requireWholeBatchesThatNeverGoBack(steps);
                    Thread.sleep(100);
                }
                assertTrue(mirror.process().isAlive(), mirror.output());
                if (victim == 3) {
                    mirror.close();
                    mirror = mirror("--scope", "*");
                } else if (victim == 2) {
                    postgres.kill();
                    postgres.start();
                } else {
                    fleet.replicas().get(victim).kill();
                    fleet.replicas().get(victim).start();
                }
            }
            isOver.set(true);
            for (Future<Tag> load : loads) {
                for (ReplicaProcess replica : fleet.replicas()) {
                    replica.api()
                            .call(
                                    "GET",
                                    "/v1/me?timeout=60s&wait_for=" + load.get().text(),
                                    "");
                }
            }
            depot.kill();
            fleet.replicas().getLast().api().call("PUT", "/v1/records/ends/last", "{}");
            awaitRow(mirror, "SELECT 1 FROM ends WHERE id = 'last'");
            assertTrue(
                    TableCheck.requireEqual(postgres, fleet.replicas().getLast().api()) > 1_000);
            assertEquals(2, steps.size());
            assertFalse(postgres.run("SELECT id FROM defects WHERE conflicts <> '{}'")
                    .isEmpty());
            assertTrue(mirror.output().contains("The lag is"), mirror.output());
        } finally {
            isOver.set(true);
            mirror.close();
        }
    }

    @Test
    void oddNamesIdsAndValuesReachTheTablesOnlyAsData() throws Exception {
        List<String> collections = List.of(
                "select",
                "pg_class",
                "a-b",
                "notes",
                "notes_pkey",
                "tideline_tables",
                "x".repeat(63),
                "x".repeat(64),
                "x".repeat(63) + "y");
        List<String> ids = List.of(
                "'); DROP TABLE notes; --",
                "\"",
                "\\",
                "\\.",
                "NULL",
                "{a,b}",
                "?",
                "a\tb\r\n",
                " ",
                "😀",
                "a\0",
                "a\uFFFD",
                "\0\uFFFD",
                "\uFFFD\0",
                "\0".repeat(256));
        List<String> storable = List.of(
                "1e400",
                "-0.0",
                "1E131071",
                "1e-16383",
                "9".repeat(5_000),
                "\"\\\\u0000\"",
                "\"\\ud83d\\ude00\"",
                "[".repeat(500) + "]".repeat(500));
        List<String> unstorable = List.of(
                "1e131072",
                "1.0e-16383",
                "0e2000000000",
                "-1e99999999999999999999",
                "9".repeat(200_000),
                "\"a\\u0000\"",
                "{\"\\u0000\":1}",
                "[".repeat(100_000) + "]".repeat(100_000));
        for (String collection : collections) {
            client.write(ids.stream()
                    .map(id -> Edit.put(collection, id, Map.of("id", id)))
                    .toList());
        }
        int count = 0;
        for (String value :
                Stream.concat(storable.stream(), unstorable.stream()).toList()) {
            depot.api().call("PUT", "/v1/records/values/" + count++, "{\"plain\":1,\"odd\":" + value + "}");
        }

        mirrorOnce(0, "--scope", "*");
        assertEquals(collections.size() * ids.size() + count, TableCheck.requireEqual(postgres, depot.api()));
        assertEquals(
                unstorable.size(),
                postgres.run("SELECT id FROM \"values\" WHERE exact IS NOT NULL AND body->'plain' = '1'")
                        .size());

        client.write(Stream.of("a\0", "NULL", ids.getFirst())
                .map(id -> Edit.delete("notes", id))
                .toList());
        assertTrue(mirrorOnce(0, "--scope", "*").contains("Wrote 3 records"));
        TableCheck.requireEqual(postgres, depot.api());
    }

    @Test
    void aTableThatNoMirrorMadeIsLeftAloneAndADroppedOneIsFilledAgain() throws Exception {
        client.write(Edit.put("notes", "1", Map.of()));
        postgres.run("CREATE TABLE public.notes AS SELECT 'public' AS id");
        mirrorOnce(0, "--scope", "notes", "--schema", "reports");
        assertEquals(List.of("1"), postgres.run("SELECT id FROM reports.notes"));
        assertEquals(List.of("public"), postgres.run("SELECT id FROM public.notes"));

        postgres.run("CREATE SCHEMA tideline");
        postgres.run("CREATE TABLE notes AS SELECT 'precious' AS id");

        assertTrue(mirrorOnce(1, "--scope", "notes").contains("left alone"));
        assertEquals(List.of("precious"), postgres.run("SELECT id FROM notes"));
        for (int round = 0; round < 2; round++) {
            postgres.run("DROP TABLE notes");
            mirrorOnce(0, "--scope", "notes");
            assertEquals(1, TableCheck.requireEqual(postgres, depot.api()));
        }
    }

    @Test
    void mirrorsOfDifferentCollectionsShareASchemaAndAnOverlappingOneNeedsTheReplaceFlag() throws Exception {
        client.write(List.of(
                Edit.put("notes", "a", Map.of()), Edit.put("notes", "b", Map.of()), Edit.put("alerts", "1", Map.of())));
        try (var earlier = mirror("--scope", "notes")) {
            mirrorOnce(0, "--scope", "alerts");
            TableCheck.awaitCheckpoint(postgres, earlier);
            assertTrue(mirrorOnce(1, "--scope", "notes/b").contains("--replace"));
            client.write(Edit.put("notes", "c", Map.of()));
            TableCheck.awaitCheckpoint(postgres, earlier);
            assertEquals(4, TableCheck.requireEqual(postgres, depot.api()));

            mirrorOnce(0, "--replace", "--scope", "notes/b");
            client.write(Edit.put("notes", "d", Map.of()));
            assertEquals(1, earlier.process().waitFor());
            assertTrue(earlier.output().contains("taken over"), earlier.output());
        }
        assertEquals(List.of("1", "b"), postgres.run("SELECT id FROM notes UNION SELECT id FROM alerts ORDER BY id"));
    }

    @Test
    void aResetRemovesTheRowsThatTheReplicaNoLongerHas() throws Exception {
        client.write(Edit.put("notes", "lost", Map.of()));
        mirrorOnce(0, "--scope", "*");
        fleet.remove(depot);
        depot = fleet.add(depot.spec());
        depot.start();
        client.write(Edit.put("alerts", "new", Map.of()));

        assertTrue(mirrorOnce(0, "--scope", "*").contains("copied again"));
        assertEquals(1, TableCheck.requireEqual(postgres, depot.api()));
    }

    @Test
    void aSingleRunSkipsACutOffReplicaAndALiveOneDoesNotCallItsRowsRecent() throws Exception {
        ReplicaProcess second = fleet.add(
                fleet.spec("depot-2", Role.DEPOT).withPeers(List.of(depot.spec().link())));
        second.start();
        second.api().call("GET", "/v1/me?timeout=60s&wait_for=current", "");
        mirrorOnce(0, "--scope", "notes");
        List<String> asOf = postgres.run("SELECT as_of FROM _tideline_mirrors");
        depot.kill();
        second.kill();
        second.start();
        second.api().call("PUT", "/v1/records/notes/cut-off", "{}");

        assertTrue(mirrorOnce(4, "--scope", "notes").contains("current"));
        try (var live = mirror("--scope", "notes")) {
            awaitRow(live, "SELECT 1 FROM _tideline_tables");
            assertEquals(asOf, postgres.run("SELECT as_of FROM _tideline_mirrors"));
        }
    }

    @Test
    void replacingAScopeEmptiesTheTablesThatOnlyItHad() throws Exception {
        client.write(Stream.of("notes", "alerts", "stock")
                .map(name -> Edit.put(name, "1", Map.of()))
                .toList());
        mirrorOnce(0, "--scope", "notes/0..2,alerts");
        mirrorOnce(0, "--scope", "stock");
        assertEquals(3, TableCheck.requireEqual(postgres, depot.api()));

        mirrorOnce(0, "--replace", "--scope", "notes");

        assertEquals(List.of(), postgres.run("SELECT id FROM alerts"));
        assertEquals(List.of("1", "1"), postgres.run("SELECT id FROM notes UNION ALL SELECT id FROM stock"));
    }

    @Test
    void aRenamedTableIsFilledAgain() throws Exception {
        client.write(Edit.put("notes", "1", Map.of()));
        mirrorOnce(0, "--scope", "notes");
        postgres.run("ALTER TABLE notes RENAME TO old_notes");

        mirrorOnce(0, "--scope", "notes");

        assertEquals(1, TableCheck.requireEqual(postgres, depot.api()));
    }

    @Test
    void aLiveMirrorOutlastsADatabaseThatTakesNoConnections() throws Exception {
        postgres.run("CREATE DATABASE office ALLOW_CONNECTIONS false");
        String url = postgres.url().replace("/postgres?", "/office?");
        try (var mirror = new MirrorProcess(fleet.folder(), url, fleet.replicas(), "--scope", "notes")) {
            awaitOutput(mirror, "not currently accepting connections");
            postgres.run("ALTER DATABASE office ALLOW_CONNECTIONS true");
            awaitOutput(mirror, "The lag is");
        }
    }

    @Test
    void aLiveMirrorLeavesADatabaseThatHasGoneWithoutAWord() throws Exception {
        try (var link = LinkProxy.to(new InetSocketAddress(InetAddress.getLoopbackAddress(), postgres.port()));
                var mirror = new MirrorProcess(
                        fleet.folder(),
                        postgres.url()
                                .replace(
                                        ":" + postgres.port(),
                                        ":" + link.address().getPort()),
                        fleet.replicas(),
                        "--scope",
                        "notes")) {
            TableCheck.awaitCheckpoint(postgres, mirror);
            link.cut();
            client.write(Edit.put("notes", "1", Map.of()));
            awaitOutput(mirror, "Trying again after this failure: PostgreSQL");

            link.heal();
            awaitRow(mirror, "SELECT 1 FROM _tideline_tables");
        }
    }

    @Test
    void aSlowStatementIsLeftAloneEvenIfItsRoleMayNotListSessions() throws Exception {
        postgres.run("CREATE ROLE owner; CREATE ROLE crew LOGIN IN ROLE owner; ALTER ROLE crew SET role = owner;"
                + " GRANT CREATE ON DATABASE postgres TO owner");
        String url = postgres.url().replace("user=postgres", "user=crew");
        client.write(Edit.put("notes", "1", Map.of()));
        try (var mirror = new MirrorProcess(fleet.folder(), url, fleet.replicas(), "--scope", "notes")) {
            TableCheck.awaitCheckpoint(postgres, mirror);
            postgres.run("ALTER TABLE notes ADD CHECK (pg_sleep(20)::text = '') NOT VALID");

            client.write(Edit.put("notes", "2", Map.of()));

            while (postgres.run("SELECT 1 FROM notes WHERE id = '2'").isEmpty()) {
                assertFalse(mirror.output().contains("Trying again"), mirror.output());
                pause(mirror);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"PGSSLMODE, verify-full, 1, does not support SSL", "PGSSLCRL, list.pem, 2, cannot honour PGSSLCRL"})
    void aDemandForTlsIsNeverIgnored(String variable, String value, int exitCode, String reason) throws Exception {
        try (var mirror = new MirrorProcess(
                fleet.folder(),
                postgres.url(),
                fleet.replicas(),
                Map.of(variable, value),
                "--once",
                "--scope",
                "notes")) {
            assertEquals(exitCode, mirror.process().waitFor());
            assertTrue(mirror.output().contains(reason), mirror.output());
        }
    }

    @Test
    void badFlagsAreNamedWithoutShowingThePassword() throws Exception {
        assertTrue(mirrorOnce(2, "--scope", "notes", "--schema", "a; b").contains("schema's name"));
        assertTrue(mirrorOnce(2, "--scope", "Notes").contains("A range starts with"));
        for (String url :
                List.of("postgres://ann:hunter2@127.0.0.1/office", "jdbc:postgresql://127.0.0.1?password=hunter2")) {
            try (var mirror = new MirrorProcess(fleet.folder(), url, fleet.replicas(), "--scope", "notes")) {
                assertEquals(2, mirror.process().waitFor());
                assertTrue(
                        mirror.output().contains("must be like")
                                && !mirror.output().contains("hunter2"),
                        mirror.output());
            }
        }
    }

    /** Each batch of a depot puts the same step in two records. */
    private void requireWholeBatchesThatNeverGoBack(Map<String, Integer> steps) throws SQLException {
        if (postgres.run("SELECT to_regclass('starts')").getFirst() == null) {
            return;
        }
        for (String row : postgres.run(
                "SELECT concat_ws(' ', id, starts.body->'step', ends.body->'step') FROM starts FULL JOIN ends USING (id)")) {
            List<String> parts = List.of(row.split(" "));
            assertEquals(List.of(parts.getFirst(), parts.getLast(), parts.getLast()), parts);
            int step = Integer.parseInt(parts.getLast());
            assertEquals(step, steps.merge(parts.getFirst(), step, Math::max), "the mirror went back in time");
        }
    }

    /** Returns the tag of its last write. */
    private static Tag load(ReplicaProcess replica, Random random, AtomicBoolean isOver) throws InterruptedException {
        try (var writer = Tideline.connect(Endpoint.at(replica.api().url()))) {
            for (int step = 0; ; step++) {
                List<Edit> batch = new ArrayList<>(
                        List.of(Edit.put("starts", replica.spec().name(), Map.of("step", step))));
                for (int i = 0; i < 100; i++) {
                    String id = "D" + random.nextInt(20_000);
                    batch.add(
                            i % 10 == 0
                                    ? Edit.delete("defects", id)
                                    : Edit.patch("defects", id, Map.of("f" + i % 3, step)));
                }
                batch.add(Edit.put("ends", replica.spec().name(), Map.of("step", step)));
                try {
                    Tag last = writer.write(batch).last();
                    if (isOver.get()) {
                        return last;
                    }
                } catch (TidelineException.NoAnswer _) {
                    // Its depot has been killed.
                }
                Thread.sleep(20);
            }
        }
    }

    private void awaitRow(MirrorProcess mirror, String query) throws Exception {
        while (postgres.run(query).isEmpty()) {
            pause(mirror);
        }
    }

    private static void awaitOutput(MirrorProcess mirror, String text) throws Exception {
        while (!mirror.output().contains(text)) {
            pause(mirror);
        }
    }

    private static void pause(MirrorProcess mirror) throws Exception {
        assertTrue(mirror.process().isAlive(), mirror.output());
        Thread.sleep(100);
    }

    private MirrorProcess mirror(String... flags) throws IOException {
        return new MirrorProcess(fleet.folder(), postgres.url(), fleet.replicas(), flags);
    }

    private String mirrorOnce(int exitCode, String... flags) throws Exception {
        try (var mirror =
                mirror(Stream.concat(Stream.of("--once"), Stream.of(flags)).toArray(String[]::new))) {
            int actual = mirror.process().waitFor();
            assertEquals(exitCode, actual, mirror.output());
            return mirror.output();
        }
    }
}
