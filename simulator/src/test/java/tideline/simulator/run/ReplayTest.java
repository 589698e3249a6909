package tideline.simulator.run;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tideline.simulator.world.Fleet;
import tideline.simulator.world.Machine;

/** A failure can be examined only if its seed unfolds in the same way on another computer. */
class ReplayTest {
    @Test
    void aSeedUnfoldsAlikeInAnotherProcessWithASmallHeap() throws IOException, InterruptedException {
        Process other = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx256m",
                        "-XX:TieredStopAtLevel=1",
                        "--enable-native-access=ALL-UNNAMED",
                        "-Xlog:disable",
                        "-cp",
                        System.getProperty("java.class.path"),
                        ReplayTest.class.getName())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();

        assertEquals(fingerprints(), new String(other.getInputStream().readAllBytes(), StandardCharsets.UTF_8));
        assertEquals(0, other.waitFor());
    }

    public static void main(String[] args) {
        System.out.print(fingerprints());
    }

    private static String fingerprints() {
        return Stream.of(upload(), Simulation.PROTOCOL.run(new Fleet(1)), Simulation.DAMAGE.run(new Fleet(2)))
                .map(fleet -> fleet.timeline().fingerprint())
                .toList()
                .toString();
    }

    /** The depot gives the train a share of its heap as credit. */
    private static Fleet upload() {
        Fleet fleet = new Fleet(1);
        fleet.addDepot("depot");
        Machine train = fleet.addTrain("train", "depot");
        fleet.converge();
        fleet.network().isolate(train);
        fleet.clients().use(100, 200);
        for (int batch = 0; batch < 15; batch++) {
            fleet.clients().write(train, 100);
            fleet.runFor(Duration.ofSeconds(1));
        }
        fleet.converge();
        return fleet;
    }
}
