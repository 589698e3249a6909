package tideline.lab.demo;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.workload.Ndjson;
import tideline.lab.workload.Workload;
import tideline.lab.workload.Writer;
import tideline.record.Edit;

/** The railway workload, shared evenly among the replicas, with a client thread for each. */
final class Traffic {
    private static final int ASSETS = 100_000;
    private static final int BATCHES_PER_SECOND = 10;

    private final List<FutureTask<Long>> clients = new ArrayList<>();
    private volatile boolean stopping;

    Traffic(List<ReplicaProcess> replicas, long seed, int writesPerSecond) {
        Workload workload = new Workload(seed, ASSETS);
        int batchWrites = Math.clamp(writesPerSecond / BATCHES_PER_SECOND / replicas.size(), 1, 10_000);
        for (ReplicaProcess replica : replicas) {
            Writer writer = workload.writer(clients.size());
            clients.add(new FutureTask<>(() -> write(replica, writer, batchWrites)));
        }
    }

    void start() {
        clients.forEach(Thread.ofVirtual()::start);
    }

    /** Returns how many writes were saved, or throws if any was not. */
    long stop() throws IOException, InterruptedException {
        stopping = true;
        long saved = 0;
        for (FutureTask<Long> client : clients) {
            try {
                saved += client.get();
            } catch (ExecutionException e) {
                throw new IOException("a write failed", e.getCause());
            }
        }
        return saved;
    }

    private long write(ReplicaProcess replica, Writer writer, int batchWrites)
            throws IOException, InterruptedException {
        long saved = 0;
        for (long next = System.currentTimeMillis(); !stopping; next += 1000 / BATCHES_PER_SECOND) {
            Thread.sleep(Math.max(0, next - System.currentTimeMillis()));
            List<Edit> batch = Stream.generate(() -> writer.next(System.currentTimeMillis()))
                    .limit(batchWrites)
                    .toList();
            saved += replica.api()
                    .batch(Ndjson.batch(batch), "")
                    .json()
                    .required("tags")
                    .size();
        }
        return saved;
    }
}
