package tideline.simulator.world;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tideline.base.disk.FileTrees;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.clock.TickRanges;
import tideline.clock.WallTime;
import tideline.log.Log;
import tideline.record.Edit;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.large.LargeRecord;
import tideline.record.origin.UpdateExpander;
import tideline.record.origin.WritePreparer;
import tideline.record.range.RangeSet;
import tideline.record.range.Scope;
import tideline.record.update.UpdatedFields;
import tideline.simulator.audit.AuditedStore;
import tideline.simulator.audit.QueryAudit;
import tideline.simulator.audit.ReadAudit;
import tideline.simulator.audit.StoreImage;
import tideline.simulator.model.Milestone;
import tideline.simulator.model.StoreContents;
import tideline.simulator.model.WriteSet;
import tideline.simulator.store.OpenHandles;
import tideline.simulator.store.StampAudit;
import tideline.simulator.store.VirtualStoreHost;
import tideline.simulator.store.WatchedInstaller;
import tideline.simulator.time.VirtualBackground;
import tideline.simulator.time.VirtualLoop;
import tideline.store.RocksStore;
import tideline.store.api.Draft;
import tideline.store.api.PreparedSnapshot;
import tideline.store.api.SnapshotCost;
import tideline.store.api.SnapshotInstaller;
import tideline.store.api.SnapshotReader;
import tideline.store.api.SnapshotRequest;
import tideline.store.api.View;
import tideline.store.memtable.MemtableBudget;
import tideline.store.snapshot.prepared.PreparationPolicy;
import tideline.sync.model.Role;

/**
 * The shipped store, on real RocksDB, with budgets that the seed chooses. After whatever changes its files, every record
 * is read and held against the {@link ReadAudit}; after a write, the records that it touched.
 */
final class ShippedStore implements AuditedStore {
    private static final int LONGEST_GAP_MILLIS = 20_000;

    private static final String SWEEPING = "store-sweep";
    private static final List<String> TASKS = List.of(SWEEPING, "store-overflows", "store-compact", "indexes", "");

    private final Path folder;
    private final Fleet fleet;
    private final Machine machine;
    private final VirtualLoop loop;
    private final Lineage lineage;
    private final StampAudit stampAudit;
    private final RandomGenerator random;
    private final VirtualBackground background;
    private final VirtualStoreHost host;
    private final RocksStore store;
    private ReadAudit reads;
    private final OpenHandles snapshots = new OpenHandles();
    private final OpenHandles views = new OpenHandles();
    private @Nullable QueryAudit queries;
    private boolean hasJustInstalled;
    private WriteSet audited = WriteSet.EMPTY;
    private long auditedSequence = -1;

    ShippedStore(Path folder, Fleet fleet, Machine machine, VirtualLoop loop, Lineage lineage) {
        this.folder = folder;
        this.fleet = fleet;
        this.machine = machine;
        this.loop = loop;
        this.lineage = lineage;
        this.stampAudit = new StampAudit(fleet.ledger(), true);
        random = new SplittableRandom(fleet.random().nextLong());
        boolean isTrain = machine.settings().role() == Role.TRAIN;
        boolean pilesUpBands = fleet.focus() == StoreRunFocus.PREPARED_SNAPSHOTS;
        String anyTask = TASKS.get(fleet.focus() == StoreRunFocus.JOINS ? 0 : random.nextInt(TASKS.size()));
        background = new VirtualBackground(loop, random, isTrain ? anyTask : "");
        host = new VirtualStoreHost(loop, machine.disk(), random, background, pilesUpBands || random.nextInt(4) == 0);

        // The backlog's budget is also what an install may merge at once, so a small one has shards merged in parts.
        int backlogBytes =
                pilesUpBands ? (isTrain ? 1_200 : oneOf(2_500, 8_000)) : oneOf(1_200, 8_000, 1 << 20, 1 << 20);
        var budget = new MemtableBudget(backlogBytes / oneOf(1, 2), backlogBytes, oneOf(150, 400, 2_000));
        store = new RocksStore(folder, lineage, budget, host);
        reads = new ReadAudit(fleet.ledger(), store.scope());
        meddleLater();
    }

    @Override
    public void restrictTo(Scope scope) {
        FileTrees.delete(folder.resolve(QueryAudit.FOLDER));
        store.restrictTo(scope);
        reads = new ReadAudit(fleet.ledger(), scope);
    }

    @Override
    public void prepareSnapshots(boolean prepares) {
        if (prepares && machine.settings().role() == Role.DEPOT) {
            Duration reach = Duration.ofSeconds(oneOf(10, 100, 100));
            store.prepareSnapshots(
                    new PreparationPolicy(reach, 1, 1, oneOf(100, 1_000), oneOf(500, 2_000, 8_000), true));
        }
    }

    @Override
    public void startIndexes(Log log) {
        queries = new QueryAudit(folder, store, log, lineage, machine.disk(), random);
        if (random.nextBoolean()) {
            query(Milestone.INDEX_SURVIVED_A_RESTART);
        }
        queryLater();
    }

    @Override
    public StoreContents shown() {
        return reads.expectedAt(store.applied());
    }

    @Override
    public WriteSet flushedWrites() {
        return fleet.ledger().claimedBy(store.flushed());
    }

    @Override
    public int openSnapshots() {
        return snapshots.count();
    }

    @Override
    public void audit() {
        StoreContents expected = shown();
        if (host.sequence() != auditedSequence) {
            auditedSequence = host.sequence();
            host.compactIfCrowded();
            try (View view = store.view()) {
                ReadAudit.requireAll(view, expected);
            }
        } else if (!expected.writes().equals(audited)) {
            try (View view = store.view()) {
                expected.writes()
                        .minus(audited)
                        .numbers()
                        .mapToObj(number -> fleet.ledger().write(number).key())
                        .distinct()
                        .forEach(key -> ReadAudit.requireRecord(view, key, expected));
            }
        }
        audited = expected.writes();
        if (hasJustInstalled) {
            hasJustInstalled = false;
            query(Milestone.INDEX_SURVIVED_AN_INSTALL);
        }
    }

    @Override
    public StoreImage image(RandomGenerator unused) {
        return new StoreImage.InFolder(folder);
    }

    @Override
    public ClockMap applied() {
        return store.applied();
    }

    @Override
    public ClockMap flushed() {
        return store.flushed();
    }

    @Override
    public Scope scope() {
        return store.scope();
    }

    @Override
    public View view() {
        return store.view();
    }

    @Override
    public List<Write> prepare(Function<View, List<Edit>> choose, String writer, Tag first, WallTime now) {
        StoreContents shown = shown();
        List<Edit> edits = new ArrayList<>();
        List<Write> writes = store.prepare(
                view -> {
                    edits.addAll(choose.apply(view));
                    return edits;
                },
                writer,
                first,
                now);
        List<Edit> expanded =
                new UpdateExpander(UpdatedFields.all(), shown::stateOf).expand(edits, first, now.millis());
        List<Write> wanted =
                new WritePreparer(shown::stateOf).prepare(expanded, first, stampAudit.check(writes, shown, now));
        ReadAudit.requireSameEffect(writes, wanted, shown);
        fleet.ledger().propose(writes, writer, shown.writes());
        return writes;
    }

    @Override
    public List<Write> prepareAsGiven(Function<View, List<Write>> make, String writer) {
        StoreContents shown = shown();
        List<Write> writes = store.prepareAsGiven(make, writer);
        fleet.ledger().propose(writes, writer, shown.writes());
        return writes;
    }

    @Override
    public Draft draft(Function<View, List<Edit>> choose, String writer, long clock) {
        return new CheckedDraft(store, lineage, this::shown, fleet, stampAudit, choose, writer, clock);
    }

    @Override
    public UpdatedFields updatedFields() {
        return store.updatedFields();
    }

    @Override
    public boolean isSpent(Tag first) {
        return store.isSpent(first);
    }

    @Override
    public void applyLocal(List<Write> writes, List<TickRanges> spans) {
        store.applyLocal(writes, spans);
    }

    @Override
    public void verify(List<Block> blocks) {
        store.verify(blocks);
    }

    @Override
    public void apply(List<Block> blocks) {
        store.apply(blocks);
    }

    @Override
    public void replay(List<Block> blocks) {
        store.replay(blocks);
    }

    @Override
    public long batchLimitBytes() {
        return store.batchLimitBytes();
    }

    @Override
    public void flush() {
        store.flush();
    }

    @Override
    public SnapshotReader readSnapshot(SnapshotRequest request) {
        return snapshots.track(store.readSnapshot(request));
    }

    @Override
    public SnapshotInstaller stageSnapshot(ClockMap held) {
        SnapshotInstaller installer = store.stageSnapshot(held);

        return new WatchedInstaller(installer, fleet.milestones(), this::noteInstall, snapshots.add(installer::close));
    }

    @Override
    public ClockMap reclaimed() {
        return store.reclaimed();
    }

    @Override
    public void reclaim(ClockMap map) {
        store.reclaim(map);
    }

    /** Often far out, since at this scale a true one would seldom favour a prepared snapshot or a compacted transfer. */
    @Override
    public SnapshotCost estimateSnapshot(ClockMap base) {
        SnapshotCost cost = store.estimateSnapshot(base);
        return new SnapshotCost(cost.sizeBytes() * oneOf(0, 1, 100, 100, 100), cost.makeMillis());
    }

    @Override
    public @Nullable PreparedSnapshot preparedSnapshot(ClockMap base, byte[] fromKey, RangeSet ranges) {
        return store.preparedSnapshot(base, fromKey, ranges);
    }

    /** As a crash does, wherever its background work has got to. */
    @Override
    public void close() {
        fleet.milestones().countIf(background.isHalfway(SWEEPING), Milestone.CRASHED_DURING_A_SWEEP);
        if (queries == null) {
            background.kill();
        } else {
            queries.close(background);
        }
        snapshots.closeAll();
        views.closeAll();
        store.close();
        host.close();
    }

    private void noteInstall() {
        fleet.milestones().countIf(background.isHalfway(SWEEPING), Milestone.INSTALLED_DURING_A_SWEEP);
        background.noteInstall();
        hasJustInstalled = random.nextBoolean();
    }

    private void query(Milestone ifByIndex) {
        fleet.milestones().countIf(Objects.requireNonNull(queries).check(shown()), ifByIndex);
    }

    private void queryLater() {
        loop.schedule(random.nextInt(LONGEST_GAP_MILLIS / 2), () -> {
            queryLater();
            if (machine.status().diskFull()) {
                Objects.requireNonNull(queries).makeRoom();
            }
            query(Milestone.INDEX_ANSWERED);
        });
    }

    /** What RocksDB and slow clients do at times of their own. */
    private void meddleLater() {
        loop.schedule(random.nextInt(LONGEST_GAP_MILLIS), () -> {
            meddleLater();
            if (random.nextInt(3) == 0) {
                readSlowly();
            } else {
                fleet.milestones().countIf(host.compactSomeFile(), Milestone.FILE_COMPACTED);
                auditedSequence = -1;
            }
        });
    }

    private void readSlowly() {
        View view = random.nextBoolean() ? store.view() : store.lastingView();
        Runnable close = views.add(view::close);
        StoreContents expected = shown();
        loop.schedule(random.nextInt(LONGEST_GAP_MILLIS), () -> {
            ReadAudit.requireAll(view, expected);
            fleet.milestones()
                    .countIf(
                            expected.records().keySet().stream().anyMatch(key -> view.find(key) instanceof LargeRecord),
                            Milestone.LARGE_RECORD_READ);
            close.run();
        });
    }

    private int oneOf(int... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
