package tideline.lab.demo;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.SimpleFileServer;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import tideline.client.Json;
import tideline.lab.fleet.ReplicaSpec;
import tideline.testkit.link.LinkProxy;

/**
 * Serves the page in {@code examples/crew} once for each train, on loopback, and a front page with a switch for each
 * train's tunnel. It is another origin than the replicas, as a real application would be, and no record passes through it.
 */
public final class CrewSite implements AutoCloseable {
    private final HttpServer server = HttpServer.create(ReplicaSpec.loopback(0), 0);
    private final Map<String, Boolean> inTunnel = new ConcurrentSkipListMap<>();

    public CrewSite() throws IOException {
        server.createContext("/", exchange -> {
            try (InputStream page = Objects.requireNonNull(CrewSite.class.getResourceAsStream("trains.html"))) {
                answer(exchange, "text/html", page.readAllBytes());
            }
        });
        server.createContext("/tunnels", exchange -> answer(exchange, inTunnel));
        server.start();
    }

    /** What the replicas must be given as {@code --allow-origin}. */
    public String origin() {
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    public void add(String train, String replicaUrl, LinkProxy radio) {
        inTunnel.put(train, false);
        addPage(train, Map.of("url", replicaUrl));
        server.createContext("/" + train + "/tunnel", tunnelSwitch(train, radio));
    }

    /** @param replica its {@code url}, and its {@code token} if it needs one */
    public void addPage(String train, Map<String, String> replica) {
        Path files = Path.of(System.getProperty("tideline.home", "."), "examples", "crew");
        server.createContext("/" + train + "/", SimpleFileServer.createFileHandler(files.toAbsolutePath()));
        server.createContext("/" + train + "/replica.json", exchange -> answer(exchange, replica));
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private HttpHandler tunnelSwitch(String train, LinkProxy radio) {
        return exchange -> {
            if (exchange.getRequestMethod().equals("PUT")) {
                radio.cut();
                // Otherwise the train would take ten seconds to conclude that its link is down.
                radio.reset();
                inTunnel.put(train, true);
            } else if (exchange.getRequestMethod().equals("DELETE")) {
                radio.heal();
                inTunnel.put(train, false);
            }
            answer(exchange, inTunnel);
        };
    }

    private static void answer(HttpExchange exchange, Map<String, ?> json) throws IOException {
        answer(exchange, "application/json", Json.of(json).toString().getBytes(UTF_8));
    }

    private static void answer(HttpExchange exchange, String type, byte[] body) throws IOException {
        try (exchange) {
            exchange.getResponseHeaders().set("Content-Type", type);
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
