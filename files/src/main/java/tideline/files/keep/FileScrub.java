package tideline.files.keep;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;
import tideline.files.catalog.FileCatalog;
import tideline.files.catalog.LocalCopy;
import tideline.files.content.CopyKind;
import tideline.files.fetch.FileFetcher;
import tideline.files.link.FileReply.Outcome;
import tideline.sync.host.Environment;
import tideline.sync.model.ReplicaEvent;

/** Reads every file over and over, to find rot while other copies are sound, and has damaged copies mended. On the loop. */
public final class FileScrub {
    private static final long PAUSE_MILLIS = 8_000;
    private static final long RETRY_MILLIS = 2_000;
    private static final int MENDED_AT_ONCE = 16;

    private final Environment env;
    private final FileCatalog catalog;
    private final FileFetcher fetcher;
    private final SequencedSet<LocalCopy> damaged = new LinkedHashSet<>();
    private final SequencedSet<LocalCopy> mending = new LinkedHashSet<>();
    private boolean isReading;

    public FileScrub(Environment env, FileCatalog catalog, FileFetcher fetcher) {
        this.env = env;
        this.catalog = catalog;
        this.fetcher = fetcher;
        catalog.watch(copy -> {
            if (isDamaged(copy) && !mending.contains(copy) && damaged.add(copy)) {
                env.report(new ReplicaEvent.FileDamaged(copy.id().toString()));
            }
        });
    }

    public void tick() {
        mendSome();
        if (!isReading && !catalog.all().isEmpty() && env.tuning().scrubBytesPerSecond() > 0) {
            isReading = true;
            // A pass may take longer than the replica runs, so each start begins somewhere else.
            int skipped = env.host().random().nextInt(catalog.all().size());
            readFrom(catalog.all().stream().skip(skipped).findFirst().orElse(null), 0);
        }
    }

    private void readFrom(@Nullable LocalCopy copy, int chunk) {
        if (copy == null) {
            env.loop()
                    .schedule(
                            PAUSE_MILLIS,
                            () -> readFrom(catalog.all().stream().findFirst().orElse(null), 0));
        } else if (catalog.holds(copy)
                && copy.kind().isWhole()
                && chunk <= copy.id().lastChunk()) {
            catalog.read(copy, chunk, _ -> restAfter(copy.id().lengthOf(chunk), () -> readFrom(copy, chunk + 1)));
        } else {
            // A disk that has refused to read a chunk may relent.
            boolean isSurveyed = chunk == 0 && isDamaged(copy);
            if (isSurveyed) {
                catalog.doubt(copy);
            }
            restAfter(isSurveyed ? copy.id().sizeBytes() : 0, () -> readFrom(catalog.after(copy.id()), 0));
        }
    }

    private void restAfter(long readBytes, Runnable next) {
        env.loop().schedule(1 + readBytes * 1000 / env.tuning().scrubBytesPerSecond(), next);
    }

    private void mendSome() {
        while (mending.size() < MENDED_AT_ONCE && !damaged.isEmpty()) {
            LocalCopy copy = damaged.removeFirst();
            if (isDamaged(copy)) {
                mending.add(copy);
                fetcher.fetchWhole(
                        copy.id(),
                        null,
                        outcome -> env.loop().schedule(outcome == Outcome.HELD ? 0 : RETRY_MILLIS, () -> {
                            mending.remove(copy);
                            damaged.add(copy);
                            mendSome();
                        }));
            }
        }
    }

    private boolean isDamaged(LocalCopy copy) {
        return copy.kind() == CopyKind.DAMAGED && catalog.holds(copy);
    }
}
