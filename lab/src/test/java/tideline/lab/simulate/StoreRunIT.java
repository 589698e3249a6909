package tideline.lab.simulate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tideline.lab.fleet.ReplicaSpec;

/** In a process of its own, since it shrinks the store's thresholds. */
class StoreRunIT {
    @Test
    @Timeout(300)
    void everyPromiseHoldsOnTheShippedStore() throws Exception {
        simulate("--seeds", "12");
    }

    @Test
    @Timeout(300)
    void aSeedReplaysExactly() throws Exception {
        assertEquals(simulate("--seeds", "1"), simulate("--seeds", "1"));
    }

    private static String simulate(String... arguments) throws Exception {
        List<String> command =
                new ArrayList<>(List.of(ReplicaSpec.ownLauncher().toString(), "simulate", "--store", "--seed", "1"));
        command.addAll(List.of(arguments));
        ProcessBuilder builder = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
        // So short a run does not repay the optimising compiler.
        builder.environment().put("TIDELINE_JAVA_OPTS", "-XX:TieredStopAtLevel=1");
        Process process = builder.start();
        String story = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertEquals(0, process.waitFor(), story);
        return story;
    }
}
