package tideline.lab.bench.interfaces;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import tideline.client.Endpoint;
import tideline.client.Json;
import tideline.client.Records;
import tideline.client.Tideline;
import tideline.lab.fleet.LocalFleet;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.measure.WrongResult;
import tideline.sync.model.Role;

/** One depot, and for the calls that need a peer a new depot and a train. */
final class TidelineDatabase implements Database {
    private static final String PROBE = "/v1/records/probe/p";
    private static final String LIVE = "/v1/query/live?q=" + URLEncoder.encode("{\"collection\":\"probe\"}", UTF_8);

    private final LocalFleet fleet = new LocalFleet();
    private final Path launcher;
    private final int subscribers;
    private final ReplicaProcess depot;

    TidelineDatabase(Path launcher, int subscribers) throws IOException, InterruptedException {
        this.launcher = launcher;
        this.subscribers = subscribers;
        depot = fleet.add(fleet.spec("depot-1", Role.DEPOT).withLauncher(launcher));
        depot.start();
    }

    @Override
    public void load(Path ndjson) throws IOException, InterruptedException {
        CallTimer.output(
                launcher.toString(), "import", "--url", depot.api().url(), "--collection=assets", ndjson.toString());
    }

    @Override
    public void buildIndex() throws IOException {
        try (HttpSession session = connect()) {
            session.call("PUT", "/v1/indexes/assets/by-line", "{\"fields\":[\"line\",\"seen_at\"]}");
            session.newest(0);
        }
    }

    @Override
    public long export() throws IOException, InterruptedException {
        long lines = 0;
        try (InputStream text = depot.api().stream("/v1/export")) {
            byte[] buffer = new byte[64 << 10];
            for (int size = text.read(buffer); size >= 0; size = text.read(buffer)) {
                for (int i = 0; i < size; i++) {
                    lines += buffer[i] == '\n' ? 1 : 0;
                }
            }
        }
        return lines;
    }

    @Override
    public HttpSession connect() throws IOException {
        return new HttpSession(depot.spec().http(), false);
    }

    @Override
    public void measureOthers(CallTimer timer) throws Exception {
        timer.writes(
                "keyed_patch_1_client", 1, () -> new HttpSession(depot.spec().http(), true), this::connect);
        timer.writes(
                "keyed_patch_16_clients", 16, () -> new HttpSession(depot.spec().http(), true), this::connect);
        try (Tideline client = Tideline.connect(Endpoint.at(depot.api().url()))) {
            Records<Json> assets = client.records("assets", Json.class);
            timer.rate(
                    "java_client_get_16_clients",
                    16,
                    this::connect,
                    (_, _, random) ->
                            timer.get(id -> assets.get(id).orElseThrow().body().toString(), random));
        }
        String[] get = {
            launcher.toString(),
            "get",
            "--url",
            depot.api().url(),
            "assets",
            timer.assets().id(0)
        };
        timer.time("command_get_ms", () -> timer.showsFirstRecord(get), true);
        measureStream(timer, "feed_ms", "/v1/changes", 1, timer.probes());
        measureStream(timer, "live_query_ms", LIVE, 1, timer.probes());
        measureStream(timer, "feed_to_" + subscribers + "_ms", "/v1/changes", subscribers, 1 + timer.probes() / 10);
        fleet.remove(depot);
        measurePeer(timer);
    }

    @Override
    public void close() throws IOException {
        fleet.close();
    }

    /** From a write's request until every subscriber has it. */
    private void measureStream(CallTimer timer, String name, String path, int count, int writes) throws Exception {
        InetSocketAddress address = depot.spec().http();
        List<BufferedReader> streams = new ArrayList<>();
        try (HttpSession writer = connect()) {
            while (streams.size() < count) {
                var socket = new Socket(address.getAddress(), address.getPort());
                socket.setSoTimeout(60_000);
                socket.getOutputStream().write(("GET " + path + " HTTP/1.0\r\n\r\n").getBytes(UTF_8));
                streams.add(new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8)));
                readThrough("event: ", streams.getLast());
            }
            timer.latency(name, writes, () -> {
                String mark = "mark-" + System.nanoTime();
                writer.call("PUT", PROBE, "{\"mark\":\"" + mark + "\"}");
                for (BufferedReader stream : streams) {
                    readThrough(mark, stream);
                }
                return mark;
            });
        } finally {
            for (BufferedReader stream : streams) {
                stream.close();
            }
        }
    }

    private void measurePeer(CallTimer timer) throws Exception {
        ReplicaProcess peer = fleet.add(fleet.spec("depot-2", Role.DEPOT).withLauncher(launcher));
        ReplicaProcess train = fleet.add(fleet.spec("train-1", Role.TRAIN)
                .withLauncher(launcher)
                .withPeers(List.of(peer.spec().link())));
        fleet.startAll();
        try (var writer = new HttpSession(train.spec().http(), false)) {
            writer.call("GET", "/v1/collections?wait_for=current&timeout=60s", "");
            Callable<String> write = () -> writer.call("PUT", PROBE + "?wait_for=peer", "{}");
            for (int warmUp = 0; warmUp < 10 * timer.probes(); warmUp++) {
                write.call();
            }
            timer.latency("write_on_peer_ms", timer.probes(), write);
            String tag = train.api().call("GET", PROBE, "").path("tag").asText();
            CallTimer.require(
                    tag,
                    peer.api()
                            .call("GET", PROBE + "?wait_for=" + tag, "")
                            .path("tag")
                            .asText());
        }
    }

    private static void readThrough(String text, BufferedReader stream) throws IOException {
        String line;
        do {
            line = stream.readLine();
            WrongResult.unless(line != null, "a stream ended, or was refused, before '%s'", text);
        } while (!Objects.requireNonNull(line).contains(text));
    }
}
