package tideline.lab.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.lab.Prerequisite;
import tideline.server.certs.CertificateAuthority;

/** Two trains with {@code --neighbour auto}, each in a network namespace of its own. Skipped where those are refused. */
class NeighbourDiscoveryIT {
    private static final String TIDELINE = ReplicaSpec.ownLauncher().toString();

    @TempDir
    Path dir;

    private final List<Process> trains = new ArrayList<>();

    @AfterEach
    void stop() {
        trains.forEach(train -> train.destroyForcibly().onExit().join());
    }

    @Test
    void trainsThatAreCoupledAfterTheyStartFindEachOtherAndShareAWrite() throws Exception {
        Prerequisite.require(canMakeNamespaces(), "this machine allows no network namespaces");
        CertificateAuthority authority = CertificateAuthority.create(dir.resolve("certs"), "railway");
        Process front = start("train-1", authority);
        Process rear = start("train-2", authority);
        String tag = run(front, TIDELINE + " put defects crack '{\"km\":12}'").strip();

        run(front, "ip link add coupler type veth peer name coupler netns " + rear.pid());
        run(front, "ip address add 192.0.2.1/24 dev coupler && ip link set coupler up");
        run(rear, "ip address add 192.0.2.2/24 dev coupler && ip link set coupler up");

        assertTrue(run(rear, TIDELINE + " get defects crack --allow-partial --timeout 60s --wait-for " + tag)
                .contains("12"));
        assertTrue(run(rear, TIDELINE + " status").matches("(?s).*writes from +train-1.*"));
    }

    private Process start(String name, CertificateAuthority authority) throws Exception {
        String serve =
                "%s serve --name %s --role train --data %s --tls %s --listen 0.0.0.0:7500 --peer 192.0.2.99:7500 --neighbour auto"
                        .formatted(
                                TIDELINE,
                                name,
                                dir.resolve(name),
                                authority.issue(name, List.of(), Duration.ofDays(1)));
        Process train = new ProcessBuilder("unshare", "--net", "sh", "-c", "ip link set lo up && exec " + serve)
                .redirectError(dir.resolve(name + ".log").toFile())
                .start();
        trains.add(train);
        BufferedReader out = train.inputReader();
        assertTrue(String.valueOf(out.readLine()).startsWith("ready"));
        return train;
    }

    private static String run(Process beside, String command) throws Exception {
        Process process = new ProcessBuilder("nsenter", "--net", "--target", "" + beside.pid(), "sh", "-c", command)
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertEquals(0, process.waitFor(), output);
        return output;
    }

    private static boolean canMakeNamespaces() throws InterruptedException {
        try {
            return new ProcessBuilder("unshare", "--net", "ip", "link", "add", "one", "type", "veth")
                            .start()
                            .waitFor()
                    == 0;
        } catch (IOException _) {
            return false;
        }
    }
}
