package tideline.lab.bench.peers;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;

/** A new CouchDB on the loopback interface, with one database. */
final class CouchDbNode implements AutoCloseable {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final String PASSWORD = UUID.randomUUID().toString();
    private static final int DOCUMENTS_IN_A_PAGE = 5_000;

    /** Without a name for the node, Erlang opens no ports of its own. Its schedulers do not spin, which would count as work. */
    private static final String ERLANG_FLAGS = "+SDio 16 +Bd -noinput +sbwt none +sbwtdcpu none +sbwtdio none\n";

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final int port;
    private final Process process;

    /** @param home has {@code bin/couchdb} and {@code etc/default.ini} */
    CouchDbNode(Path home, Path folder, List<String> launcher, int port) throws IOException, InterruptedException {
        this.port = port;
        Path settings = Files.writeString(
                Files.createDirectories(folder).resolve("local.ini"), """
                [couchdb]
                database_dir = %1$s
                view_index_dir = %1$s
                single_node = true
                [cluster]
                n = 1
                q = 4
                [chttpd]
                bind_address = 127.0.0.1
                port = %2$d
                [smoosh]
                db_channels = upgrade_dbs
                [log]
                level = error
                [admins]
                admin = %3$s
                """.formatted(folder, port, PASSWORD));
        Path log = folder.resolve("log");
        var command = new ProcessBuilder(Stream.concat(
                                launcher.stream(),
                                Stream.of(home.resolve("bin/couchdb").toString()))
                        .toList())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile());
        command.environment().put("COUCHDB_INI_FILES", home.resolve("etc/default.ini") + " " + settings);
        command.environment()
                .put(
                        "COUCHDB_ARGS_FILE",
                        Files.writeString(folder.resolve("vm.args"), ERLANG_FLAGS)
                                .toString());
        process = command.start();
        while (!createsDatabase()) {
            if (!process.isAlive()) {
                throw new IOException("CouchDB ended:\n" + Files.readString(log));
            }
            Thread.sleep(100);
        }
    }

    ProcessHandle handle() {
        return process.toHandle();
    }

    void save(List<? extends JsonNode> documents) throws IOException, InterruptedException {
        String answers = send("POST", "/fleet/_bulk_docs", Map.of("docs", documents), BodyHandlers.ofString());
        if (JSON.readTree(answers).findParent("error") instanceof JsonNode refusal) {
            throw new IOException("CouchDB refused a document: " + refusal);
        }
    }

    /** Returns once it has all that the server at this port has. */
    void pullFrom(int source) throws IOException, InterruptedException {
        var job = Map.of(
                "source",
                databaseAt(source),
                "target",
                databaseAt(port),
                "worker_processes",
                8,
                "worker_batch_size",
                2_000);
        send("POST", "/_replicate", job, BodyHandlers.ofString());
    }

    /** The next page of documents, in the order of their ids. It is empty at the end. */
    List<JsonNode> documentsAfter(String id) throws IOException, InterruptedException {
        var query = Map.of(
                "include_docs", true, "limit", DOCUMENTS_IN_A_PAGE, "start_key", id, "skip", id.isEmpty() ? 0 : 1);
        JsonNode page = JSON.readTree(send("POST", "/fleet/_all_docs", query, BodyHandlers.ofString()));
        if (page.has("error")) {
            throw new IOException("CouchDB gave up on a listing: " + page.get("error") + " " + page.get("reason"));
        }
        return page.required("rows").findValues("doc");
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
        http.close();
    }

    private static String databaseAt(int port) {
        return "http://admin:" + PASSWORD + "@127.0.0.1:" + port + "/fleet";
    }

    private boolean createsDatabase() throws IOException, InterruptedException {
        try {
            send("PUT", "/fleet", Map.of(), BodyHandlers.ofString());
            return true;
        } catch (ConnectException _) {
            return false;
        }
    }

    private <T> T send(String method, String path, Object body, BodyHandler<T> reading)
            throws IOException, InterruptedException {
        HttpResponse<T> answer = http.send(
                HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
                        .method(method, BodyPublishers.ofByteArray(JSON.writeValueAsBytes(body)))
                        .header("Content-Type", "application/json")
                        .header(
                                "Authorization",
                                "Basic " + Base64.getEncoder().encodeToString(("admin:" + PASSWORD).getBytes(UTF_8)))
                        .build(),
                reading);
        if (answer.statusCode() >= 300) {
            throw new IOException("CouchDB answered " + path + " with " + answer.statusCode() + ": " + answer.body());
        }
        return answer.body();
    }
}
