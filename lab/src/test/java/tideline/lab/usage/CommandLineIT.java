package tideline.lab.usage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayInputStream;
import java.io.File;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tideline.cli.TidelineCommand;
import tideline.client.Edit;
import tideline.client.Endpoint;
import tideline.client.FileField;
import tideline.client.FileReference;
import tideline.client.Json;
import tideline.client.Query;
import tideline.client.Range;
import tideline.client.Records;
import tideline.client.Stored;
import tideline.client.Tideline;
import tideline.client.TidelineException;
import tideline.client.Upload;
import tideline.lab.fleet.Ports;
import tideline.lab.fleet.ReplicaSpec;

/** The real {@code bin/tideline}, in the bare locale of a cron job, against a replica with https and tokens. */
class CommandLineIT {
    private record Outcome(int exitCode, String out, String err) {}

    @TempDir
    private static Path folder;

    @AutoClose
    private static GuardedDepot depot;

    @AutoClose
    private static Tideline client;

    @BeforeAll
    static void start() throws Exception {
        depot = GuardedDepot.start(folder, "https");
        client = Tideline.connect(
                Endpoint.at(depot.url()).withToken(GuardedDepot.WRITE_TOKEN).trusting(depot.authority()));
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
    void anAuthorityAndItsRevocationsAreReadAsWindowsSavesThem(String encoding) throws Exception {
        Path saved = Files.createDirectory(folder.resolve(encoding));
        for (String name : List.of("ca.pem", "revoked.pem")) {
            String pem = Files.readString(depot.authority().resolveSibling(name));
            Files.writeString(saved.resolve(name), "\ufeff" + pem.replace("\n", "\r\n"), Charset.forName(encoding));
        }
        Endpoint endpoint = Endpoint.at(depot.url()).withToken(GuardedDepot.WRITE_TOKEN);

        try (Tideline other = Tideline.connect(endpoint.trusting(saved.resolve("ca.pem")))) {
            assertEquals(client.status().required("name"), other.status().required("name"));
        }
    }

    @Test
    void aUserIsMadeHeldToItsRangesAndRemoved() throws Exception {
        String admin = "--token=" + GuardedDepot.ADMIN_TOKEN;
        client.write(List.of(Edit.put("jobs", "A1", Map.of()), Edit.put("jobs", "B1", Map.of())));
        assertEquals(
                0,
                tideline("user", "put", "ann", "--write=jobs/A", "--expires-in=1h", admin)
                        .exitCode());
        String ann = "--token=" + tideline("user", "token", "ann", admin).out().strip();

        assertEquals(0, tideline("patch", "jobs", "A1", "{\"done\":true}", ann).exitCode());
        assertTrue(tideline("get", "jobs", "A1").out().contains(" by ann"));
        assertTrue(tideline("export", ann).err().contains("--within-scope"));
        assertEquals(1, tideline("export", "--within-scope", ann).out().lines().count());
        assertTrue(tideline("user", "list", admin).out().startsWith("ann  read: []  write: [jobs/A]  until 2"));
        assertTrue(tideline("user", "me", ann).out().startsWith("ann  "));
        String lost = tideline("user", "tokens", "ann", admin).out().strip();
        assertEquals(0, tideline("user", "revoke", "ann", lost, admin).exitCode());
        assertEquals(1, tideline("user", "me", ann).exitCode());

        assertEquals(0, tideline("role", "put", "auditor", "--read=*", admin).exitCode());
        assertEquals(0, tideline("user", "put", "ann", "--role=auditor", admin).exitCode());
        ann = "--token=" + tideline("user", "token", "ann", admin).out().strip();
        assertTrue(tideline("user", "me", ann).out().contains("read: [*]"));
        assertEquals(0, tideline("user", "delete", "ann", admin).exitCode());
        assertEquals(1, tideline("user", "me", ann).exitCode());
    }

    @Test
    void aRecordComesBackAsItWasWritten() throws Exception {
        String body = "{\"place\":\"Zürich ${HOME}\",\"wear\":1.10}";
        String tag = tideline("put", "assets", "@Gleis 3/ü", body).out().strip();

        Outcome read = tideline("get", "assets", "@Gleis 3/ü", "--wait-for", tag, "--json");

        var stored = client.records("assets", Json.class).get("@Gleis 3/ü").orElseThrow();
        assertEquals("""
                {"collection":"assets","id":"@Gleis 3/ü","body":%s,"tag":"%s","conflicts":{},"written_at_millis":%d,"etag":%s}
                """.formatted(body, tag, stored.writtenAtMillis(), Json.of(stored.etag())), read.out());
    }

    @Test
    void theFleetNamesTheReleaseThatTheCommandAndTheStatusDo() throws Exception {
        String version = tideline("--version").out().strip();

        assertTrue(version.matches("[0-9]+\\.[0-9]+\\.[0-9]+.*"), version);
        assertEquals(version, client.status().path("version").asText());
        assertTrue(tideline("fleet").out().contains("Releases: 1 on " + version));
        assertEquals(1, tideline("fleet", "--retire", "nobody").exitCode());
    }

    @Test
    void queriesPageCountAndWatchThroughAnIndex() throws Exception {
        record Fault(int line, int severity) {}
        Records<Fault> faults = client.records("faults", Fault.class);
        client.write(IntStream.range(0, 2_100)
                .mapToObj(i -> Edit.put("faults", "f" + i, new Fault(i % 2, i)))
                .toList());
        assertEquals(0, exitCode(GuardedDepot.ADMIN_TOKEN, "index", "put", "faults", "by-line", "line", "severity"));
        assertEquals(List.of("line", "severity"), client.indexes().getFirst().fields());

        Query worst = Query.where(Map.of("line", 1)).descending("severity");
        assertEquals(1_050, faults.query(worst).distinct().count());
        assertEquals(1_050, faults.count(worst));
        assertEquals(
                "f2099  {\"severity\":2099}\n",
                tideline("query", "faults", "{\"line\":1}", "--sort=severity:desc", "--limit=1", "--fields=severity")
                        .out());
        assertTrue(tideline("query", "faults", "{\"line\":1}", "--sort=severity:DESC", "--limit=1")
                .out()
                .startsWith("f2099"));
        try (var results = faults.watch(worst.atMost(1))) {
            var each = results.iterator();
            assertEquals("f2099", each.next().getFirst().id());
            faults.put("worse", new Fault(1, 9_999));
            assertEquals("worse", each.next().getFirst().id());
        }
        assertEquals(0, exitCode(GuardedDepot.ADMIN_TOKEN, "index", "delete", "faults", "by-line"));
        assertEquals(List.of(), client.indexes());
    }

    @Test
    void rulesRefuseAnImportAndAHistoryIsListedAndErased() throws Exception {
        Path schema = Files.writeString(folder.resolve("schema.json"), "{\"required\":[\"result\"]}");
        assertEquals(
                0, exitCode(GuardedDepot.ADMIN_TOKEN, "rules", "put", "checks", "--schema=" + schema, "--history"));
        assertTrue(tideline("rules", "get", "checks", "--json").out().contains("\"history\":true"));
        Path lines = Files.writeString(
                folder.resolve("checks.ndjson"), "{\"collection\":\"checks\",\"id\":\"1\",\"body\":{}}\n");
        assertEquals(1, tideline("import", lines.toString()).exitCode());

        String tag = tideline("put", "checks", "1", "{\"result\":1}", "--replaces=")
                .out()
                .strip();
        assertTrue(tideline("history", "list", "checks", "1").out().endsWith(tag + "  put  {\"result\":1}\n"));
        assertEquals(0, exitCode(GuardedDepot.ADMIN_TOKEN, "history", "erase", "checks", "1"));
        assertEquals("", tideline("history", "list", "checks", "1").out());
    }

    @Test
    void aConditionalWriteIsSavedOnlyWhileItsConditionHolds() throws Exception {
        record Stock(int count) {}
        Records<Stock> stock = client.records("stock", Stock.class);
        assertTrue(stock.putIfAbsent("rails", new Stock(1)).isPresent());
        assertTrue(stock.putIfAbsent("rails", new Stock(0)).isEmpty());
        String stale = etag("stock", "rails");

        stock.update("rails", seen -> {
            if (seen.count() == 1) {
                stock.put("rails", new Stock(10));
            }
            return Map.of("count", seen.count() + 1);
        });

        assertEquals(6, exitCode(GuardedDepot.WRITE_TOKEN, "delete", "stock", "rails", "--if-match", stale));
        assertEquals(6, exitCode(GuardedDepot.WRITE_TOKEN, "put", "stock", "rails", "{}", "--if-none-match"));
        assertEquals(new Stock(11), stock.get("rails").orElseThrow().body());
    }

    @Test
    void eachKindOfFailureHasItsOwnExitCode() throws Exception {
        assertEquals(1, exitCode(GuardedDepot.READ_TOKEN, "delete", "assets", "A1"));
        assertEquals(2, exitCode(GuardedDepot.WRITE_TOKEN, "put", "assets", "A1", "[]"));
        assertEquals(3, exitCode(GuardedDepot.READ_TOKEN, "get", "assets", "A1"));
        assertEquals(
                4,
                tideline("patch", "assets", "A2", "{}", "--wait-for=peer", "--timeout=10ms")
                        .exitCode());
        assertTrue(client.records("assets", Json.class).get("A2").isPresent());
        assertEquals(5, TidelineCommand.commandLine().execute("status", "--url=127.0.0.1:" + Ports.freeBlock(1)));
    }

    @Test
    void anExportToAFullDiskDoesNotClaimSuccess() throws Exception {
        client.records("assets", Json.class).patch("A3", Map.of());

        assertEquals(
                1,
                command("export").redirectOutput(new File("/dev/full")).start().waitFor());
    }

    @Test
    void aWriteIsReportedAsSavedThoughItsTagCannotBePrinted() throws Exception {
        var put = command("put", "assets", "A4", "{}").redirectOutput(new File("/dev/full"));

        assertEquals(0, put.start().waitFor());
    }

    @Test
    void anExportIsOnDiskBeforeItTakesItsName() throws Exception {
        Path file = folder.resolve("nightly");
        try (var recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            assertEquals(0, exitCode(GuardedDepot.READ_TOKEN, "export", file.toString()));
            recording.dump(folder.resolve("forces.jfr"));
        }

        assertTrue(RecordingFile.readAllEvents(folder.resolve("forces.jfr")).stream()
                .anyMatch(force -> String.valueOf(force.getString("path")).matches(".*/nightly.*partial")));
    }

    @Test
    void argumentsAreSavedAsGivenOrNotAtAllWhateverTheLocale() throws Exception {
        var inMissingLocale = command("put", "bridges", "Brücke-Ä", "{}");
        inMissingLocale.environment().put("LC_ALL", "xx_XX.UTF-8");
        assertEquals(0, inMissingLocale.start().waitFor());
        assertEquals(
                2, tideline("put", "bridges", "Br'$(printf '\\374')'cke", "{}").exitCode());
        assertEquals(0, tideline("put", "bridges", "\uFFFD", "{}").exitCode());

        assertEquals(
                List.of("Brücke-Ä", "\uFFFD"),
                client.records("bridges", Json.class)
                        .scan(Range.ALL)
                        .map(Stored::id)
                        .toList());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\"if-match\":\"x\"",
                "\"Op\":\"patch\"",
                "\"op\":0",
                "\"if_match\":null",
                "\"op\":null",
                "\"if_match\":\"x\",\"if_match\":null"
            })
    void anImportRefusesALineThatItDoesNotUnderstand(String member) throws Exception {
        String line = "{\"collection\":\"misspelt\",\"id\":\"1\",\"body\":{}," + member + "}";
        Path file = Files.writeString(folder.resolve("misspelt.ndjson"), line);

        assertEquals(2, exitCode(GuardedDepot.WRITE_TOKEN, "import", file.toString()));
        assertTrue(client.records("misspelt", Json.class).get("1").isEmpty());
    }

    @Test
    void anIdThatStartsLikeTheOptionForHelpIsNotReportedAsSaved() throws Exception {
        for (String id : List.of("-hK3x9", "-h=", "-h=true", "-h", "--help")) {
            assertEquals(2, exitCode(GuardedDepot.WRITE_TOKEN, "put", "dashes", id, "{}"), id);
        }
        assertEquals(2, exitCode(GuardedDepot.WRITE_TOKEN, "delete", "dashes", "-h"));
        assertEquals(2, exitCode(GuardedDepot.WRITE_TOKEN, "index", "delete", "dashes", "-h"));
        assertEquals(0, exitCode(GuardedDepot.WRITE_TOKEN, "delete", "-h"));
    }

    @Test
    void anImportThatStopsSaysWhereToGoOn() throws Exception {
        String lines = IntStream.rangeClosed(1, 6000)
                .mapToObj(n -> "{\"collection\":\"bulk\",\"id\":\"" + n + "\",\"body\":{\"n\":" + n + ".0}}\n")
                .collect(joining());
        Path file = Files.writeString(folder.resolve("bulk.ndjson"), lines.replace("5500.0", "oops"));

        Outcome stopped = tideline("import", file.toString());
        assertEquals(2, stopped.exitCode());
        assertTrue(stopped.err().contains("line 5500") && stopped.err().contains("--skip 5499"), stopped.err());

        Files.writeString(file, lines);
        assertEquals(
                "{\"writes\":501}\n",
                tideline("import", file.toString(), "--skip=5499", "--json").out());
        assertEquals(6000, client.records("bulk", Json.class).scan(Range.ALL).count());
        assertEquals(
                6000,
                tideline("export")
                        .out()
                        .lines()
                        .filter(line -> line.contains(".0},\"tag\""))
                        .count());
    }

    @Test
    void aRecordThatPatchesHaveGrownSurvivesAnExportAndAnImport() throws Exception {
        Records<Json> grown = client.records("grown", Json.class);
        grown.put("G", Json.parse("{\"z\":null,\"wear\":1.10}"));
        for (int i = 10; i < 27; i++) {
            // Each as large as a write may be, and together more than a batch.
            grown.patch("G", Map.of("f" + i, "é".repeat(((1 << 20) - "{'f10':''}".length()) / 2)));
        }
        Json before = grown.get("G").orElseThrow().body();
        Path file = folder.resolve("grown.ndjson");
        try (var records = client.export()) {
            Files.write(
                    file,
                    records.filter(record -> record.id().equals("G"))
                            .map(record -> Json.of(record).toString())
                            .toList());
        }
        grown.put("G", Json.parse("{\"mistake\":true}"));

        Outcome imported = tideline("import", file.toString());

        assertEquals(0, imported.exitCode(), imported.err());
        assertTrue(before.equals(grown.get("G").orElseThrow().body()), "the record differs");
        grown.delete("G");
    }

    @Test
    void anImportSkipsAnIndexThatItMayNotDefineAndGoesOn() throws Exception {
        Path file = Files.writeString(folder.resolve("indexed.ndjson"), """
                {"collection":"tideline-indexes","id":"imported/by-line","body":{"fields":["line"]}}
                {"collection":"imported","id":"1","body":{"line":7}}
                """);

        Outcome imported = tideline("import", file.toString());

        assertEquals(0, imported.exitCode(), imported.err());
        assertTrue(imported.err().contains("skipped the index 'imported/by-line'"), imported.err());
        assertTrue(client.records("imported", Json.class).get("1").isPresent());
    }

    @Test
    void anIdCannotSteerTheTerminal() throws Exception {
        client.records("hostile", Json.class).patch("\033[2Jgone", Map.of());

        String listed = tideline("scan", "hostile").out();

        assertTrue(listed.contains("gone"));
        assertFalse(listed.contains("\033"));
    }

    @Test
    void aClientWithoutTheFleetsAuthorityIsToldToGiveIt() {
        try (Tideline stranger = Tideline.connect(Endpoint.at(depot.url()))) {
            var failure = assertThrows(TidelineException.NoAnswer.class, stranger::status);
            assertTrue(failure.getMessage().contains("ca.pem with --ca"), failure.getMessage());
        }
    }

    @Test
    void aFileIsSavedWithItsTypeAndFetchedWhole() throws Exception {
        byte[] bytes = new byte[3_000_000];
        new Random(1).nextBytes(bytes);
        String photo = Files.write(folder.resolve("crack.jpg"), bytes).toString();
        Path copy = folder.resolve("copy.jpg");

        assertTrue(tideline("file", "put", "photos", "é/1", "crack", photo, "--json")
                .out()
                .contains("image/jpeg"));
        assertEquals(
                6,
                tideline("file", "put", "photos", "é/1", "crack", photo, "--if-none-match")
                        .exitCode());
        assertEquals(
                0,
                tideline("file", "get", "photos", "é/1", "crack", copy.toString())
                        .exitCode());
        assertArrayEquals(bytes, Files.readAllBytes(copy));
        assertEquals(3, tideline("file", "get", "photos", "é/1", "other").exitCode());
        assertTrue(tideline("file", "put", "photos", "2", "crack", photo, "--token=" + GuardedDepot.READ_TOKEN)
                .err()
                .contains("write access"));
    }

    @Test
    void theJavaClientReadsPartsAndSavesNothingOfAnUploadWhoseSourceFails() throws Exception {
        FileField trace = client.records("photos", Json.class).file("3", "trace");
        FileReference saved =
                trace.put(Upload.of("0123456789".getBytes(UTF_8), "text/plain")).file();
        InputStream closed = InputStream.nullInputStream();
        closed.close();
        Upload failing = Upload.of(
                () -> new SequenceInputStream(new ByteArrayInputStream(new byte[200_000]), closed), -1, "text/plain");

        assertThrows(UncheckedIOException.class, () -> trace.put(failing));
        for (int realSize : List.of(1, 1 << 17)) {
            Upload resized = Upload.of(() -> new ByteArrayInputStream(new byte[realSize]), 1 << 16, "text/plain");
            assertThrows(UncheckedIOException.class, () -> trace.put(resized));
        }
        try (var part =
                trace.between(2, 4).ifStill('"' + saved.hash() + '"').open().orElseThrow()) {
            assertEquals("234", new String(part.bytes().readAllBytes(), UTF_8));
            assertEquals(
                    304,
                    assertThrows(TidelineException.Refused.class, trace.ifNoLonger(part.etag())::open)
                            .status());
        }
    }

    private static String etag(String collection, String id) {
        return client.records(collection, Json.class).get(id).orElseThrow().etag();
    }

    /** In this JVM, which is quicker, and will do for a command that prints nothing. */
    private static int exitCode(String token, String... arguments) {
        var address = Stream.of("--url=" + depot.url(), "--ca=" + depot.authority(), "--token=" + token);
        return TidelineCommand.commandLine()
                .execute(Stream.concat(Stream.of(arguments), address).toArray(String[]::new));
    }

    private static Outcome tideline(String... arguments) throws Exception {
        Process process = command(arguments).start();
        String out = new String(process.getInputStream().readAllBytes(), UTF_8);
        String err = new String(process.getErrorStream().readAllBytes(), UTF_8);
        return new Outcome(process.waitFor(), out, err);
    }

    /** Arguments go through a script, since this JVM's own locale may not be able to pass them on. */
    private static ProcessBuilder command(String... arguments) throws Exception {
        String quoted = Stream.of(arguments).collect(joining("' '", " '", "'"));
        Path script = Files.writeString(folder.resolve("command"), "exec \"$1\"" + quoted);
        var builder = new ProcessBuilder(
                "sh", script.toString(), ReplicaSpec.ownLauncher().toString());
        builder.environment()
                .putAll(Map.of(
                        "LC_ALL",
                        "C",
                        "TIDELINE_URL",
                        depot.url(),
                        "TIDELINE_TOKEN",
                        GuardedDepot.WRITE_TOKEN,
                        "TIDELINE_CA",
                        depot.authority().toString()));
        return builder;
    }
}
