package tideline.lab.bench.stub;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import tideline.clock.Lineage;
import tideline.lab.bench.harness.DepotHistory;
import tideline.lab.bench.harness.Testbed;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.measure.FixedRateCalls;
import tideline.lab.workload.WriteHistory;
import tideline.record.Write;
import tideline.sync.host.Signatures;

/**
 * Carries the prepared history on, live, over links to the depot. Writes sent through the depot's HTTP API would all
 * have one writer's tag, and so be far cheaper to ship than a fleet's.
 *
 * <p>Some of the writers may be the depot's own trains. Each of those has a link to itself, sends its writes as it makes
 * them, and takes the depot's stream. All other writes come over one more link, as they would from another depot.
 */
public final class FleetWriteStream implements AutoCloseable {
    static final String NAME = "rest-of-fleet";

    /** As often as a replica sends on a live stream, at most. */
    private static final int BLOCKS_PER_SECOND = 25;

    private final Testbed testbed;
    private final WriteHistory history;
    private final Lineage lineage;
    private final Map<String, StubUploader> trains = new HashMap<>();
    private final StubUploader restOfFleet;
    private final AtomicLong writesSent = new AtomicLong();
    private final FixedRateCalls paced;
    private long rounds;
    private volatile int roundsInABurst = 1;

    public FleetWriteStream(Testbed testbed, DepotHistory past, ReplicaProcess depot, int ownTrains)
            throws IOException, InterruptedException {
        this.testbed = testbed;
        this.history = past.history();
        this.lineage = past.lineage();
        Signatures signatures = testbed.depotSignatures("other-depot");
        for (int i = 0; i < ownTrains; i++) {
            var train = new StubUploader(testbed, past, depot, WriteHistory.writerName(i), signatures);
            train.peer().follow(past.map());
            trains.put(WriteHistory.writerName(i), train);
            beat();
        }
        this.restOfFleet = new StubUploader(testbed, past, depot, NAME, signatures);
        this.paced = new FixedRateCalls(BLOCKS_PER_SECOND, () -> {
            sendNext();
            return () -> {};
        });
    }

    /** From now on the other depots' writes come all at once, every so many seconds, as if one of those kept stalling. */
    public void sendInBursts(int everySeconds) {
        roundsInABurst = Math.max(1, everySeconds * BLOCKS_PER_SECOND);
    }

    public long writesSent() {
        return writesSent.get();
    }

    /** Returns once the depot has confirmed all that was sent. */
    @Override
    public void close() throws IOException {
        try (restOfFleet) {
            paced.close();
            for (StubUploader train : trains.values()) {
                train.close();
            }
        }
    }

    private void sendNext() {
        List<Write> writes =
                history.next(Math.ceilDiv(testbed.rate(), BLOCKS_PER_SECOND)).get();
        writes.stream().filter(write -> testbed.oracle().samples(write.key())).forEach(testbed.oracle()::fed);
        Map<StubUploader, List<Write>> shares = new HashMap<>();
        for (Write write : writes) {
            StubUploader link = trains.getOrDefault(lineage.writerOf(write.tag().clock()), restOfFleet);
            shares.computeIfAbsent(link, _ -> new ArrayList<>()).add(write);
        }
        shares.forEach(StubUploader::add);
        trains.values().forEach(StubUploader::flush);
        if (rounds % roundsInABurst == 0) {
            restOfFleet.flush();
        }
        writesSent.addAndGet(writes.size());
        if (++rounds % BLOCKS_PER_SECOND == 0) {
            restOfFleet.peer().beat(true);
            beat();
        }
    }

    private void beat() {
        trains.values().forEach(train -> train.peer().beat(true));
    }
}
