package tideline.lab.rig.host;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import tideline.lab.measure.Job;
import tideline.lab.measure.Parallel;
import tideline.lab.rig.check.ConvergenceCheck;
import tideline.lab.rig.history.Entry;
import tideline.lab.rig.history.Entry.Did;
import tideline.lab.rig.history.Entry.Joined;
import tideline.lab.rig.history.Entry.Run;
import tideline.lab.rig.history.Entry.Scoped;
import tideline.lab.rig.history.RecordFile;
import tideline.lab.rig.scenario.Action;
import tideline.lab.rig.scenario.Scenario;
import tideline.lab.workload.Workload;

/**
 * Runs one machine's share of a scenario. Hosts never talk to each other: they share the scenario and a start time, and
 * meet only through their replicas' links.
 */
public final class RigHost implements AutoCloseable {
    /** Long enough to tell a replica that settles late from one that never does. */
    private static final long PATIENCE_MILLIS = ConvergenceCheck.LIMIT_MILLIS + 30_000;

    private static final long FLEET_FORMING_MILLIS = 30_000;

    private final Scenario scenario;
    private final Workload workload;
    private final Placement placement;
    private final @Nullable FolderPreparer preparer;
    private final PrintWriter progress;
    private final List<HostedReplica> members;
    private final RecordFile record;

    /** @param preparer null unless the scenario starts from a history */
    public RigHost(
            Scenario scenario,
            long seed,
            Placement placement,
            @Nullable FolderPreparer preparer,
            Path records,
            PrintWriter progress)
            throws IOException {
        this.scenario = scenario;
        this.placement = placement;
        this.preparer = preparer;
        this.progress = progress;
        this.workload = preparer != null ? preparer.workload() : scenario.load().workload(seed);
        this.members = placement.members(scenario, workload);
        this.record = new RecordFile(records, placement.name());
    }

    /** Only fills the folders from the history, for a later run whose start then need not allow for that. */
    public void prepare() throws IOException, InterruptedException {
        if (preparer == null) {
            throw new IllegalArgumentException("only a scenario with gaps has folders to prepare");
        }
        preparer.prepare(members, scenario);
    }

    /** Runs the whole fleet here, starting the load as soon as the fleet has formed. */
    public void runAlone(LongFunction<Run> runStartingAt) throws IOException, InterruptedException {
        prepareFolders(0);
        startAll(member -> member.suffer(Action.START));
        awaitAllCurrent();
        RunContext context = join(runStartingAt.apply(System.currentTimeMillis()));
        members.forEach(member -> record.add(new Did(member.name(), -1, -1, Action.START)));
        play(context, 0);
    }

    /** Takes part in a run with a fixed start. After a power cut, the same call picks the run up where it is by then. */
    public void runWithOthers(Run run) throws IOException, InterruptedException {
        RunContext context = join(run);
        prepareFolders(run.startEpochMillis());
        long joinedAt = record.earlier().isEmpty() ? 0 : context.now();
        record.earlier().stream()
                .mapToLong(Entry::at)
                .max()
                .ifPresent(lastSign ->
                        members.forEach(member -> record.add(new Did(member.name(), lastSign, joinedAt, Action.KILL))));
        startAll(member -> {
            FaultInjector injector = new FaultInjector(context, member);
            injector.playLinks(0, joinedAt);
            injector.act(Action.START);
        });
        play(context, joinedAt);
        // Other hosts' replicas may still need these.
        context.sleepUntil(scenario.load().durationMillis() + ConvergenceCheck.LIMIT_MILLIS);
    }

    @Override
    public void close() throws IOException {
        for (HostedReplica member : members) {
            member.close();
        }
        record.close();
    }

    private RunContext join(Run run) throws IOException {
        if (record.earlier().stream()
                .anyMatch(
                        entry -> entry instanceof Joined joined && !joined.run().equals(run))) {
            throw new IllegalArgumentException("the output folder holds an unfinished record of another run");
        }
        RunContext context = new RunContext(run, scenario, workload, record);
        record.add(new Joined(placement.name(), context.now(), run, HostMachine.describe()));
        for (HostedReplica member : members) {
            if (scenario.scoped().contains(member.name())) {
                record.add(new Scoped(
                        member.name(),
                        context.now(),
                        scenario.scopeOf(member.name(), workload).shareOfWrites()));
            }
        }
        return context;
    }

    private void prepareFolders(long startEpochMillis) throws IOException, InterruptedException {
        if (preparer != null && record.earlier().isEmpty()) {
            preparer.prepare(members, scenario);
            preparer.use(members, startEpochMillis);
        }
    }

    private void startAll(Parallel.Action<HostedReplica> start) throws IOException, InterruptedException {
        progress.println("Starting " + members.size() + " replicas");
        Semaphore cores = new Semaphore(Runtime.getRuntime().availableProcessors(), true);
        try (TaskGroup tasks = new TaskGroup()) {
            for (HostedReplica member : members) {
                cores.acquire();
                tasks.start(() -> {
                    try {
                        start.apply(member);
                    } finally {
                        cores.release();
                    }
                });
            }
            tasks.await();
        }
    }

    /** Gives up quietly: a fleet that does not form is for the checker to report. */
    private void awaitAllCurrent() throws IOException, InterruptedException {
        long deadline = System.currentTimeMillis() + FLEET_FORMING_MILLIS;
        for (HostedReplica member : members) {
            while (!scenario.gapMinutes().containsKey(member.name())
                    && !member.api().get("/v1/status").state().equals("current")
                    && System.currentTimeMillis() < deadline) {
                Thread.sleep(100);
            }
        }
    }

    private void play(RunContext context, long from) throws IOException, InterruptedException {
        List<String> everyone = scenario.layout().replicas();
        List<Job> endings = new ArrayList<>();
        try (TaskGroup tasks = new TaskGroup()) {
            tasks.startEndless(() -> HostMachine.keepSampling(context, placement.name()));
            for (HostedReplica member : members) {
                FaultInjector injector = new FaultInjector(context, member);
                WriteClient writer = new WriteClient(context, member);
                ReadClient reader = new ReadClient(context, member);
                CostSampler sampler = new CostSampler(context, member, writer, reader);
                tasks.start(() -> injector.playLinks(from, Long.MAX_VALUE));
                tasks.start(() -> injector.playProcess(from));
                tasks.start(writer::writeUntilTheEnd);
                ReturnTracer tracer = new ReturnTracer(context, member, placement.name());
                tasks.startEndless(() -> reader.keepGlancing(sampler::nudge));
                tasks.startEndless(tracer::keepTracing);
                tasks.startEndless(() -> reader.keepScanning(everyone));
                tasks.startEndless(sampler::keepSampling);
                if (scenario.watch().followsFeed()) {
                    tasks.startEndless(new FeedFollower(context, member)::keepFollowing);
                }
                if (context.survivors().contains(member.name())) {
                    endings.add(() -> {
                        writer.writeEnd();
                        reader.settle(vouchedForBy(member, context), context.now() + PATIENCE_MILLIS);
                    });
                }
            }
            progress.println("Writing for " + scenario.load().durationMillis() / 1000 + " s, with seed "
                    + context.run().seed());
            tasks.await();
            progress.println("Waiting for the fleet to settle");
            endings.forEach(tasks::start);
            tasks.await();
        }
    }

    /** Each survivor reads its own probes in the final data, and the first also reads those of the dead. */
    private List<String> vouchedForBy(HostedReplica member, RunContext context) {
        boolean isFirst = context.survivors().getFirst().equals(member.name());
        return scenario.layout().replicas().stream()
                .filter(writer -> writer.equals(member.name())
                        || (isFirst && !context.survivors().contains(writer)))
                .toList();
    }
}
