package tideline.lab.bench.harness;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import tideline.lab.measure.BenchReport;
import tideline.lab.measure.FixedRateCalls;
import tideline.lab.workload.Workload;
import tideline.record.Edit;
import tideline.record.Key;
import tideline.record.range.RangeSet;

/** A returning train's own clients. They write and read one record at a time, every other time the hottest one. */
final class TrainClients implements AutoCloseable {
    private static final int CALLS_PER_SECOND = 100;

    private final Workload workload;
    private final BenchClients clients;
    private final RangeSet scope;
    private final AtomicLong writeCount = new AtomicLong();
    private final AtomicLong readCount = new AtomicLong();
    private final FixedRateCalls writes;
    private final FixedRateCalls reads;

    TrainClients(Workload workload, int fleetRate, BenchClients clients, RangeSet scope) {
        this.scope = scope;
        this.workload = workload;
        this.clients = clients;
        int perSecond = Math.min(CALLS_PER_SECOND, fleetRate);
        this.writes = new FixedRateCalls(perSecond, () -> () -> clients.send(nextEdit(writeCount), ""));
        this.reads = new FixedRateCalls(
                perSecond, () -> () -> clients.read(nextEdit(readCount).key()));
    }

    /** Forgets the calls so far, which met a replica that had only just started. */
    void startTiming() {
        writes.latencies().reset();
        reads.latencies().reset();
    }

    void reportTo(BenchReport report) {
        writes.latencies().reportTo(report, "train_write");
        reads.latencies().reportTo(report, "train_read");
    }

    @Override
    public void close() throws IOException {
        try (writes) {
            reads.close();
        }
    }

    private Edit nextEdit(AtomicLong count) {
        Edit edit = Stream.generate(() -> clients.next(1).getFirst())
                .filter(each -> scope.contains(each.key()))
                .findFirst()
                .orElseThrow();
        if (count.incrementAndGet() % 2 == 0) {
            return edit;
        }
        String collection = edit.key().collection();
        Key hottest =
                new Key(collection, collection.equals("assets") ? workload.hottestAsset() : workload.hottestDefect());
        return scope.contains(hottest) ? new Edit(edit.op(), edit.merge(), hottest, edit.fields(), List.of()) : edit;
    }
}
