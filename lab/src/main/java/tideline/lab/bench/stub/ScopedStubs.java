package tideline.lab.bench.stub;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import tideline.clock.ClockMap;
import tideline.lab.bench.harness.Testbed;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.measure.FixedRateCalls;
import tideline.lab.workload.Workload;
import tideline.record.range.RangeSet;

/** {@link StubTrain}s that each take the live slices of another writer's scope. */
public final class ScopedStubs implements AutoCloseable {
    private final List<StubTrain> trains = new CopyOnWriteArrayList<>();
    private final FixedRateCalls heartbeats =
            new FixedRateCalls(1, () -> () -> trains.forEach(train -> train.beat(true)));

    /** @param cover what they all hold of their scopes */
    public void add(int count, Testbed testbed, ReplicaProcess depot, ClockMap cover)
            throws IOException, InterruptedException {
        List<RangeSet> scopes = IntStream.range(0, Workload.WRITERS)
                .mapToObj(writer -> testbed.workload().scopeOf(writer).ranges())
                .distinct()
                .limit(count)
                .toList();
        for (RangeSet scope : scopes) {
            var train = new StubTrain(testbed, "scoped-" + trains.size());
            train.link(depot, ClockMap.EMPTY, scope);
            train.follow(cover);
            trains.add(train);
        }
    }

    /** By each, so far. */
    public long[] bytesReceived() {
        return trains.stream().mapToLong(StubTrain::bytesReceived).toArray();
    }

    @Override
    public void close() throws IOException {
        heartbeats.close();
        trains.forEach(StubTrain::close);
    }
}
