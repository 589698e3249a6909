package tideline.files.keep;

import static tideline.files.content.CopyKind.DAMAGED;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import tideline.files.catalog.CopyScan;
import tideline.files.catalog.FileCatalog;
import tideline.files.catalog.FileTally;
import tideline.files.catalog.LocalCopy;
import tideline.files.content.CopyKind;
import tideline.files.fetch.FileFetcher;
import tideline.files.host.FileEnvironment;
import tideline.files.link.FileReply.Outcome;
import tideline.sync.model.ReplicaEvent;

/** Reads every file over and over, to find rot while other copies are sound, and has damaged copies repaired. On the loop. */
public final class FileScrub {
    private static final long PAUSE_MILLIS = 8_000;
    private static final long FIRST_RETRY_MILLIS = 2_000;
    private static final long LONGEST_RETRY_MILLIS = 30_000;
    private static final int REPAIRED_AT_ONCE = 16;

    private final FileEnvironment env;
    private final FileCatalog catalog;
    private final FileFetcher fetcher;
    private final CopyScan reading;
    private final CopyScan repairing;
    private long readMillis;
    private long repairMillis;
    private long retryMillis = FIRST_RETRY_MILLIS;

    public FileScrub(FileEnvironment env, FileCatalog catalog, FileFetcher fetcher) {
        this.env = env;
        this.catalog = catalog;
        this.fetcher = fetcher;
        reading = new CopyScan(catalog, name -> name.kind().isWhole(), 1, (copy, done) -> read(copy, 0, done));
        repairing = new CopyScan(catalog, name -> name.kind() == DAMAGED, REPAIRED_AT_ONCE, this::repair);
        readMillis = env.nowMillis();
        repairMillis = readMillis;
        catalog.watch(this::onChange);
    }

    public void onTimer() {
        FileTally tally = catalog.tally();
        if (!repairing.isRunning() && tally.count(DAMAGED) > 0 && env.nowMillis() >= repairMillis) {
            repairing.start(tally.groupsWith(DAMAGED), () -> {
                repairMillis = env.nowMillis() + retryMillis;
                retryMillis = Math.min(2 * retryMillis, LONGEST_RETRY_MILLIS);
            });
        }
        if (!reading.isRunning()
                && tally.count() > 0
                && env.nowMillis() >= readMillis
                && env.tuning().scrubBytesPerSecond() > 0) {
            // A pass may take longer than the replica runs, so each begins somewhere else.
            List<Integer> groups = new ArrayList<>(tally.groupsWith(CopyKind.values()));
            Collections.rotate(groups, env.host().random().nextInt(groups.size() + 1));
            reading.start(groups, () -> readMillis = env.nowMillis() + PAUSE_MILLIS);
        }
    }

    private void onChange(LocalCopy copy) {
        if (copy.kind() == DAMAGED && catalog.holds(copy)) {
            env.host().events().accept(new ReplicaEvent.FileDamaged(copy.id().toString()));
            repairMillis = env.nowMillis();
            retryMillis = FIRST_RETRY_MILLIS;
        }
    }

    private void read(LocalCopy copy, int chunk, Runnable done) {
        if (catalog.holds(copy) && copy.kind().isWhole() && chunk <= copy.id().lastChunk()) {
            long restMillis =
                    1 + copy.id().lengthOf(chunk) * 1000L / env.tuning().scrubBytesPerSecond();
            catalog.read(copy, chunk, _ -> env.loop().schedule(restMillis, () -> read(copy, chunk + 1, done)));
        } else {
            done.run();
        }
    }

    private void repair(LocalCopy copy, Runnable done) {
        fetcher.fetchWhole(copy.id(), null, outcome -> {
            retryMillis = outcome == Outcome.HELD ? FIRST_RETRY_MILLIS : retryMillis;
            done.run();
        });
    }
}
