package tideline.lab.demo;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.measure.FixedRateCalls;
import tideline.lab.workload.LoadGenerator;
import tideline.lab.workload.Workload;
import tideline.record.Edit;

/** The railway workload, shared evenly among the replicas. */
final class Traffic {
    private static final int BATCHES_PER_SECOND = 10;

    private final List<FixedRateCalls> clients = new ArrayList<>();
    private final LongAdder saved = new LongAdder();
    private final List<ReplicaProcess> replicas;
    private final Workload workload;
    private final int batchWrites;

    Traffic(List<ReplicaProcess> replicas, Workload workload, int writesPerSecond) {
        this.replicas = replicas;
        this.workload = workload;
        this.batchWrites = Math.clamp(writesPerSecond / BATCHES_PER_SECOND / replicas.size(), 1, 10_000);
    }

    void start() {
        for (ReplicaProcess replica : replicas) {
            clients.add(new LoadGenerator(workload, clients.size())
                    .sendOverlapping(BATCHES_PER_SECOND, batchWrites, (batch, _) -> send(replica, batch)));
        }
    }

    /** Returns how many writes were saved, or throws if any was not. */
    long stop() throws IOException {
        for (FixedRateCalls client : clients) {
            client.close();
        }
        return saved.sum();
    }

    private void send(ReplicaProcess replica, List<Edit> batch) throws IOException, InterruptedException {
        saved.add(replica.api().batch(batch, "").json().required("tags").size());
    }
}
