package tideline.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tideline.cli.TidelineCommand;

class ImportCommandTest {
    private static final String RIGHTS_AND_RULES = """
            {"read":["*"],"write":["*"],"admin":true,"append_only":false,"history":false}""";

    @ParameterizedTest
    @CsvSource({"403, 0", "503, 1", "507, 1", "500, 5"})
    void anIndexIsSkippedOnlyIfItCouldNeverBeDefined(int status, int exitCode, @TempDir Path folder) throws Exception {
        Path file = Files.writeString(folder.resolve("export.ndjson"), """
                {"collection":"%s","id":"defects/by-line","body":{"fields":["line"]}}
                """.formatted(ImportLine.INDEXES));
        var replica = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", call -> {
            call.getRequestBody().readAllBytes();
            call.getResponseHeaders().set("Tideline-State", "current");
            call.sendResponseHeaders(status, 0);
            call.close();
        });
        replica.start();
        try {
            String[] args = {
                "import", "--url", "127.0.0.1:" + replica.getAddress().getPort(), file.toString()
            };
            assertEquals(exitCode, TidelineCommand.commandLine(args).execute(args));
        } finally {
            replica.stop(0);
        }
    }

    @ParameterizedTest
    @CsvSource({"100, 0, 3000", "60000, 2, 1000"})
    void batchesShrinkToWhatAProxyTakes(int bytesOfLine1001, int exitCode, int savedLines, @TempDir Path folder)
            throws Exception {
        List<String> ids = IntStream.range(0, 3000).mapToObj(n -> "A" + n).toList();
        Path file = Files.write(
                folder.resolve("export.ndjson"),
                ids.stream()
                        .map(id -> "{\"collection\":\"c\",\"id\":\"%s\",\"body\":{\"a\":\"%s\"}}"
                                .formatted(id, "x".repeat(id.equals("A1000") ? bytesOfLine1001 : 100)))
                        .toList());
        List<String> saved = new CopyOnWriteArrayList<>();
        var proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", call -> {
            String batch = new String(call.getRequestBody().readAllBytes(), UTF_8);
            if (call.getRequestMethod().equals("GET")) {
                call.getResponseHeaders().set("Tideline-State", "current");
                call.sendResponseHeaders(200, 0);
                call.getResponseBody().write(RIGHTS_AND_RULES.getBytes(UTF_8));
            } else if (batch.length() > 50_000) {
                call.sendResponseHeaders(413, -1);
            } else {
                saved.addAll(Pattern.compile("A\\d+")
                        .matcher(batch)
                        .results()
                        .map(MatchResult::group)
                        .toList());
                call.getResponseHeaders().set("Tideline-State", "current");
                call.sendResponseHeaders(200, 0);
                call.getResponseBody().write("{\"tags\":[]}".getBytes(UTF_8));
            }
            call.close();
        });
        proxy.start();
        try {
            String[] args = {
                "import", "--url", "127.0.0.1:" + proxy.getAddress().getPort(), file.toString()
            };
            assertEquals(exitCode, TidelineCommand.commandLine(args).execute(args));
        } finally {
            proxy.stop(0);
        }
        assertEquals(ids.subList(0, savedLines), saved);
    }

    @Test
    void twoSalvagedValuesOfOneFieldGoInSeparateBatches(@TempDir Path folder) throws Exception {
        String line =
                "{\"op\":\"salvaged-patch\",\"collection\":\"c\",\"id\":\"%d\",\"body\":{\"a\":1},\"salvaged\":{}}\n";
        String lines = line.formatted(1) + line.formatted(2) + line.formatted(1) + line.formatted(2);
        Path file = Files.writeString(folder.resolve("saved.ndjson"), lines);
        List<String> batches = new CopyOnWriteArrayList<>();
        var replica = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", call -> {
            batches.add(new String(call.getRequestBody().readAllBytes(), UTF_8));
            call.getResponseHeaders().set("Tideline-State", "current");
            call.sendResponseHeaders(200, 0);
            call.getResponseBody().write("{\"tags\":[]}".getBytes(UTF_8));
            call.close();
        });
        replica.start();
        try {
            String[] args = {
                "import", "--url", "127.0.0.1:" + replica.getAddress().getPort(), file.toString()
            };
            assertEquals(0, TidelineCommand.commandLine(args).execute(args));
        } finally {
            replica.stop(0);
        }
        String both = (line.formatted(1) + line.formatted(2)).strip();
        assertEquals(List.of(both, both, ""), batches, "the last call ends the wait for the import");
    }
}
