package tideline.store;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.record.Write;
import tideline.record.block.Blocks;
import tideline.record.range.RangeSet;
import tideline.store.api.PreparedSnapshot;
import tideline.store.api.SnapshotChunk;
import tideline.store.api.SnapshotInstaller;
import tideline.store.memtable.MemtableBudget;
import tideline.store.snapshot.prepared.PreparationPolicy;
import tideline.store.snapshot.prepared.SnapshotPreparer;

/** A replica that prepares snapshots, a step at a time and only when told to. A step takes a minute of its time. */
public final class TestDepot implements AutoCloseable {
    public static final Duration RETENTION = Duration.ofHours(1);

    public final TestReplica replica;
    private final PreparationPolicy policy;
    private SnapshotPreparer preparer;
    private long wallMillis;

    public TestDepot(Path folder, int pageBytes, int shardBytes) {
        replica = new TestReplica("depot", folder, new MemtableBudget(1 << 30, 1 << 30, pageBytes));
        policy = new PreparationPolicy(RETENTION, 100, 2, pageBytes, shardBytes, true);
        preparer = replica.store.snapshotPreparer(policy, wallMillis);
    }

    public static List<SnapshotChunk> chunksOf(PreparedSnapshot snapshot) {
        return IntStream.range(0, snapshot.chunks()).mapToObj(snapshot::read).toList();
    }

    public void step() {
        stepAfter(Duration.ofMinutes(1));
    }

    public void stepAfter(Duration time) {
        replica.store.flush();
        preparer.advance(wallMillis += time.toMillis());
    }

    public PreparedSnapshot prepared(ClockMap base) {
        return replica.store.preparedSnapshot(base, new byte[0], RangeSet.ALL);
    }

    /** False if nothing that is prepared would do. */
    public boolean sendTo(TestReplica train) {
        try (PreparedSnapshot snapshot = prepared(train.store.applied())) {
            if (snapshot != null) {
                install(snapshot, train);
            }
            return snapshot != null;
        }
    }

    public void install(PreparedSnapshot snapshot, TestReplica train) {
        CausalContext sent = new CausalContext(replica.lineage, snapshot.map());
        List<Write> gained = train.missingFrom(replica).stream()
                .filter(write -> sent.covers(write.tag()))
                .toList();
        try (SnapshotInstaller installer = train.store.stageSnapshot()) {
            installer.begin(snapshot.map());
            chunksOf(snapshot).forEach(chunk -> installer.add(chunk.bytes()));
            installer.install(snapshot.map());
        }
        train.log.addAll(gained);
    }

    /** Loses all that was not flushed, and replays the log. */
    public void crash(Runnable whileDown) {
        replica.store.close();
        whileDown.run();
        replica.store = new RocksStore(
                replica.folder, replica.lineage, new MemtableBudget(1 << 30, 1 << 30, policy.pageBytes()));
        preparer = replica.store.snapshotPreparer(policy, wallMillis);
        replica.store.apply(Blocks.encode(replica.missingFrom(replica), replica.lineage));
    }

    @Override
    public void close() {
        replica.close();
    }
}
