package tideline.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.cli.TidelineCommand;
import tideline.client.Edit;
import tideline.client.Endpoint;
import tideline.client.FileField;
import tideline.client.Json;
import tideline.client.Range;
import tideline.client.Records;
import tideline.client.Rules;
import tideline.client.Tag;
import tideline.client.Tideline;
import tideline.client.Upload;
import tideline.record.range.Scope;
import tideline.server.Config;
import tideline.server.Server;
import tideline.server.net.Address;
import tideline.sync.model.ReplicaSettings;
import tideline.sync.model.Role;

/** Imports that meet a real replica's rules, scope and limits. */
class ImportAtReplicaTest {
    private static final Json SEVERITY =
            Json.parse("{\"required\":[\"severity\"],\"properties\":{\"severity\":{\"maximum\":5}}}");

    private record Ended(int exitCode, String said) {}

    private final List<AutoCloseable> opened = new ArrayList<>();

    @TempDir
    Path dir;

    private Server depot;
    private Records<Json> defects;

    @BeforeEach
    void start() throws Exception {
        depot = start("depot-1", Role.DEPOT, Scope.ALL);
        defects = defectsAt(depot);
    }

    @AfterEach
    void stop() throws Exception {
        for (AutoCloseable each : opened.reversed()) {
            each.close();
        }
    }

    @Test
    void anotherProgramsFileWithARowThatBreaksARuleSavesNothing() throws Exception {
        String rows = IntStream.range(0, 6_000)
                .mapToObj(n -> "D%d,%d\n".formatted(n, n == 5_500 ? 9 : 1))
                .collect(joining("", "id,severity\n", ""));
        defects.putRules(new Rules(SEVERITY, false, false));
        assertFailed("'defects/D5500' does not match", importCsv(depot, rows));
        assertEquals(List.of(), ids());

        defects.putRules(new Rules(null, true, false));
        connect(depot)
                .write(IntStream.range(0, 900)
                        .mapToObj(n -> Edit.put("defects", "D" + n + "x", Map.of()))
                        .toList());
        defects.put("D5900", Json.parse("{}"));
        assertFailed("'defects/D5900' exists", importCsv(depot, rows));
        assertEquals(901, ids().size());
    }

    @Test
    void batchLinesAreSavedUpToTheOneThatBreaksARule() throws Exception {
        defects.putRules(new Rules(SEVERITY, false, false));
        String lines = Stream.of(1, 2, 9, 3)
                .map(n ->
                        record("D" + n, "{'severity':" + n + "}").replace("{'collection'", "{'op':'put','collection'"))
                .collect(joining());

        assertFailed("line 3: ", importLines(depot, lines));
        assertEquals(List.of("D1", "D2"), ids());
    }

    @Test
    void anExportsInvalidRecordIsLeftOutAndALargeValidOneComesBack() throws Exception {
        defects.putRules(new Rules(SEVERITY, false, false));
        String large = "{'a':'%1$s','b':'%1$s','severity':2}".formatted("x".repeat(600_000));
        String export = record("D1", "{'note':'merged'}") + record("D2", large) + record("D3", "{'severity':1}");

        assertFailed("left out line 1: 'defects/D1' does not match", importLines(depot, export));
        assertEquals(List.of("D2", "D3"), ids());
        assertEquals(Json.parse(json(large)), defects.get("D2").orElseThrow().body());
    }

    @Test
    void aSetThatHasOutgrownAWriteComesBackButNoOtherArray() throws Exception {
        List<String> members = IntStream.range(0, 12_000)
                .mapToObj(n -> "%05d%s".formatted(n, "x".repeat(95)))
                .toList();
        Json set = Json.of(Map.of("seen", members));
        String export =
                record("D1", Json.of(Map.of("seen", members.reversed())).toString()) + record("D2", set.toString());

        assertFailed("left out line 1: the field 'seen'", importLines(depot, export));
        assertEquals(List.of("D2"), ids());
        assertEquals(set, defects.get("D2").orElseThrow().body());
    }

    @Test
    void aScopedTrainImportsOnlyRecordsThatItCanReplace() throws Exception {
        Server train = start(
                "train-1",
                Role.TRAIN,
                Scope.parse(List.of("defects/D1")),
                depot.listenAddress().toString());
        connect(train).whenCurrent(Duration.ofSeconds(80)).awaitStatus();

        assertFailed("'defects/D2' is outside", importCsv(train, "id,a\nD1,1\nD2,2\n"));
        assertFalse(defectsAt(train).get("D1").isPresent());
        assertFailed("line 2: 'defects/D2' is outside", importLines(train, record("D1", "{}") + record("D2", "{}")));
        assertTrue(defectsAt(train).get("D1").isPresent());
        assertEquals(
                0,
                importLines(train, "{'op':'put','collection':'defects','id':'D2','body':{}}")
                        .exitCode());
    }

    @Test
    void aFileThatTheFleetLacksFailsTheImportUnlessItCanBeCopied() throws Exception {
        Server old = start("depot-2", Role.DEPOT, Scope.ALL);
        FileField.Uploaded photo =
                defectsAt(old).file("D1", "photo").put(Upload.of("a crack".getBytes(UTF_8), "image/jpeg"));
        Json body = Json.of(Map.of("photo", photo.file()));
        String export = record("D1", body.toString());

        assertFailed("the file in 'photo' of 'defects/D1' is missing", importLines(depot, export));
        assertFailed(
                "could not be copied", importLines(depot, record("D2", body.toString()), "--files-from", urlOf(old)));

        assertEquals(0, importLines(depot, export, "--files-from", urlOf(old)).exitCode());
        try (FileField.Content copy = defects.file("D1", "photo").open().orElseThrow()) {
            assertEquals("a crack", new String(copy.bytes().readAllBytes(), UTF_8));
            assertEquals("image/jpeg", copy.type());
        }
        assertEquals(0, importLines(depot, export).exitCode());
    }

    @Test
    void copyingAFileUndoesNoLaterLineAndWorksInAnAppendOnlyCollection() throws Exception {
        Server old = start("depot-2", Role.DEPOT, Scope.ALL);
        List<String> lines = new ArrayList<>();
        for (String id : List.of("D1", "D2", "D3")) {
            FileField.Uploaded photo = defectsAt(old).file(id, "photo").put(Upload.of(id.getBytes(UTF_8), "image/png"));
            lines.add(record(id, Json.of(Map.of("photo", photo.file())).toString()));
        }
        String later = "{'op':'delete','collection':'defects','id':'D1'}\n" + record("D2", "{'photo':'withdrawn'}");

        assertEquals(
                0,
                importLines(depot, lines.get(0) + lines.get(1) + later, "--files-from", urlOf(old))
                        .exitCode());
        assertEquals(List.of("D2"), ids());
        assertEquals(
                "{\"photo\":\"withdrawn\"}",
                defects.get("D2").orElseThrow().body().toString());

        defects.putRules(new Rules(null, true, false));
        assertFailed("is missing", importLines(depot, lines.get(2)));
        Tag signed = defects.get("D3").orElseThrow().tag();
        assertFailed("'defects/D3' exists", importLines(depot, lines.get(2), "--files-from", urlOf(old)));
        try (FileField.Content copy = defects.file("D3", "photo").open().orElseThrow()) {
            assertEquals("D3", new String(copy.bytes().readAllBytes(), UTF_8));
        }
        assertEquals(signed, defects.get("D3").orElseThrow().tag());
    }

    private static void assertFailed(String words, Ended ended) {
        assertTrue(ended.exitCode() == 1 && ended.said().contains(words), ended.toString());
    }

    private List<String> ids() {
        return defects.scan(Range.ALL).map(record -> record.id()).toList();
    }

    private static String record(String id, String body) {
        return "{'collection':'defects','id':'%s','body':%s,'conflicts':{}}\n".formatted(id, body);
    }

    private static String json(String text) {
        return text.replace('\'', '"');
    }

    private Ended importCsv(Server replica, String rows) throws Exception {
        return run(replica, Files.writeString(dir.resolve("defects.csv"), rows), "--collection", "defects");
    }

    private Ended importLines(Server replica, String lines, String... flags) throws Exception {
        return run(replica, Files.writeString(dir.resolve("export.ndjson"), json(lines)), flags);
    }

    private static Ended run(Server replica, Path file, String... flags) {
        String[] args = Stream.concat(Stream.of("import", file.toString(), "--url", urlOf(replica)), Stream.of(flags))
                .toArray(String[]::new);
        PrintStream before = System.err;
        var said = new ByteArrayOutputStream();
        System.setErr(new PrintStream(said, true, UTF_8));
        try {
            return new Ended(TidelineCommand.commandLine(args).execute(args), said.toString(UTF_8));
        } finally {
            System.setErr(before);
        }
    }

    private Server start(String name, Role role, Scope scope, String... peers) throws Exception {
        var anyPort = new Address("127.0.0.1", 0);
        var settings = new ReplicaSettings(name, role, null, List.of(peers), null).withNewFleet(role == Role.DEPOT);
        var config = new Config(
                settings,
                dir.resolve(name),
                anyPort,
                role == Role.DEPOT ? anyPort : null,
                Duration.ofHours(6),
                1L << 30,
                Config.Security.LOOPBACK_ONLY);
        Server server = Server.start(config.withScope(scope));
        opened.add(server);
        return server;
    }

    private Records<Json> defectsAt(Server replica) {
        return connect(replica).records("defects", Json.class);
    }

    private Tideline connect(Server replica) {
        Tideline client = Tideline.connect(Endpoint.at(urlOf(replica)));
        opened.add(client);
        return client;
    }

    private static String urlOf(Server replica) {
        return replica.httpAddress().toString();
    }
}
