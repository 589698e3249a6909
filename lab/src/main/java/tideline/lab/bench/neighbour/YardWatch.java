package tideline.lab.bench.neighbour;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;
import tideline.lab.bench.harness.DepotHistory;
import tideline.lab.bench.harness.Train;
import tideline.lab.measure.BenchReport;
import tideline.lab.measure.Parallel;
import tideline.lab.measure.Progress;
import tideline.lab.measure.Stopwatch;
import tideline.lab.measure.WrongResult;
import tideline.lab.oracle.RecordOracle;

/** Follows a yard's trains, by their status, from the moment that their links are restored until all are current. */
final class YardWatch {
    private static final long POLL_MILLIS = 100;
    private static final long GIVE_UP_SECONDS = 900;

    /** Less than a message of backlog, and more than the yard's own crews write during a stall. */
    private static final long PROGRESS_WRITES = 5_000;

    private final class Watched {
        final Train train;
        boolean fetches;
        long writes;
        double movedSeconds;
        double longestStallSeconds;
        double safeSeconds = Double.NaN;
        double currentSeconds = Double.NaN;

        Watched(Train train) {
            this.train = train;
        }

        void poll() throws IOException, InterruptedException {
            JsonNode status = train.api().status();
            double seconds = stopwatch.seconds();
            fetches = status.path("source").asText().equals(DepotHistory.DEPOT);
            long received = status.at("/received/writes").asLong();
            if (received >= writes + PROGRESS_WRITES) {
                longestStallSeconds = Math.max(longestStallSeconds, seconds - movedSeconds);
                movedSeconds = seconds;
                writes = received;
            }
            // Its crew goes on writing, so a few are always on their way.
            if (Double.isNaN(safeSeconds) && status.path("unsent_writes").asLong() < 100) {
                safeSeconds = seconds;
            }
            if (Double.isNaN(currentSeconds) && status.path("state").asText().equals("current")) {
                currentSeconds = seconds;
                oracle.checkEndOfHistory(train.api());
            }
        }
    }

    private final RecordOracle oracle;
    private final List<Watched> watched = new ArrayList<>();
    private final Stopwatch stopwatch = new Stopwatch();

    YardWatch(RecordOracle oracle, List<Train> trains) {
        this.oracle = oracle;
        trains.forEach(train -> watched.add(new Watched(train)));
    }

    /** Takes a look at each, after a short wait. */
    boolean allAreCurrent() throws IOException, InterruptedException {
        Thread.sleep(POLL_MILLIS);
        Parallel.forEach(watched, Watched::poll);
        Progress.update(
                "%,d writes, with %d fetching",
                mostWritesReceived(),
                watched.stream().filter(each -> each.fetches).count());
        WrongResult.unless(stopwatch.seconds() < GIVE_UP_SECONDS, "the yard never became current");
        return watched.stream().noneMatch(each -> Double.isNaN(each.currentSeconds));
    }

    long mostWritesReceived() {
        return (long) worst(each -> each.writes);
    }

    /** Stops watching the fetcher, and from now on times only the others' stalls. */
    Train dropFetcher() {
        Watched fetcher = watched.stream()
                .filter(each -> each.fetches)
                .max(Comparator.comparingLong(each -> each.writes))
                .orElseThrow();
        watched.remove(fetcher);
        watched.forEach(each -> each.longestStallSeconds = 0);
        return fetcher.train;
    }

    void reportTo(BenchReport report) {
        report.put("seconds", worst(each -> each.currentSeconds));
        report.put("own_backlog_safe_seconds", worst(each -> each.safeSeconds));
        report.put("longest_stall_seconds", worst(each -> each.longestStallSeconds));
    }

    private double worst(ToDoubleFunction<Watched> figure) {
        return watched.stream().mapToDouble(figure).max().orElseThrow();
    }
}
