package tideline.lab.rig.host;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import tideline.lab.rig.history.Entry.Ended;
import tideline.lab.rig.history.Entry.Request;
import tideline.lab.rig.history.Entry.Saved;
import tideline.lab.rig.host.RecordingCaller.Reply;
import tideline.lab.rig.scenario.Scenario;
import tideline.lab.workload.LoadGenerator;
import tideline.lab.workload.Workload;
import tideline.record.Edit;

/** The one client that writes to a replica. It adds the rig's markers to the load, and records what was saved. */
final class WriteClient {

    private static final long BEACON_EVERY_MILLIS = 100;
    private static final String CONFIRMED = "?wait_for=peer&timeout=1s";

    private final RunContext context;
    private final HostedReplica member;
    private final Scenario.Load load;
    private final RecordingCaller caller;
    private final Workload workload;
    private final int writers;
    private final LoadGenerator generator;
    private final boolean isBeacon;
    private final LongAdder saved = new LongAdder();
    private int lastProbe;
    private int nextAssetToLoad;

    WriteClient(RunContext context, HostedReplica member) {
        this.context = context;
        this.member = member;
        this.load = context.scenario().load();
        this.caller = new RecordingCaller(context, member.name(), Request.WRITE);
        int index = context.scenario().layout().indexOf(member.name());
        this.workload = context.workload();
        this.writers = context.scenario().layout().replicas().size();
        this.nextAssetToLoad = load.preloadMillis() > 0 ? index : load.assets();
        Scenario scenario = context.scenario();
        boolean standsIn = scenario.startsFromHistory() && scenario.standIns().contains(member.name());
        this.generator = new LoadGenerator(
                workload, scenario.writerOf(member.name()), standsIn ? Workload.WRITERS : 1, workload.seed());
        this.isBeacon = context.markers().isBeacon(member.name());
        this.lastProbe = probeAt(context.now());
    }

    void writeUntilTheEnd() throws IOException, InterruptedException {
        long start = context.run().startEpochMillis();
        long everyMillis = isBeacon ? Math.min(BEACON_EVERY_MILLIS, load.batchEveryMillis()) : load.batchEveryMillis();
        // A train first makes the writes of the time that it has been away.
        long awayMillis = context.scenario().gapMinutes().getOrDefault(member.name(), 0) * 60_000L;
        generator.sendInOrder(
                load.writesPerSecond() / 1e3 * context.scenario().shareOfRate(member.name()),
                new LoadGenerator.Schedule(start, start + load.durationMillis(), everyMillis, awayMillis),
                member::isUp,
                (edits, madeMillis) -> send(edits, madeMillis - start));
    }

    void writeEnd() throws InterruptedException {
        post(List.of(MarkerRecords.end(member.name())), "")
                .ifPresent(reply -> context.record().add(new Ended(member.name(), reply.until())));
    }

    long savedWrites() {
        return saved.sum();
    }

    RecordingCaller caller() {
        return caller;
    }

    private void send(List<Edit> edits, long now) throws InterruptedException {
        List<Edit> batch = new ArrayList<>(edits);
        preload(batch, now);
        if (isBeacon) {
            batch.add(MarkerRecords.beacon(member.name(), now));
        }
        int probe = probeAt(now);
        if (probe > lastProbe) {
            lastProbe = probe;
            boolean confirmed = ThreadLocalRandom.current().nextDouble() < load.confirmedShare();
            batch.add(context.markers().probe(member.name(), probe));
            post(batch, confirmed ? CONFIRMED : "")
                    .ifPresent(reply -> context.record().add(saved(reply, probe, confirmed)));
        } else if (!batch.isEmpty()) {
            post(batch, "");
        }
    }

    /** The writers take the assets in turn. */
    private void preload(List<Edit> batch, long now) {
        long due = Math.min(load.assets(), load.assets() * now / Math.max(1, load.preloadMillis()));
        for (; nextAssetToLoad < due && batch.size() < LoadGenerator.MAX_BATCH_WRITES; nextAssetToLoad += writers) {
            batch.add(workload.preloaded(nextAssetToLoad, System.currentTimeMillis()));
        }
    }

    private Optional<Reply> post(List<Edit> batch, String query) throws InterruptedException {
        return caller.call(() -> member.api().batch(batch, query), reply -> {
            int tags = reply.json().required("tags").size();
            if (tags != batch.size()) {
                throw new IllegalArgumentException(tags + " tags for " + batch.size() + " writes");
            }
            saved.add(tags);
            return reply;
        });
    }

    private Saved saved(Reply reply, int probe, boolean confirmed) {
        JsonNode tags = reply.json().required("tags");
        String first = tags.required(0).asText();
        String last = tags.required(tags.size() - 1).asText();
        String clock = TagText.clockOf(last);
        boolean onPeer = confirmed && reply.answer().status() == 200;
        return new Saved(
                member.name(),
                reply.at(),
                reply.until(),
                probe,
                clock,
                TagText.tickOf(first),
                TagText.tickOf(last),
                onPeer);
    }

    /** Probes are numbered by time, so a host that lost power goes on without knowing which it had sent. */
    private int probeAt(long time) {
        return (int) Math.floorDiv(time, context.scenario().watch().probeEveryMillis());
    }
}
