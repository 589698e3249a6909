package tideline.lab.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.IOException;
import java.net.InetSocketAddress;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tideline.lab.fleet.ReplicaProcess;

/** The depot's half of a measurement of a real network. A proxy on one machine cannot lose packets as TCP sees it. */
@Command(
        name = "remote-train",
        description = "Runs a depot that takes 2,400 writers' writes, for a train on another machine to dial, and times"
                + " that train's states. Give --authority, and start the train with a certificate from it.")
final class RemoteTrainBench extends Benchmark {
    private static final int POLL_MILLIS = 100;

    @Option(names = "--port", description = "Where the depot listens for links, on every interface.")
    private int port = 7500;

    @Option(names = "--held", description = "Writes in the depot's log at the start.")
    private long held = 100_000;

    @Option(names = "--seconds", description = "How long the writes go on.")
    private int seconds = 600;

    @Override
    void measure(Site site, BenchReport report) throws IOException, InterruptedException {
        Past past = new Past(site, held);
        try (past) {
            past.logged(held);
        }
        ReplicaProcess depot = site.depotAt(new InetSocketAddress(port), Past.DEPOT);
        site.startAll();
        try (var _ = new FleetFeed(site, past, depot, 0)) {
            Progress.say("the depot is listening");
            timeStates(depot, report);
        }
        Stopwatch sinceLastWrite = new Stopwatch();
        while (linkToTrain(depot).path("peer_missing_writes").asLong(1) > 0) {
            WrongResult.unless(sinceLastWrite.seconds() < 60, "no train has all the writes");
            Thread.sleep(POLL_MILLIS);
        }
        Agreement.check(site, report);
        report.put("digest", depot.api().get("/v1/digest").json().path("digest").asText());
    }

    /** Reports, for each state, how long each of the train's spells in it lasted. */
    private void timeStates(ReplicaProcess depot, BenchReport report) throws IOException, InterruptedException {
        String state = "unlinked";
        Stopwatch spell = new Stopwatch();
        for (Stopwatch run = new Stopwatch(); run.seconds() < seconds; Thread.sleep(POLL_MILLIS)) {
            String now = linkToTrain(depot).path("peer_state").asText("unlinked");
            if (!now.equals(state)) {
                Progress.say("the train is %s, after %.1f s %s", now, spell.seconds(), state);
                report.append(state + "_seconds", Math.round(spell.seconds()));
                state = now;
                spell = new Stopwatch();
            }
        }
        report.append(state + "_seconds", Math.round(spell.seconds()));
    }

    /** Missing if there is none. */
    private static JsonNode linkToTrain(ReplicaProcess depot) throws IOException, InterruptedException {
        JsonNode links = depot.api().status().path("links");
        return links.valueStream()
                .filter(link -> !link.path("peer").asText().equals(FleetFeed.NAME))
                .findFirst()
                .orElse(MissingNode.getInstance());
    }
}
