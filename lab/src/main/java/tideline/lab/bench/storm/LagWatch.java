package tideline.lab.bench.storm;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.stream.DoubleStream;
import tideline.clock.Lineage;
import tideline.lab.fleet.Api;
import tideline.lab.measure.Distribution;
import tideline.lab.measure.Parallel;
import tideline.lab.measure.Stopwatch;

/**
 * Writes probes to one replica, and times how long each takes to be readable at others. A replica shows the probes in order, so one
 * request at a time follows it however far it falls behind. Thread-safe.
 */
final class LagWatch implements AutoCloseable {
    private static final String PATH = "/v1/records/probes/lag";
    private static final int PROBES_PER_SECOND = 5;
    private static final int POLL_MILLIS = 5;

    private record Probe(String tag, Stopwatch sinceSaved) {}

    private final List<Probe> probes = new CopyOnWriteArrayList<>();
    private final Future<?> writing;
    private volatile boolean closed;

    LagWatch(Api origin) {
        writing = Parallel.startJob(() -> {
            while (!closed) {
                Thread.sleep(1000 / PROBES_PER_SECOND);
                probes.add(new Probe(writeProbe(origin), new Stopwatch()));
            }
        });
    }

    /** Returns its tag. */
    static String writeProbe(Api replica) throws IOException, InterruptedException {
        return replica.call("PUT", PATH + "?merge=latest", "{}").path("tag").asText();
    }

    static boolean shows(Api replica, String tag, String timeout) throws IOException, InterruptedException {
        // A record's answer is far smaller than the clocks'. It is 404 if the tag is shown and no probe has arrived
        // yet.
        int status =
                replica.get(PATH + "?wait_for=" + tag + "&timeout=" + timeout).status();
        if (status != 200 && status != 404 && status != 503) {
            throw new IOException(replica.url() + " answered a wait for " + tag + " with HTTP " + status);
        }
        return status != 503;
    }

    /** Waits for as long as it takes. */
    static void awaitShown(Api replica, String tag) throws IOException, InterruptedException {
        while (!shows(replica, tag, "10s")) {
            Thread.sleep(POLL_MILLIS);
        }
    }

    /** The tag of the newest probe that all of these replicas show. */
    static String newestShownBy(List<Api> replicas) throws IOException, InterruptedException {
        List<String> shown = Parallel.map(
                replicas, replica -> replica.get(PATH).json().path("tag").asText());
        return shown.stream()
                .min(Comparator.comparingLong(
                        tag -> requireNonNull(Lineage.parse(tag)).tick()))
                .orElseThrow();
    }

    /** The lag in seconds of the probes from now on. It is known once this is closed and the replica has shown them all. */
    Future<Distribution> follow(Api replica) {
        int first = probes.size();
        return Parallel.start(() -> {
            DoubleStream.Builder lags = DoubleStream.builder();
            for (int next = first; !writing.isDone() || next < probes.size(); ) {
                if (next < probes.size()) {
                    Probe probe = probes.get(next++);
                    awaitShown(replica, probe.tag());
                    lags.add(probe.sinceSaved().seconds());
                } else {
                    Thread.sleep(POLL_MILLIS);
                }
            }
            return Distribution.of(lags.build());
        });
    }

    @Override
    public void close() throws IOException {
        closed = true;
        try {
            Parallel.await(writing);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
