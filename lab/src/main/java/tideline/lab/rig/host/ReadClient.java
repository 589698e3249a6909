package tideline.lab.rig.host;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import tideline.lab.fleet.Fingerprint;
import tideline.lab.measure.Parallel;
import tideline.lab.rig.history.Entry.Glanced;
import tideline.lab.rig.history.Entry.Request;
import tideline.lab.rig.history.Entry.Scanned;
import tideline.lab.rig.history.Entry.Settled;
import tideline.lab.rig.history.Entry.SettledInScope;
import tideline.lab.rig.scenario.Scenario;

/** The clients that read from one replica: one glances at the beacons, one scans probes, and one waits for the end. */
final class ReadClient {
    /** How often a replica that is not current is asked, since its time to current is the main figure. */
    private static final long EAGER_MILLIS = 200;

    private static final long SETTLE_POLL_MILLIS = 500;
    private static final int OWN_SCAN_ONE_IN = 4;

    private final RunContext context;
    private final HostedReplica member;
    private final Scenario.Watch watch;
    private final RecordingCaller caller;

    ReadClient(RunContext context, HostedReplica member) {
        this.context = context;
        this.member = member;
        this.watch = context.scenario().watch();
        this.caller = new RecordingCaller(context, member.name(), Request.READ);
    }

    RecordingCaller caller() {
        return caller;
    }

    /** Records a glance each period, and any in between that finds a new state. Runs until interrupted. */
    void keepGlancing(Runnable onNewState) throws InterruptedException {
        String state = "";
        long dueAt = Long.MIN_VALUE;
        while (true) {
            Optional<Glanced> glance = member.isUp() ? glance() : Optional.empty();
            boolean isNews = glance.isPresent() && !glance.get().state().equals(state);
            if (glance.isPresent() && (isNews || glance.get().at() >= dueAt)) {
                context.record().add(glance.get());
                state = glance.get().state();
                dueAt = glance.get().at() + watch.glanceEveryMillis() / 2;
            }
            if (isNews) {
                onNewState.run();
            }
            boolean isCurrent = glance.filter(Glanced::isCurrent).isPresent();
            pauseAbout(isCurrent ? watch.glanceEveryMillis() : Math.min(EAGER_MILLIS, watch.glanceEveryMillis()));
        }
    }

    /** Scans a random writer's probes each period, and the replica's own after each start. Runs until interrupted. */
    void keepScanning(List<String> writers) throws InterruptedException {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        int startsSeen = 0;
        while (true) {
            if (member.isUp()) {
                boolean own = member.starts() != startsSeen || random.nextInt(OWN_SCAN_ONE_IN) == 0;
                startsSeen = member.starts();
                scan(own ? member.name() : writers.get(random.nextInt(writers.size())), false);
            }
            pauseAbout(member.isUp() ? watch.scanEveryMillis() : 1);
        }
    }

    /** Waits for all survivors' last writes, then takes down the final data, with the probes of the given writers. */
    void settle(List<String> writers, long deadline) throws InterruptedException {
        while (!hasAllEnds()) {
            if (context.now() > deadline) {
                return;
            }
            Thread.sleep(SETTLE_POLL_MILLIS);
        }
        long at = context.now();
        try {
            List<String> owners = new ArrayList<>(context.scenario().comparedWith(member.name()));
            owners.add(member.name());
            Parallel.forEach(owners, owner -> recordExport(owner, at));
        } catch (IOException e) {
            caller.failed(at, true, "the export failed: " + e);
        }
        for (String writer : writers) {
            scan(writer, true);
        }
    }

    /** Hashes this replica's copy of the records that it, or a scoped train, is compared by. */
    private void recordExport(String owner, long at) throws IOException, InterruptedException {
        Fingerprint export = member.api().fingerprint(context.scenario().exportOf(owner, context.workload()));
        context.record()
                .add(
                        owner.equals(member.name())
                                ? new Settled(owner, at, export)
                                : new SettledInScope(member.name(), at, owner, export));
    }

    private Optional<Glanced> glance() throws InterruptedException {
        return caller.call(
                () -> member.api().allowingPartial().get(MarkerRecords.BEACONS_PATH),
                reply -> new Glanced(
                        member.name(),
                        reply.at(),
                        reply.until(),
                        reply.answer().state(),
                        context.markers().beaconsIn(reply.json())));
    }

    /** One at a time, so that the order of a replica's scans in the record is the order of their instants. */
    private synchronized void scan(String writer, boolean last) throws InterruptedException {
        caller.call(
                        () -> member.api().allowingPartial().get(MarkerRecords.probesPath(writer)),
                        reply -> new Scanned(
                                member.name(),
                                reply.at(),
                                reply.until(),
                                writer,
                                context.markers().probesIn(reply.json(), writer),
                                last))
                .ifPresent(context.record()::add);
    }

    private boolean hasAllEnds() throws InterruptedException {
        int ends = caller.call(
                        () -> member.api().allowingPartial().get(MarkerRecords.ENDS_PATH),
                        reply -> reply.json().required("records").size())
                .orElse(0);
        return ends == context.survivors().size();
    }

    /** Jittered, or a reader could fall into step with a sender's beat and see only its best moment. */
    private static void pauseAbout(long millis) throws InterruptedException {
        Thread.sleep(Math.round(millis * ThreadLocalRandom.current().nextDouble(0.5, 1.5)));
    }
}
