package tideline.query.index;

import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tideline.store.StoreListener;
import tideline.store.run.KeyRange;
import tideline.store.run.Run;

/** Passes on to each index what the store applies and stages. */
final class IndexFeed implements StoreListener {
    private static final KeyRange DEFINITIONS = KeyRange.ofCollection(IndexDefinition.COLLECTION);

    private final Supplier<Collection<IndexKeeper>> keepers;
    private final IndexSpace space;
    private final Runnable wake;
    private final AtomicBoolean definitionsChanged = new AtomicBoolean();
    private volatile boolean isStagingInstalled;

    IndexFeed(Supplier<Collection<IndexKeeper>> keepers, IndexSpace space, Runnable wake) {
        this.keepers = keepers;
        this.space = space;
        this.wake = wake;
    }

    /** Whether they may have changed since the last call. */
    boolean takeDefinitionsChanged() {
        return definitionsChanged.getAndSet(false);
    }

    @Override
    public void beforeWrites(Step step, List<Run> runs) {
        for (IndexKeeper keeper : keepers.get()) {
            keeper.index().changes().offerWrites(step, runs, space.maxQueueBytes());
        }
    }

    @Override
    public void afterWrites(List<Run> runs, boolean areRemote) {
        boolean hasWork = runs.stream().anyMatch(run -> run.bytesIn(DEFINITIONS) > 0);
        if (hasWork) {
            definitionsChanged.set(true);
        }
        for (IndexKeeper keeper : keepers.get()) {
            if (areRemote) {
                keeper.keepUpWithBacklog();
            }
            hasWork |= keeper.hasWork();
        }
        if (hasWork) {
            wake.run();
        }
    }

    @Override
    public void beginStaging(int threads) {
        isStagingInstalled = false;
        keepers.get().forEach(keeper -> keeper.beginStaging(threads));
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
        keepers.get()
                .forEach(keeper -> keeper.index()
                        .changes()
                        .offerInstall(step, keeper.index().staged()));
    }

    @Override
    public void afterInstall() {
        keepers.get().forEach(IndexKeeper::noteInstall);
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
        return keepers.get().stream().map(keeper -> keeper.index().staged()).filter(Objects::nonNull);
    }
}
