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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class ServeIT {
    private static final String LAUNCHER = System.getProperty("tideline.home") + "/bin/tideline";

    private final List<Process> processes = new ArrayList<>();
    private final Map<String, String> variables = new HashMap<>();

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

    @Test
    void aReplicaOutlivesSighup() throws Exception {
        Process replica = serve(dir);
        String address = addressOf(replica);
        assertEquals(
                0,
                new ProcessBuilder("bash", "-c", "kill -HUP " + replica.pid())
                        .start()
                        .waitFor());

        assertFalse(replica.waitFor(5, TimeUnit.SECONDS));
        assertEquals(200, call("PUT", address));
    }

    @Test
    void aLostManifestIsRecognisedOnAHostThatSpeaksGerman() throws Exception {
        variables.put("LANGUAGE", "de");
        stopAfterAWrite(serve(dir));
        try (var manifests = Files.newDirectoryStream(dir.resolve("data/store"), "MANIFEST-*")) {
            for (Path manifest : manifests) {
                Files.delete(manifest);
            }
        }

        assertEquals(200, call("PUT", addressOf(serve(dir))));
    }

    /** The link has a plain name, and the shell spells the emoji, so that this JVM's locale does not matter. */
    @Test
    void aSoundStoreIsLeftAloneInAFolderThatRocksDbCannotName() throws Exception {
        stopAfterAWrite(serve(dir));
        String move = "name=$'\\xf0\\x9f\\x9a\\x82'; mv data $name && ln -s $name data";
        assertEquals(
                0,
                new ProcessBuilder("bash", "-c", move)
                        .directory(dir.toFile())
                        .start()
                        .waitFor());

        Process replica = serve(dir);
        assertNull(replica.inputReader().readLine());
        String complaint = new String(replica.getErrorStream().readAllBytes(), UTF_8);
        assertTrue(complaint.contains("U+1F682"), complaint);
        assertFalse(Files.exists(dir.resolve("data/salvage")));
    }

    private static void stopAfterAWrite(Process replica) throws Exception {
        assertEquals(200, call("PUT", addressOf(replica)));
        replica.toHandle().destroy();
        assertEquals(0, replica.waitFor());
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
        command.environment().putAll(variables);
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
