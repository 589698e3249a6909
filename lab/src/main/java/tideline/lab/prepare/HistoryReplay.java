package tideline.lab.prepare;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import tideline.clock.Lineage;
import tideline.lab.measure.Parallel;
import tideline.lab.measure.Progress;
import tideline.record.block.Block;

/** Builds replicas' folders from an archived history. Each is left with no compaction due, as a running replica is. */
public final class HistoryReplay {
    public static final Duration LOG_RETENTION = Duration.ofHours(6);

    private final HistoryArchive archive;
    private final HistoryPlan plan;

    public HistoryReplay(HistoryArchive archive) {
        this.archive = archive;
        this.plan = archive.plan();
    }

    /** Adds parts to a train's store, up to but not including {@code toPart}. No peer will ask for its log. */
    public void train(Path path, String name, int fromPart, int toPart) throws IOException, InterruptedException {
        try (PreparedFolder folder = new PreparedFolder(path, name, new Lineage())) {
            replay(folder, name, fromPart, toPart, (_, blocks) -> folder.apply(blocks));
            folder.cutLog();
            folder.settle();
        }
    }

    /** Makes a depot that has all of the history, and the last six hours in its log. */
    public void depot(Path path, String name, long endMillis) throws IOException, InterruptedException {
        int firstLogged = plan.partsBefore(Math.min(plan.minutes(), (int) LOG_RETENTION.toMinutes()));
        try (PreparedFolder folder = new PreparedFolder(path, name, new Lineage())) {
            replay(folder, name, 0, plan.preloadParts(), (_, blocks) -> folder.apply(blocks));
            PreparedSnapshotReplay snapshots =
                    folder.prepareSnapshots(LOG_RETENTION, endMillis - plan.minutes() * 60_000L, endMillis);
            PartSink store = (part, blocks) -> {
                folder.apply(blocks);
                folder.afterApplying(() -> snapshots.passTo(endMillis - (plan.parts() - part - 1) * 60_000L));
            };
            replay(folder, name, plan.preloadParts(), firstLogged, store);
            folder.cutLog();
            replay(folder, name, firstLogged, plan.parts(), (part, blocks) -> {
                long minuteMillis = endMillis - (plan.parts() - part) * 60_000L;
                for (int i = 0; i < blocks.size(); i++) {
                    folder.log(blocks.subList(i, i + 1), minuteMillis + 60_000L * (i + 1) / blocks.size());
                }
                store.accept(part, blocks);
            });
            folder.settle();
        }
    }

    private interface PartSink {
        void accept(int part, List<Block> blocks);
    }

    private void replay(PreparedFolder folder, String name, int fromPart, int toPart, PartSink sink)
            throws IOException, InterruptedException {
        Future<List<Block>> next = fetch(fromPart, toPart);
        for (int part = fromPart; part < toPart; part++) {
            List<Block> blocks = Parallel.await(next);
            next = fetch(part + 1, toPart);
            sink.accept(part, blocks);
            folder.settleIfRoomIsShort();
            Progress.update("%s has %d of %d parts of the history", name, part + 1, toPart);
        }
    }

    private Future<List<Block>> fetch(int part, int toPart) {
        return Parallel.start(() -> part < toPart ? archive.part(part) : List.of());
    }
}
