package tideline.lab.rig.host;

import static java.util.stream.Collectors.toMap;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import tideline.lab.fleet.ProcessUsage;
import tideline.lab.rig.history.Entry.Footprint;
import tideline.lab.rig.history.Entry.Outbox;
import tideline.lab.rig.history.Entry.Received;
import tideline.lab.rig.history.Entry.Sampled;
import tideline.lab.rig.history.Entry.Served;
import tideline.lab.rig.scenario.Layout;
import tideline.sync.model.Role;
import tideline.testkit.link.Direction;

/** Takes down what one replica costs, adding up its counters across restarts. */
final class CostSampler {
    private record Counts(long cpuMillis, Received received) {
        static final Counts ZERO = new Counts(0, Received.NOTHING);

        Counts plus(Counts other) {
            return new Counts(cpuMillis + other.cpuMillis, received.plus(other.received));
        }
    }

    /** A linked train with more unsent writes than this has a backlog, whose delivery is timed closely. */
    private static final int MOST_LIVE_UNSENT_WRITES = 500;

    private static final long UPLOADING_SAMPLE_MILLIS = 250;

    private final RunContext context;
    private final HostedReplica member;
    private final WriteClient writer;
    private final ReadClient reader;
    private final Semaphore nudges = new Semaphore(0);
    private int startsSeen;
    private boolean isUploading;
    private Counts ofEarlierProcesses = Counts.ZERO;
    private Counts total = Counts.ZERO;

    CostSampler(RunContext context, HostedReplica member, WriteClient writer, ReadClient reader) {
        this.context = context;
        this.member = member;
        this.writer = writer;
        this.reader = reader;
    }

    /** Asks, from any thread, for a sample now. */
    void nudge() {
        nudges.release();
    }

    /** Runs until interrupted. */
    void keepSampling() throws InterruptedException {
        while (true) {
            if (member.isUp()) {
                sample();
            }
            long millis = isUploading
                    ? UPLOADING_SAMPLE_MILLIS
                    : context.scenario().watch().sampleEveryMillis();
            if (nudges.tryAcquire(millis, TimeUnit.MILLISECONDS)) {
                nudges.drainPermits();
            }
        }
    }

    private void sample() throws InterruptedException {
        int starts = member.starts();
        Received received;
        long unsent;
        Outbox outbox;
        ProcessUsage usage;
        long saved = writer.savedWrites();
        try {
            JsonNode status = member.api().status();
            unsent = status.required("unsent_writes").asLong();
            isUploading = Layout.role(member.name()) == Role.TRAIN
                    && unsent > MOST_LIVE_UNSENT_WRITES
                    && !status.path("state").asText().equals("offline");
            outbox = new Outbox(
                    status.path("unsettled_writes").asLong(),
                    status.path("parked_writes").asLong());
            JsonNode counters = status.required("received");
            received = new Received(
                    counters.required("writes").asLong(),
                    counters.required("duplicates").asLong(),
                    counters.required("snapshots").asLong(),
                    counters.path("compacted").asLong()); // The previous release has no such counter.
            usage = member.process().usage();
        } catch (IOException _) {
            return; // Its clients record that it is gone.
        }
        if (starts != startsSeen) {
            startsSeen = starts;
            ofEarlierProcesses = total;
        }
        total = ofEarlierProcesses.plus(new Counts(usage.cpuMillis(), received));
        context.record()
                .add(new Sampled(
                        member.name(),
                        context.now(),
                        total.cpuMillis(),
                        new Footprint(usage.proportionalBytes() / 1_000_000, usage.threads(), usage.sockets()),
                        new Served(
                                saved,
                                unsent,
                                writer.caller().takeSlowestMillis(),
                                reader.caller().takeSlowestMillis()),
                        outbox,
                        total.received(),
                        bytes(Direction.BACK),
                        bytes(Direction.OUT)));
    }

    /** By depot. What neighbours exchange crosses no radio. */
    private Map<String, Long> bytes(Direction direction) {
        return member.links().stream()
                .filter(link ->
                        Layout.role(link.peer()) == Role.DEPOT && link.proxy().bytes(direction) > 0)
                .collect(toMap(DialledLink::peer, link -> link.proxy().bytes(direction)));
    }
}
