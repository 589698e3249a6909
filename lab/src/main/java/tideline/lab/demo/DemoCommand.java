package tideline.lab.demo;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tideline demo}. */
@Command(
        name = "demo",
        mixinStandardHelpOptions = true,
        description =
                "Starts two depots and three trains, takes two trains through tunnels, and checks that all converge. Takes under a minute.")
public final class DemoCommand implements Callable<Integer> {
    @Option(names = "--stay", description = "Leave the fleet running until Ctrl-C, and print things to try.")
    boolean stay;

    @Option(names = "--rate", description = "Writes a second, over the whole fleet (default: ${DEFAULT-VALUE}).")
    int writesPerSecond = 2_000;

    @Override
    public Integer call() throws IOException, InterruptedException {
        long seed = new SecureRandom().nextLong(1L << 48);
        Path folder = Files.createTempDirectory("tideline-demo");
        System.out.printf("Starting five replicas, each its own process, in %s (seed %d).%n", folder, seed);
        try (Railway railway = new Railway(folder)) {
            railway.start();
            boolean identical = new Journey(railway, new Traffic(railway.replicas(), seed, writesPerSecond)).make();
            if (stay) {
                suggest(railway);
                Thread.sleep(Long.MAX_VALUE);
            }
            return identical ? 0 : 1;
        }
    }

    private static void suggest(Railway railway) {
        System.out.printf(
                """

                The fleet is still running. Try these in another terminal, and press Ctrl-C here to clean up.

                  curl -X PATCH %1$s/v1/records/defects/mine -d '{"status":"open"}'
                  curl '%2$s/v1/records/defects/mine'
                  curl '%2$s/v1/records/assets?limit=3'
                  curl '%2$s/v1/conflicts?limit=3'
                  curl %2$s/v1/status
                  curl -N %2$s/v1/changes

                The first goes to train-1 and the others to depot-2, whose status page is at %2$s/
                """,
                railway.replica("train-1").api().url(),
                railway.replica("depot-2").api().url());
    }
}
