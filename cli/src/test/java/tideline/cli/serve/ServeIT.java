package tideline.cli.serve;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class ServeIT {
    private static final String LAUNCHER = System.getProperty("tideline.home") + "/bin/tideline";

    private final List<Process> processes = new ArrayList<>();

    @TempDir
    Path dir;

    /** As an installation does. Every replica that later tests start is the quicker for it. */
    @BeforeAll
    static void prepare() throws Exception {
        assertEquals(0, new ProcessBuilder(LAUNCHER, "prepare").start().waitFor());
    }

    @AfterEach
    void stop() throws InterruptedException {
        for (Process process : processes) {
            process.destroyForcibly().waitFor();
        }
    }

    @Test
    void aReplicaOutlivesAKillLeavesNoLitterAndStopsCleanly() throws Exception {
        Path scratch = Files.createDirectory(dir.resolve("tmp"));
        Process first = serve(scratch);
        assertEquals(200, call("PUT", addressOf(first)));

        Process rival = serve(scratch);
        assertEquals(1, rival.waitFor());
        String complaint = new String(rival.getErrorStream().readAllBytes(), UTF_8);
        assertTrue(complaint.matches("tideline: the data folder .* is in use .*\n"), complaint);

        first.destroyForcibly().waitFor();
        try (var litter = Files.list(scratch)) {
            assertEquals(List.of(), litter.toList());
        }

        Process second = serve(scratch);
        assertEquals(200, call("GET", addressOf(second)));
        second.toHandle().destroy();
        assertEquals(0, second.waitFor());
    }

    /** One that cannot be made stands for one that is read-only or noexec, and unlike those it stops root too. */
    @Test
    void aReplicaNeedsNoTemporaryFolder() throws Exception {
        Process replica = serve(Files.createFile(dir.resolve("file")).resolve("tmp"));
        String compressible = "{\"text\":\"" + "signal ".repeat(10_000) + "\"}";
        assertEquals(200, call("PUT", addressOf(replica), compressible));

        replica.toHandle().destroy();
        String log = new String(replica.getErrorStream().readAllBytes(), UTF_8);
        assertEquals(0, replica.waitFor(), log);
        assumeTrue(
                System.getProperty("os.arch").equals("amd64") || System.getenv("CI") != null,
                "Netty's transport is shipped only for amd64");
        assertFalse(log.contains("native library"), log);
    }

    @Test
    void aReplicaThatLacksALibraryNeverSaysThatItIsReady() throws Exception {
        Process replica = serve(dir, "-DZstdNativePath=" + dir.resolve("missing.so"));

        assertNull(replica.inputReader().readLine());
        String complaint = new String(replica.getErrorStream().readAllBytes(), UTF_8);
        assertEquals(1, replica.waitFor());
        assertTrue(complaint.startsWith("tideline: cannot load the native library of zstd"), complaint);
    }

    private Process serve(Path scratch, String... javaOptions) throws IOException {
        Path config =
                Files.writeString(dir.resolve("conf"), "http = 127.0.0.1:0\nlisten = 127.0.0.1:0\ninsecure = false\n");
        var command =
                new ProcessBuilder(LAUNCHER, "serve", "--role", "depot", "--new-fleet", "--config", config.toString());
        command.environment().put("TIDELINE_NAME", "depot-1");
        command.environment().put("TIDELINE_DATA", dir.resolve("data").toString());
        command.environment()
                .put("TIDELINE_JAVA_OPTS", "-Djava.io.tmpdir=" + scratch + " " + String.join(" ", javaOptions));
        processes.add(command.start());
        return processes.getLast();
    }

    private static String addressOf(Process replica) throws IOException {
        String ready = replica.inputReader().readLine();
        assertNotNull(ready, "it never became ready");
        return ready.replaceAll(".* http=(\\S+).*", "$1");
    }

    private static int call(String method, String address) throws Exception {
        return call(method, address, "{}");
    }

    private static int call(String method, String address, String body) throws Exception {
        var request = HttpRequest.newBuilder(URI.create("http://" + address + "/v1/records/c/1"))
                .method(method, BodyPublishers.ofString(body));
        try (var client = HttpClient.newHttpClient()) {
            return client.send(request.build(), BodyHandlers.discarding()).statusCode();
        }
    }
}
