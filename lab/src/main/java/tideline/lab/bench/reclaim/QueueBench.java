package tideline.lab.bench.reclaim;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tideline.lab.bench.harness.Benchmark;
import tideline.lab.bench.harness.DepotHistory;
import tideline.lab.bench.harness.Testbed;
import tideline.lab.bench.harness.Train;
import tideline.lab.fleet.Api;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.measure.BenchReport;
import tideline.lab.measure.Latencies;
import tideline.lab.measure.Parallel;
import tideline.lab.measure.Progress;
import tideline.lab.measure.Stopwatch;
import tideline.lab.measure.WrongResult;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;

@Command(
        name = "queue",
        description = "Puts and deletes many ids, and times a poll of the collection once they are reclaimed.")
public final class QueueBench extends Benchmark {
    private static final int BATCH = 5_000;
    private static final int CLIENTS = 4;
    private static final int POLLS = 1_000;
    private static final String POLL = "/v1/records/jobs?limit=1";
    private static final String LAST_ID = "zz";

    @Option(names = "--ids", description = "How many go through the queue.")
    private long ids = 10_000_000;

    @Option(names = "--reclaim-after", description = "In seconds, on both replicas.")
    private int reclaimAfterSeconds = 60;

    @Override
    protected void measure(Testbed testbed, BenchReport report) throws IOException, InterruptedException {
        String[] flags = {"--reclaim-after", reclaimAfterSeconds + "s"};
        ReplicaProcess depot = testbed.depot(DepotHistory.DEPOT, flags);
        Train train = testbed.train(depot, flags);
        train.link().heal();
        testbed.startAll();
        Stopwatch filling = new Stopwatch();
        fill(depot.api());
        report.put("ids", ids).put("writes_per_second", 2 * ids / filling.seconds());
        depot.api().batch(List.of(edit(Op.PUT, LAST_ID)), "?wait_for=peer").json();
        report.put("poll_before_ms", 1e3 * poll(depot.api()));

        Progress.say("waiting for as long as the tombstones may be kept");
        new Stopwatch().sleepUntil(reclaimAfterSeconds + Math.max(60, reclaimAfterSeconds));
        for (ReplicaProcess replica : testbed.replicas()) {
            Latencies polls = new Latencies();
            for (int count = 0; count < POLLS; count++) {
                polls.record(poll(replica.api()));
            }
            polls.reportWithMedianTo(report.section(replica.spec().name()), "poll");
        }
    }

    private void fill(Api api) throws IOException, InterruptedException {
        AtomicLong taken = new AtomicLong();
        Parallel.forEach(IntStream.range(0, CLIENTS).boxed().toList(), _ -> {
            for (long first; (first = taken.getAndAdd(BATCH)) < ids; ) {
                Progress.update("%,d ids have been through", first);
                for (Op op : List.of(Op.PUT, Op.DELETE)) {
                    List<Edit> edits = LongStream.range(first, Math.min(ids, first + BATCH))
                            .mapToObj(id -> edit(op, Long.toString(1_000_000_000_000L + id)))
                            .toList();
                    api.batch(edits, "").json();
                }
            }
        });
    }

    /** Returns the seconds that it took. */
    private static double poll(Api api) throws IOException, InterruptedException {
        Stopwatch watch = new Stopwatch();
        JsonNode first = api.get(POLL).json().path("records").path(0);
        double seconds = watch.seconds();
        WrongResult.unless(first.path("id").asText().equals(LAST_ID), "a poll found %s", first);
        return seconds;
    }

    private static Edit edit(Op op, String id) {
        List<Field> fields = op == Op.PUT ? List.of(Field.of("task", "1")) : List.of();
        return new Edit(op, Merge.KEEP, new Key("jobs", id), fields, List.of());
    }
}
