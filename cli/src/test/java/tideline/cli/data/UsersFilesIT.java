package tideline.cli.data;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tideline.server.certs.CertificateAuthority;

/** Files as users really have them, given to real commands. Even the replica's own were saved by Windows tools. */
@Timeout(180)
class UsersFilesIT {
    private static final String LAUNCHER = System.getProperty("tideline.home") + "/bin/tideline";
    private static final String MARK = "\ufeff";
    private static final Charset WINDOWS = Charset.forName("windows-1252");
    private static final byte[] NO_INPUT = {};

    @TempDir
    static Path dir;

    private static Process replica;

    @BeforeAll
    static void start() throws Exception {
        CertificateAuthority.create(dir.resolve("certs"), "railway").issue("depot-1", List.of(), Duration.ofDays(1));
        for (String name : List.of("key.pem", "cert.pem", "ca.pem", "revoked.pem")) {
            Path file = dir.resolve("certs/depot-1").resolve(name);
            Files.writeString(file, MARK + Files.readString(file), name.equals("key.pem") ? UTF_16LE : UTF_8);
        }
        Files.writeString(dir.resolve("tokens"), MARK + "admin admin-0123456789abcdef\r\n# dépôt\r\n", UTF_16LE);
        configure("127.0.0.1:0");
        replica = command("serve", "--isolated", "--new-fleet")
                .redirectError(dir.resolve("log").toFile())
                .start();
        String ready = String.valueOf(replica.inputReader().readLine());
        assertTrue(ready.contains("http="), Files.readString(dir.resolve("log")));
        configure(ready.replaceFirst(".*http=(\\S+).*", "$1"));
    }

    @AfterAll
    static void stop() throws InterruptedException {
        replica.destroyForcibly().waitFor();
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
    void aByteOrderMarkNamesTheEncodingOfAnImportAndOfABody(String encoding) throws Exception {
        String line = "{\"collection\":\"marked\",\"id\":\"%s\",\"body\":{\"a\":\"café\"}}\r\n".formatted(encoding);
        run(0, (MARK + line).getBytes(encoding), "import");
        run(0, (MARK + "{\"b\":\"Zürich\"}").getBytes(encoding), "patch", "marked", encoding, "-");

        assertSays("{\"a\":\"café\",\"b\":\"Zürich\"}", run(0, NO_INPUT, "get", "marked", encoding, "--json"));
    }

    @Test
    void anotherEncodingIsNamedAsTheCauseAndCanBeGiven() throws Exception {
        byte[] table = "id;price\r\ncafé;1.234,50\r\n".getBytes(WINDOWS);
        assertSays("not in the encoding UTF-8", run(2, table, "import", "--collection=prices"));
        run(0, table, "import", "--collection=prices", "--encoding=windows-1252");
        assertSays("{\"id\":\"café\",\"price\":1234.50}", run(0, NO_INPUT, "get", "prices", "café", "--json"));

        Files.writeString(dir.resolve("other.conf"), "# dépôt\n", WINDOWS);
        assertSays("not in the encoding UTF-8", run(2, NO_INPUT, "status", "--config=other.conf"));
    }

    @Test
    void aLineThatTheReplicaRefusesIsNamedByItsNumberInTheFile() throws Exception {
        String line = "{\"collection\":\"%s\",\"id\":\"%d\",\"body\":{}}";
        // The blank lines keep even the first batch's numbers from being the file's.
        String text = "\n\n" + lines(6000, i -> line.formatted(i == 5500 ? "Bad" : "long", i));

        String said = run(2, text.getBytes(UTF_8), "import");

        assertSays("tideline: line 5502: A collection's name must match", said);
        assertSays("--skip 5501 goes on", said);
        run(0, NO_INPUT, "get", "long", "5499");
        run(3, NO_INPUT, "get", "long", "5501");
    }

    @Test
    void aRefusedBatchEndsTheImportThoughLaterLinesHadBeenRead() throws Exception {
        String line = "{\"collection\":\"%s\",\"id\":\"%d\",\"body\":{}}";
        String text = lines(11_000, i -> i == 5001 ? "not JSON" : line.formatted(i == 10 ? "Bad" : "stopped", i));

        String said = run(2, text.getBytes(UTF_8), "import");

        assertSays("tideline: line 10: ", said);
        assertSays("--skip 9 goes on", said);
        said = run(2, text.replace("not JSON", "").getBytes(UTF_8), "import");
        assertSays("--skip 9 goes on", said);
        run(3, NO_INPUT, "get", "stopped", "5002");
    }

    @Test
    void anImportThatASignalStopsSaysWhereToGoOn() throws Exception {
        Process process = command("import").redirectErrorStream(true).start();
        try (var input = process.outputWriter()) {
            input.write(lines(8000, i -> "{\"collection\":\"cut\",\"id\":\"%d\",\"body\":{}}".formatted(i)));
            input.flush();
            while (command("get", "cut", "1").start().waitFor() != 0) {
                Thread.sleep(100);
            }

            process.toHandle().destroy();

            assertSays("--skip 5000 goes on", process.inputReader().readAllAsString());
        }
    }

    @Test
    void aFailedConditionIsPlacedInTheFileToo() throws Exception {
        String text = "\n{\"collection\":\"c\",\"id\":\"absent\",\"body\":{},\"if_match\":\"*\"}\n";

        assertSays("line 2", run(6, text.getBytes(UTF_8), "import"));
    }

    @Test
    void aTableWithAMistakeInItsLastRowChangesNothing() throws Exception {
        String rows = "id,km\n" + lines(12_000, i -> i + "," + i + ".5");
        assertSays("line 12002", run(2, (rows + "7,0\n").getBytes(UTF_8), "import", "--collection=posts"));
        run(3, NO_INPUT, "get", "posts", "1");

        assertSays(
                "{\"writes\":2000}",
                run(0, rows.getBytes(UTF_8), "import", "--collection=posts", "--skip=10000", "--json"));
        run(3, NO_INPUT, "get", "posts", "10000");
        assertSays("{\"id\":10001,\"km\":10001.5}", run(0, NO_INPUT, "get", "posts", "10001", "--json"));
    }

    @Test
    void anArchiveCanBePipedFromMongodump() throws Exception {
        run(0, Files.readAllBytes(Path.of("src/test/resources/mongodb/dump.archive.gz")), "import");

        assertSays("{\"kind\":\"wear\"}", run(0, NO_INPUT, "get", "defects", "7", "--json"));
    }

    private static String lines(int count, IntFunction<String> line) {
        return IntStream.rangeClosed(1, count).mapToObj(line).collect(joining("\n", "", "\n"));
    }

    private static void configure(String http) throws IOException {
        String settings = "name = depot-1\nrole = depot\ndata = data\ntokens = tokens\ntls = certs/depot-1\nhttp = ";
        Files.writeString(dir.resolve("tideline.conf"), MARK + (settings + http + "\n").replace("\n", "\r\n"));
    }

    private static ProcessBuilder command(String... words) {
        List<String> all = new ArrayList<>(List.of(words));
        all.addFirst(LAUNCHER);
        var command = new ProcessBuilder(all).directory(dir.toFile());
        command.environment().put("TIDELINE_CONFIG", "tideline.conf");
        return command;
    }

    /** Returns all that it printed. */
    private static String run(int exitCode, byte[] input, String... words) throws Exception {
        Process process = command(words)
                .redirectInput(Files.write(dir.resolve("input"), input).toFile())
                .redirectErrorStream(true)
                .start();
        String said = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertEquals(exitCode, process.waitFor(), said);
        return said;
    }

    private static void assertSays(String expected, String said) {
        assertTrue(said.contains(expected), said);
    }
}
