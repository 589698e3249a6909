package tideline.lab.demo;

import java.io.IOException;
import java.security.SecureRandom;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tideline.lab.fleet.LocalFleet;
import tideline.lab.workload.Workload;

/** {@code tideline demo}. */
@Command(
        name = "demo",
        mixinStandardHelpOptions = true,
        description =
                "Starts two depots and five trains, takes the trains through tunnels, and checks that all converge. Takes under a minute.")
public final class DemoCommand implements Callable<Integer> {
    private static final int ASSETS = 100_000;

    @Option(names = "--stay", description = "Leave the fleet running until Ctrl-C, and print things to try.")
    boolean stay;

    @Option(names = "--rate", description = "Writes a second, over the whole fleet (default: ${DEFAULT-VALUE}).")
    int writesPerSecond = 2_000;

    @Override
    public Integer call() throws IOException, InterruptedException {
        long seed = new SecureRandom().nextLong(1L << 48);
        try (LocalFleet fleet = new LocalFleet()) {
            System.out.printf(
                    "Starting seven replicas, each its own process, in %s (seed %d).%n", fleet.folder(), seed);
            fleet.closeOnExit();
            var workload = new Workload(seed, ASSETS);
            DemoFleet railway = new DemoFleet(fleet, workload.stretches(DemoFleet.SHARE_IN_SCOPE));
            fleet.startAll();
            boolean identical =
                    new DemoScript(railway, new Traffic(railway.fullReplicas(), workload, writesPerSecond)).make();
            if (stay) {
                suggest(railway);
                Thread.sleep(Long.MAX_VALUE);
            }
            return identical ? 0 : 1;
        }
    }

    private static void suggest(DemoFleet railway) {
        System.out.printf(
                """

                The fleet is still running, until you press Ctrl-C here. Try these in another terminal:

                  curl -X PATCH %1$s/v1/records/defects/mine -d '{"status":"open"}'
                  curl '%2$s/v1/records/defects/mine'
                  curl '%2$s/v1/records/assets?limit=3'
                  curl '%2$s/v1/conflicts?limit=3'
                  curl %2$s/v1/status
                  curl -N %2$s/v1/changes

                The first goes to train-1 and the others to depot-2, whose status page is at %2$s/
                For an application on two crews' tablets, run examples/crew/start.
                """,
                railway.replica("train-1").api().url(),
                railway.replica("depot-2").api().url());
    }
}
