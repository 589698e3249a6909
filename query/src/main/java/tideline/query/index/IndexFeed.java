package tideline.query.index;

import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import tideline.store.row.KeyRange;
import tideline.store.row.SortedRun;
import tideline.store.row.StoreListener;

/** Passes on to each index what the store applies and stages. */
final class IndexFeed implements StoreListener {
    private static final KeyRange DEFINITIONS = KeyRange.ofCollection(IndexDefinition.COLLECTION);

    private final Runnable wake;
    private final AtomicBoolean definitionsChanged = new AtomicBoolean();
    private volatile List<IndexMaintainer> maintainers = List.of();
    private volatile Runnable awaitQueuedQueries = () -> {};
    private volatile boolean isStagingInstalled;

    IndexFeed(Runnable wake) {
        this.wake = wake;
    }

    /** A step that is under way may miss them. */
    void feedOnly(Collection<IndexMaintainer> wanted) {
        maintainers = List.copyOf(wanted);
    }

    void yieldTo(Runnable queuedQueries) {
        awaitQueuedQueries = queuedQueries;
    }

    /** Whether they may have changed since the last call. */
    boolean takeDefinitionsChanged() {
        return definitionsChanged.getAndSet(false);
    }

    @Override
    public void beforeWrites(Step step, List<SortedRun> runs) {
        for (IndexMaintainer maintainer : maintainers) {
            maintainer.index().changes().offerWrites(step, runs);
        }
    }

    @Override
    public void beforeUnseenWrites(Step step, List<KeyRange> keys) {
        maintainers.forEach(maintainer -> maintainer.index().changes().offerUnseen(step, keys));
    }

    @Override
    public void afterWrites(List<SortedRun> runs, boolean areRemote) {
        boolean hasWork = runs.stream().anyMatch(run -> run.bytesIn(DEFINITIONS) > 0);
        if (hasWork) {
            definitionsChanged.set(true);
        }
        for (IndexMaintainer maintainer : maintainers) {
            if (areRemote) {
                maintainer.keepUpWithBacklog();
            }
            hasWork |= maintainer.hasWork();
        }
        if (hasWork) {
            wake.run();
        }
        if (areRemote && maintainers.stream().anyMatch(IndexMaintainer::isQueriedInBacklog)) {
            awaitQueuedQueries.run();
        }
    }

    @Override
    public void beginStaging(int threads) {
        isStagingInstalled = false;
        maintainers.forEach(maintainer -> maintainer.beginStaging(threads));
    }

    @Override
    public List<StagedRows> stageFile() {
        return staged().map(StagedIndex::newFile).toList();
    }

    @Override
    public void stageUnseen() {
        staged().forEach(StagedIndex::close);
    }

    @Override
    public void beforeInstall(Step step) {
        isStagingInstalled = true;
        maintainers.forEach(maintainer -> maintainer
                .index()
                .changes()
                .offerInstall(step, maintainer.index().staged()));
    }

    @Override
    public void afterInstall() {
        maintainers.forEach(IndexMaintainer::noteInstall);
        definitionsChanged.set(true);
        wake.run();
    }

    @Override
    public void endStaging() {
        if (!isStagingInstalled) {
            stageUnseen();
        }
    }

    private Stream<StagedIndex> staged() {
        return maintainers.stream()
                .map(maintainer -> maintainer.index().staged())
                .filter(Objects::nonNull);
    }
}
