package tideline.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.store.TestReplica.export;
import static tideline.store.TestReplica.key;
import static tideline.store.TestReplica.put;

import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tideline.clock.ClockMap;
import tideline.record.Edit;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.range.RangeSet;
import tideline.store.api.PreparedSnapshot;
import tideline.store.snapshot.prepared.PreparationPolicy;
import tideline.store.snapshot.prepared.SnapshotPreparer;
import tideline.store.work.StoreHost;
import tideline.store.work.SystemHost;

/** What the store does in the background may fail, or be put off, and its clients never know. */
class OptionalWorkTest {
    private TestReplica depot;

    @BeforeEach
    void open(@TempDir Path folder) {
        depot = new TestReplica("depot", folder, TestReplica.ORDINARY);
    }

    @AfterEach
    void close() {
        depot.close();
    }

    @Test
    @Timeout(60)
    void aSweepThatFailsStopsNoWriteAndIsTriedAgain() throws InterruptedException {
        Semaphore failures = new Semaphore(0);
        reopenOn(new SystemHost() {
            @Override
            public void beforeNewFile() {
                if (Thread.currentThread().getName().equals("store-sweep")) {
                    throw new IllegalStateException("the sweep has failed");
                }
            }

            @Override
            public void report(String task, RuntimeException failure) {
                failures.release();
            }
        });
        depot.write(List.of(put("r", "n", "1"), new Edit(Op.DELETE, Merge.KEEP, key("r"), List.of(), List.of())), 0);
        depot.store.reclaim(depot.store.applied());
        failures.acquire(2);

        depot.write(List.of(put("later", "n", "1")), 0);
        depot.store.flush();
        assertEquals(1, export(depot.store).size());
    }

    @Test
    void aDepotThatHasSpentItsAllowanceAddsBandsButReadsNoShardAgain() {
        long whenQuick = preparedBytesAfterOverwrites(Duration.ZERO);
        long whenSlow = preparedBytesAfterOverwrites(Duration.ofHours(1));
        assertTrue(whenSlow > 5 * whenQuick, whenSlow + " bytes, against " + whenQuick);
    }

    private long preparedBytesAfterOverwrites(Duration cpuForEachJob) {
        AtomicLong cpuNanos = new AtomicLong();
        reopenOn(new SystemHost() {
            @Override
            public long cpuNanos() {
                return cpuNanos.addAndGet(cpuForEachJob.toNanos());
            }
        });
        var policy = new PreparationPolicy(Duration.ofHours(1), 1, 1, 1 << 20, 1 << 20, true);
        SnapshotPreparer preparer = depot.store.snapshotPreparer(policy, 0);
        ClockMap base = depot.store.applied();
        Random random = new Random(1);
        for (int step = 1; step <= 20; step++) {
            depot.write(List.of(put("r", "noise", new BigInteger(20_000, random).toString())), 0);
            depot.store.flush();
            preparer.advance(step);
        }
        try (PreparedSnapshot prepared = depot.store.preparedSnapshot(base, new byte[0], RangeSet.ALL)) {
            return prepared.sizeBytes();
        }
    }

    private void reopenOn(StoreHost host) {
        depot.store.close();
        depot.store = new RocksStore(depot.folder, depot.lineage, TestReplica.ORDINARY, host);
    }
}
