package tideline.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import tideline.base.disk.FileDisk;
import tideline.log.SalvagedLog;
import tideline.server.Config.Security;
import tideline.server.net.Address;
import tideline.sync.host.Storage;
import tideline.sync.model.ReplicaSettings;
import tideline.sync.model.Role;

/** A real replica inside the test's process, on free ports, with the shortest ways to call it. */
public final class TestServer implements AutoCloseable {
    public static final Address ANY_PORT = new Address("127.0.0.1", 0);
    public static final ObjectMapper JSON = new ObjectMapper();
    public static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    private final Supervisor supervisor;

    public record Answer(int status, String text, HttpResponse<String> raw) {
        public JsonNode json() {
            try {
                return JSON.readTree(text);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        public String header(String name) {
            return raw.headers().firstValue(name).orElse(null);
        }

        public Answer expect(int expected) {
            assertEquals(expected, status, text);
            return this;
        }

        public String tag() {
            return expect(200).json().get("tag").asText();
        }
    }

    public TestServer(Config config) throws StartupException {
        supervisor = new Supervisor(config);
        Thread.ofVirtual().start(supervisor::awaitFailure);
    }

    public static TestServer depot(Path dir, String name) throws StartupException {
        return new TestServer(config(dir, name, Role.DEPOT, Security.LOOPBACK_ONLY));
    }

    public static TestServer train(Path dir, String name, String... depots) throws StartupException {
        return new TestServer(config(dir, name, Role.TRAIN, Security.LOOPBACK_ONLY, depots));
    }

    /** Lets a stopped replica import any salvaged line, as if it had accepted the loss of a store whose writes nothing names. */
    public static void giveUpUnknownWrites(Path dir, String name) {
        var log = new FileDisk(dir.resolve(name).resolve("salvage/9999-log"));
        SalvagedLog.standInForUnknown(log);
        new SalvagedLog(log).abandon();
    }

    /** Its data goes in a folder of its name. */
    public static Config config(Path dir, String name, Role role, Security security, String... peers) {
        var settings = new ReplicaSettings(name, role, null, List.of(peers), null).withNewFleet(role == Role.DEPOT);
        Address listen = role == Role.DEPOT ? ANY_PORT : null;
        return new Config(settings, dir.resolve(name), ANY_PORT, listen, Duration.ofHours(6), 1L << 30, security);
    }

    /** Polls until a condition holds. The limit is there only so that a failure ends. */
    public static void eventually(String what, Callable<Boolean> condition) throws Exception {
        long deadline = System.nanoTime() + Duration.ofSeconds(60).toNanos();
        while (!condition.call()) {
            assertFalse(System.nanoTime() > deadline, "never happened: " + what);
            Thread.sleep(20);
        }
    }

    public Address httpAddress() {
        return supervisor.server().httpAddress();
    }

    public Storage storage() {
        return supervisor.server().storage();
    }

    public String listenAddress() {
        return supervisor.server().listenAddress().toString();
    }

    public URI uri(String path) {
        return URI.create("http://" + supervisor.server().httpAddress() + path);
    }

    public Answer get(String path) throws Exception {
        return call("GET", path, "");
    }

    public Answer put(String path, String body) throws Exception {
        return call("PUT", path, body);
    }

    public Answer call(String method, String path, String body, String... headers) throws Exception {
        var request = HttpRequest.newBuilder(uri(path)).method(method, BodyPublishers.ofString(body));
        return send(headers.length == 0 ? request : request.headers(headers));
    }

    public Answer send(HttpRequest.Builder request) throws Exception {
        var response = HTTP.send(request.timeout(Duration.ofSeconds(90)).build(), BodyHandlers.ofString());
        return new Answer(response.statusCode(), response.body(), response);
    }

    @Override
    public void close() {
        supervisor.close();
    }
}
