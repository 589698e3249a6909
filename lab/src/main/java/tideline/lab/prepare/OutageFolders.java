package tideline.lab.prepare;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import tideline.base.disk.FileTrees;
import tideline.clock.Lineage;
import tideline.lab.measure.Progress;
import tideline.lab.oracle.RecordOracle;
import tideline.lab.workload.Workload;

/**
 * Makes, in one pass over a history that ends now, the folders of depots that hold all of it and of trains that each left at
 * another moment. The depots have the last six hours in their logs, and the snapshots that they would have prepared.
 */
public final class OutageFolders {
    /** Before the first train leaves, so that it has heard of every writer. */
    private static final int LEAD_SECONDS = 120;

    private static final int SECONDS_PER_STEP = 60;

    private final Workload workload;
    private final int writesPerSecond;
    private final NavigableMap<Integer, List<Path>> trainsBySecondsMissed;
    private final int historySeconds;
    private final long endMillis = System.currentTimeMillis();
    private final HistoryBuilder builder;

    /** @param secondsMissed for each train's folder, how much of the history's end it lacks */
    public OutageFolders(
            Workload workload, RecordOracle oracle, int writesPerSecond, Map<Path, Integer> secondsMissed) {
        this.workload = workload;
        this.writesPerSecond = writesPerSecond;
        this.trainsBySecondsMissed = secondsMissed.keySet().stream()
                .collect(Collectors.groupingBy(secondsMissed::get, TreeMap::new, Collectors.toList()));
        this.historySeconds = Collections.max(secondsMissed.values()) + LEAD_SECONDS;
        this.builder = new HistoryBuilder(workload, oracle, millisAt(historySeconds), writesPerSecond);
    }

    /**
     * Each folder is named after its replica.
     *
     * @param preload whether every asset exists before the history begins
     */
    public void make(List<Path> depots, boolean preload, boolean hasScopedTrains)
            throws IOException, InterruptedException {
        Path first = depots.getFirst();
        Path template = first.resolveSibling("template");
        try (PreparedFolder depot = new PreparedFolder(first, nameOf(first), new Lineage());
                PreparedFolder train = new PreparedFolder(template, nameOf(template), new Lineage())) {
            if (preload) {
                builder.add(workload.assets(), builder.preloadOfAssets()::next, sink(depot, train, false));
                builder.deliverAll();
                depot.cutLog();
            }
            replay(depot, train);
            depot.settle();
        }
        FileTrees.delete(template);
        if (hasScopedTrains) {
            PreparedFolder.indexByKey(first);
        }
        for (Path other : depots.subList(1, depots.size())) {
            PreparedFolder.copy(first, other, nameOf(other));
        }
    }

    /** The log retention under which a depot that starts now keeps six hours of the history, however long it took to make. */
    public Duration logRetention() {
        return HistoryReplay.LOG_RETENTION.plusMillis(System.currentTimeMillis() - endMillis);
    }

    /** Time is counted down, in seconds before the history's end. */
    private void replay(PreparedFolder depot, PreparedFolder train) throws IOException, InterruptedException {
        PreparedSnapshotReplay snapshots =
                depot.prepareSnapshots(HistoryReplay.LOG_RETENTION, millisAt(historySeconds), endMillis);
        long retentionSeconds = HistoryReplay.LOG_RETENTION.toSeconds();
        for (int from = historySeconds; from > 0; ) {
            Integer departure = trainsBySecondsMissed.lowerKey(from);
            int to = Math.max((from - 1) / SECONDS_PER_STEP * SECONDS_PER_STEP, departure == null ? 0 : departure);
            builder.add(
                    (long) (from - to) * writesPerSecond,
                    builder.history()::next,
                    sink(depot, train, from <= retentionSeconds));
            builder.afterDelivery(() -> {
                if (to % SECONDS_PER_STEP == 0) {
                    depot.afterApplying(() -> snapshots.passTo(millisAt(to)));
                }
                if (to == retentionSeconds) {
                    depot.cutLog();
                }
                if (trainsBySecondsMissed.get(to) instanceof List<Path> leaving) {
                    train.cutLog();
                    train.settle();
                    train.copyTo(leaving);
                }
                Progress.update("prepared all but %,d of the history's %,d seconds", to, historySeconds);
            });
            from = to;
        }
        builder.deliverAll();
    }

    private static HistoryBuilder.Sink sink(PreparedFolder depot, PreparedFolder train, boolean logged) {
        return (blocks, arrivalMillis) -> {
            if (logged) {
                depot.log(blocks, arrivalMillis);
            }
            depot.apply(blocks);
            train.apply(blocks);
        };
    }

    private long millisAt(int secondsBeforeEnd) {
        return endMillis - secondsBeforeEnd * 1000L;
    }

    private static String nameOf(Path folder) {
        return folder.getFileName().toString();
    }
}
