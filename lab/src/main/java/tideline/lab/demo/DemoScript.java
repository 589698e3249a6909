package tideline.lab.demo;

import static tideline.lab.demo.DemoFleet.SCOPED;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import tideline.lab.fleet.Fingerprint;
import tideline.lab.fleet.ReplicaProcess;
import tideline.record.range.RangeSet;

/** The demo's story, told as it happens. All that it says about a replica comes from that replica's HTTP API. */
final class DemoScript {
    private static final int SHORT_TUNNEL_SECONDS = 12;
    private static final int LONG_TUNNEL_SECONDS = DemoFleet.RETENTION_SECONDS * 3 / 2;
    private static final long POLL_MILLIS = 250;
    private static final long PATIENCE_MILLIS = 60_000;
    private static final String DEFECT = "/v1/records/defects/cracked-rail";
    private static final String SHARED_DEFECT = "/v1/records/defects/loose-fishplate";
    private static final String DIVERTED_DEFECT = "/v1/records/defects/fallen-branch";

    private final DemoFleet railway;
    private final Traffic traffic;
    private final long startMillis = System.currentTimeMillis();
    private final Map<String, String> lastTold = new HashMap<>();

    DemoScript(DemoFleet railway, Traffic traffic) {
        this.railway = railway;
        this.traffic = traffic;
    }

    /** Returns whether all replicas ended with identical data. */
    boolean make() throws IOException, InterruptedException {
        for (ReplicaProcess replica : railway.replicas()) {
            watchUntilCurrent(replica.spec().name());
        }
        watchUntil(
                () -> lastTold.values().stream().anyMatch(news -> news.contains("neighbour")),
                "neighbours did not link");
        traffic.start();
        announce(
                "Everyone writes. Depots keep their log for %d s. train-1 and train-5 enter a %d s tunnel, and train-2 a %d s one."
                        .formatted(DemoFleet.RETENTION_SECONDS, SHORT_TUNNEL_SECONDS, LONG_TUNNEL_SECONDS));
        long enteredMillis = System.currentTimeMillis();
        railway.radio("train-1").cut();
        railway.radio("train-2").cut();
        railway.radio(SCOPED).cut();
        disagree();
        writeOutsideScope();
        shareInTunnel();
        long fullBytes = leaveTunnel(
                "train-1",
                enteredMillis + SHORT_TUNNEL_SECONDS * 1000L,
                "The log covers its gap: it needs just the missing writes.");
        long scopedBytes =
                leaveTunnel(SCOPED, 0, "Its scope is a twentieth of the records, so it needs only their writes.");
        tell(
                SCOPED,
                "caught up with %,d kB, where train-1 took %,d kB".formatted(scopedBytes / 1000, fullBytes / 1000));
        leaveTunnel(
                "train-2",
                enteredMillis + LONG_TUNNEL_SECONDS * 1000L,
                "The log has moved on: it needs a snapshot, and must lose none of its own writes.");
        announce("Writing stops, after %,d writes. None was refused.".formatted(traffic.stop()));
        return compare();
    }

    private void disagree() throws IOException, InterruptedException {
        patch("train-1", DEFECT, "{\"status\":\"repaired\",\"crew\":7}");
        patch("train-2", DEFECT, "{\"status\":\"worse\",\"severity\":5}");
    }

    private void writeOutsideScope() throws IOException, InterruptedException {
        patch(SCOPED, DIVERTED_DEFECT, "{\"status\":\"open\"}");
        tell(
                SCOPED,
                "logs a defect outside its scope. Asked for it, it answers %d, and never 404"
                        .formatted(railway.replica(SCOPED)
                                .api()
                                .get(DIVERTED_DEFECT)
                                .status()));
    }

    private void shareInTunnel() throws IOException, InterruptedException {
        announce("train-3 and train-4 are neighbours. They enter a tunnel side by side, and lose their depot.");
        List<String> pair = List.of("train-3", "train-4");
        for (String train : pair) {
            railway.radio(train).cut();
            // Otherwise it would take ten seconds to conclude that its link is down.
            railway.radio(train).reset();
        }
        watchUntil(
                () -> pair.stream()
                        .allMatch(train -> lastTold.getOrDefault(train, "").startsWith("offline")),
                "no tunnel");
        String tag = patch("train-3", SHARED_DEFECT, "{\"status\":\"open\",\"what\":\"loose fishplate\"}");
        long savedMillis = System.currentTimeMillis();
        JsonNode seen = railway.replica("train-4")
                .api()
                .get(SHARED_DEFECT + "?timeout=20s&wait_for=" + tag)
                .json();
        tell(
                "train-4",
                "sees the defect that train-3 logged %d ms ago: %s"
                        .formatted(System.currentTimeMillis() - savedMillis, seen.path("body")));
        pair.forEach(train -> railway.radio(train).heal());
    }

    /** Returns the bytes that it received until it was current. */
    private long leaveTunnel(String train, long atMillis, String need) throws IOException, InterruptedException {
        while (System.currentTimeMillis() < atMillis) {
            watch();
        }
        announce("%s leaves its tunnel with %,d writes of its own. %s"
                .formatted(train, status(train).path("unsent_writes").asLong(), need));
        long bytesBefore = status(train).at("/received/bytes").asLong();
        railway.radio(train).heal();
        watchUntilCurrent(train);
        return status(train).at("/received/bytes").asLong() - bytesBefore;
    }

    private boolean compare() throws IOException, InterruptedException {
        List<String> lastTags = new ArrayList<>();
        for (ReplicaProcess replica : railway.replicas()) {
            lastTags.add(patch(
                    replica.spec().name(),
                    "/v1/records/logbook/" + replica.spec().name(),
                    "{\"done\":true}"));
        }
        boolean isIdentical = true;
        for (ReplicaProcess replica : railway.replicas()) {
            for (String tag : lastTags) {
                replica.api().get("/v1/status?timeout=60s&wait_for=" + tag).json();
            }
            RangeSet held = replica.api().heldScope();
            Fingerprint data = replica.api().fingerprint(held);
            isIdentical &= data.equals(railway.replica("depot-1").api().fingerprint(held));
            tell(
                    replica.spec().name(),
                    "%,d records, whose export hashes to %s".formatted(data.records(), data.hash()));
        }
        announce(
                "In the tunnels, both trains edited one defect. Every field survived, and the clash is kept as a conflict:");
        System.out.println("  " + railway.replica("train-3").api().get(DEFECT).json());
        announce(isIdentical ? "All replicas hold identical data, train-5 within its scope." : "THE REPLICAS DIFFER.");
        return isIdentical;
    }

    private void watchUntilCurrent(String name) throws IOException, InterruptedException {
        watchUntil(() -> lastTold.getOrDefault(name, "").startsWith("current"), name + " did not become current");
    }

    private void watchUntil(BooleanSupplier goal, String failure) throws IOException, InterruptedException {
        long deadline = System.currentTimeMillis() + PATIENCE_MILLIS;
        do {
            watch();
            if (System.currentTimeMillis() > deadline) {
                throw new IOException(failure + ": " + lastTold);
            }
        } while (!goal.getAsBoolean());
    }

    /** Tells what has changed. */
    private void watch() throws IOException, InterruptedException {
        Thread.sleep(POLL_MILLIS);
        for (ReplicaProcess replica : railway.replicas()) {
            String name = replica.spec().name();
            String news = describe(status(name));
            if (!news.equals(lastTold.put(name, news))) {
                tell(name, news);
            }
        }
    }

    private static String describe(JsonNode status) {
        String state = status.path("state").asText();
        JsonNode link = status.path("links")
                .valueStream()
                .filter(each -> each.path("peer").equals(status.path("source")))
                .findFirst()
                .orElse(MissingNode.getInstance());
        JsonNode received = status.path("received");
        boolean isTrain = status.path("role").asText().equals("train");
        if (isTrain && state.equals("catching-up") && link.hasNonNull("verdict")) {
            return "catching-up: the verdict of %s is %s; %,d kB received, %,d writes to go"
                    .formatted(
                            link.path("peer").asText(),
                            explain(link.path("verdict").asText()),
                            received.path("bytes").asLong() / 1000,
                            link.path("missing_writes").asLong());
        }
        if (isTrain && link.path("role").asText().equals("train")) {
            return state + ", with its writes coming from its neighbour "
                    + link.path("peer").asText();
        }
        return state.equals("current") && received.path("snapshots").asLong() > 0
                ? "current, by way of a snapshot"
                : state;
    }

    private static String explain(String verdict) {
        return switch (verdict) {
            case "ahead", "unknown" -> verdict + " (a delta each way)";
            case "below-cutoff" -> verdict + " (a snapshot)";
            default -> verdict;
        };
    }

    private JsonNode status(String name) throws IOException, InterruptedException {
        return railway.replica(name).api().status();
    }

    private String patch(String name, String path, String json) throws IOException, InterruptedException {
        return railway.replica(name)
                .api()
                .call("PATCH", path, json)
                .required("tag")
                .asText();
    }

    private void tell(String name, String news) {
        System.out.printf("  %5.1f s  %s  %s%n", (System.currentTimeMillis() - startMillis) / 1e3, name, news);
    }

    private static void announce(String news) {
        System.out.printf("%n%s%n", news);
    }
}
