package tideline.lab.bench.mirror;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.client.Json;
import tideline.lab.fleet.Api;
import tideline.lab.measure.Latencies;
import tideline.lab.measure.WrongResult;

/** A client of the sync call that parses only checkpoints, so that a thousand of them fit in one process. */
final class SyncFollower {
    private static final Pattern PROBE = Pattern.compile("\"probed_at_nanos\":(-?\\d+)");

    private final Api replica;
    private final List<String> scope;
    private final boolean keepsCopy;

    /** A hash of each record's line, by the text of its collection and id. */
    private final Map<String, Integer> copy = new HashMap<>();

    private @Nullable String checkpoint;
    private volatile long reachedMillis;

    /** What any number of followers have received. */
    record Tally(LongAdder records, LongAdder recordBytes, LongAdder checkpointBytes, Latencies lag) {
        Tally() {
            this(new LongAdder(), new LongAdder(), new LongAdder(), new Latencies());
        }

        void reset() {
            Stream.of(records, recordBytes, checkpointBytes).forEach(LongAdder::reset);
            lag.reset();
        }
    }

    SyncFollower(Api replica, List<String> scope, boolean keepsCopy) {
        this.replica = replica;
        this.scope = scope;
        this.keepsCopy = keepsCopy;
    }

    /** Writes a record whose lag is tallied by whoever follows it. */
    static void probe(Api replica, String idPrefix) throws IOException, InterruptedException {
        replica.call(
                "PUT",
                "/v1/records/assets/" + idPrefix + "-probe?merge=latest",
                "{\"probed_at_nanos\":" + System.nanoTime() + "}");
    }

    /** Another with the same scope and checkpoint, which keeps no copy. */
    SyncFollower twin() {
        var twin = new SyncFollower(replica, scope, false);
        twin.checkpoint = checkpoint;
        return twin;
    }

    /** The time of its last checkpoint. */
    long reachedMillis() {
        return reachedMillis;
    }

    void syncOnce(Tally tally) throws IOException, InterruptedException {
        sync(false, tally, () -> 0);
    }

    /** Returns at the first checkpoint after a time. */
    void sync(boolean isLive, Tally tally, LongSupplier untilMillis) throws IOException, InterruptedException {
        record Question(List<String> scope, @Nullable String checkpoint, boolean live, boolean abbreviate) {}
        byte[] question = Json.of(new Question(scope, checkpoint, isLive, true))
                .toString()
                .getBytes(UTF_8);
        try (var lines = new BufferedReader(new InputStreamReader(replica.post("/v1/sync", question), UTF_8))) {
            do {
                readToCheckpoint(lines, tally);
            } while (reachedMillis <= untilMillis.getAsLong());
        }
    }

    /** Holds its copy against a first sync. Returns how many records it has. */
    long check() throws IOException, InterruptedException {
        var fresh = new SyncFollower(replica, scope, true);
        fresh.syncOnce(new Tally());
        WrongResult.unless(copy.equals(fresh.copy), "the copy of %s differs from the replica's records", scope);
        return copy.size();
    }

    private void readToCheckpoint(BufferedReader lines, Tally tally) throws IOException {
        List<Long> probes = new ArrayList<>();
        String line = lines.readLine();
        for (; line != null && !line.stripLeading().startsWith("{\"checkpoint\""); line = lines.readLine()) {
            WrongResult.unless(!line.startsWith("{\"reset\""), "the sync of %s was reset", scope);
            tally.records().increment();
            tally.recordBytes().add(line.length() + 1L);
            if (line.contains("-probe\"")) {
                PROBE.matcher(line).results().forEach(found -> probes.add(Long.parseLong(found.group(1))));
            }
            if (keepsCopy) {
                keep(line.stripLeading());
            }
        }
        if (line == null) {
            throw new IOException("the sync of " + scope + " has ended");
        }
        JsonNode reached = Json.read(line, JsonNode.class);
        checkpoint = Objects.toString(checkpoint, "")
                        .substring(0, reached.path("keep").asInt())
                + reached.path("checkpoint").asText();
        reachedMillis = reached.path("at_millis").asLong();
        tally.checkpointBytes().add(line.length() + 1L);
        probes.forEach(nanos -> tally.lag().record((System.nanoTime() - nanos) / 1e9));
    }

    private void keep(String line) {
        String key = line.substring(line.indexOf("\"collection\""), line.indexOf('"', line.indexOf("\"id\":\"") + 6));
        if (line.startsWith("{\"record\"")) {
            copy.put(key, line.hashCode());
        } else {
            copy.remove(key);
        }
    }
}
