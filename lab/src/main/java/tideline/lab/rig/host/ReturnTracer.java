package tideline.lab.rig.host;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import tideline.lab.fleet.ProcessUsage;
import tideline.lab.rig.history.Entry.Stage;
import tideline.lab.rig.history.Entry.Traced;
import tideline.lab.rig.history.Entry.Usage;
import tideline.lab.rig.scenario.Action;
import tideline.lab.rig.scenario.Layout;
import tideline.lab.rig.scenario.Step;
import tideline.sync.model.Role;
import tideline.testkit.link.Direction;

/** Follows a train from each healing of its links until it is current, so that a report can say where the time went. */
final class ReturnTracer {
    private static final long EVERY_MILLIS = 500;

    /** A train that lacks less than this much of the fleet's writing has taken its backlog. */
    private static final int LAST_WRITES_SECONDS = 5;

    private final RunContext context;
    private final HostedReplica member;
    private final String host;

    ReturnTracer(RunContext context, HostedReplica member, String host) {
        this.context = context;
        this.member = member;
        this.host = host;
    }

    /** Runs until interrupted. */
    void keepTracing() throws InterruptedException {
        for (Step step : context.scenario().steps()) {
            if (step.action() == Action.HEAL
                    && step.replica().equals(member.name())
                    && Layout.role(member.name()) == Role.TRAIN) {
                context.sleepUntil(step.atMillis());
                while (trace()) {
                    Thread.sleep(EVERY_MILLIS);
                }
            }
        }
        Thread.sleep(Long.MAX_VALUE);
    }

    /** Returns whether the train is still on its way. */
    private boolean trace() throws InterruptedException {
        try {
            ProcessHandle process = member.process().handle();
            var usage = new Usage(
                    ProcessUsage.cpuMillis(process),
                    ProcessUsage.coreWaitMillis(process),
                    member.links().stream()
                            .mapToLong(link -> link.proxy().bytes(Direction.BACK))
                            .sum());
            long at = context.now();
            JsonNode status = member.api().status();
            Stage stage = stageOf(status, context.scenario().load().writesPerSecond());
            context.record()
                    .add(new Traced(
                            member.name(),
                            at,
                            host,
                            stage,
                            status.path("source").textValue(),
                            usage));
            return stage != Stage.CURRENT;
        } catch (IOException _) {
            return false; // Its clients record that it is gone.
        }
    }

    static Stage stageOf(JsonNode status, int fleetWritesPerSecond) {
        if (status.path("state").asText().equals("current")) {
            return Stage.CURRENT;
        }
        List<JsonNode> up = status.path("links")
                .valueStream()
                .filter(link -> link.path("up").asBoolean())
                .toList();
        Optional<JsonNode> source = up.stream()
                .filter(link -> link.path("peer").equals(status.path("source")))
                .findFirst();
        if (source.isEmpty() || !source.get().hasNonNull("verdict")) {
            return Stage.DIALLING;
        }
        if (source.get().hasNonNull("queue_place")) {
            return Stage.QUEUED_AT_ITS_DEPOT;
        }
        if (source.get().path("missing_writes").asLong() > (long) LAST_WRITES_SECONDS * fleetWritesPerSecond) {
            return Stage.TAKING_ITS_BACKLOG;
        }
        return source.get().path("peer_state").asText().equals("current")
                ? Stage.TAKING_THE_LAST_WRITES
                : Stage.WAITING_FOR_ITS_DEPOT;
    }
}
