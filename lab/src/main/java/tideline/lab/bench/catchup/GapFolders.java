package tideline.lab.bench.catchup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import tideline.base.disk.FileTrees;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.lab.bench.harness.DepotHistory;
import tideline.lab.bench.harness.Train;
import tideline.lab.measure.Parallel;
import tideline.lab.measure.Progress;
import tideline.lab.prepare.HistoryArchive;
import tideline.lab.prepare.HistoryPlan;
import tideline.lab.prepare.HistoryReplay;
import tideline.lab.prepare.PreparedFolder;

/**
 * One depot at the end of a history, and trains that left it at different times. No replica ever runs in these folders:
 * a trial gets copies, which share their large files. What an earlier run left here is used again.
 *
 * <pre>
 * depot/         depot.ends      when the last write in its log arrived
 * left-GAP/      left-GAP.bytes  the size of a snapshot trimmed for the train that missed the last GAP minutes
 * </pre>
 *
 * The small file is written last, and says that its folder is complete.
 */
final class GapFolders {
    private static final String TRAIN = Train.nameOf(0);

    private final Path root;
    private final HistoryPlan plan;
    private final HistoryReplay replay;
    private final boolean keepsEarlier;

    /** @param keepsEarlier otherwise a later departure takes the place of the one that it is made from */
    GapFolders(Path root, HistoryArchive archive, boolean keepsEarlier) throws IOException {
        this.root = Files.createDirectories(root)
                .resolve(Long.toString(archive.plan().seed()));
        this.plan = archive.plan();
        this.replay = new HistoryReplay(archive);
        this.keepsEarlier = keepsEarlier;
    }

    /** Makes the depot and the train of this gap, unless they are there already. */
    void prepare(int gapMinutes) throws IOException, InterruptedException {
        if (Files.exists(sizeFile(gapMinutes))) {
            return;
        }
        Future<?> depot = Parallel.start(() -> Files.exists(endFile()) ? endFile() : prepareDepot());
        prepareTrain(gapMinutes);
        Parallel.await(depot);
        Progress.say("sizing a snapshot for a gap of %d minutes", gapMinutes);
        ClockMap held;
        try (PreparedFolder train = new PreparedFolder(trainFolder(gapMinutes), TRAIN, new Lineage())) {
            held = train.map();
        }
        try (PreparedFolder source = new PreparedFolder(depotFolder(), DepotHistory.DEPOT, new Lineage())) {
            Files.writeString(sizeFile(gapMinutes), Long.toString(source.snapshotBytes(held)));
        }
    }

    long trimmedSnapshotBytes(int gapMinutes) throws IOException {
        return Long.parseLong(Files.readString(sizeFile(gapMinutes)));
    }

    /** Returns the log retention under which the depot has six hours of the history now, however long ago it ended. */
    Duration copyDepotTo(Path target) throws IOException {
        PreparedFolder.copy(depotFolder(), target, target.getFileName().toString());
        long endMillis = Long.parseLong(Files.readString(endFile()));
        return HistoryReplay.LOG_RETENTION.plusMillis(System.currentTimeMillis() - endMillis);
    }

    void copyTrainTo(int gapMinutes, Path target) throws IOException {
        PreparedFolder.copy(trainFolder(gapMinutes), target, TRAIN);
    }

    /**
     * Deletes a train's folder, unless it is to be kept. A copy that rewrites its whole store would otherwise free none
     * of the old files, which this folder links to as well. {@link #prepare} makes it again.
     */
    void releaseTrain(int gapMinutes) throws IOException {
        if (!keepsEarlier) {
            Files.delete(sizeFile(gapMinutes));
            FileTrees.delete(trainFolder(gapMinutes));
        }
    }

    private Path prepareDepot() throws IOException, InterruptedException {
        long endMillis = System.currentTimeMillis();
        FileTrees.delete(depotFolder());
        replay.depot(depotFolder(), DepotHistory.DEPOT, endMillis);
        return Files.writeString(endFile(), Long.toString(endMillis));
    }

    private void prepareTrain(int gapMinutes) throws IOException, InterruptedException {
        Path folder = trainFolder(gapMinutes);
        FileTrees.delete(folder);
        List<Integer> earlier = IntStream.rangeClosed(gapMinutes + 1, plan.minutes())
                .filter(gap -> Files.exists(sizeFile(gap)))
                .boxed()
                .toList();
        int partsHeld = 0;
        if (!earlier.isEmpty()) {
            int latest = earlier.getFirst();
            partsHeld = plan.partsBefore(latest);
            copyTrainTo(latest, folder);
            releaseTrain(latest);
        }
        replay.train(folder, TRAIN, partsHeld, plan.partsBefore(gapMinutes));
    }

    private Path depotFolder() {
        return root.resolve("depot");
    }

    private Path endFile() {
        return root.resolve("depot.ends");
    }

    private Path trainFolder(int gapMinutes) {
        return root.resolve("left-" + gapMinutes);
    }

    private Path sizeFile(int gapMinutes) {
        return root.resolve("left-" + gapMinutes + ".bytes");
    }
}
