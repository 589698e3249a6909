package tideline.lab.demo;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tideline.lab.fleet.ReplicaSpec;

@Tag("timeline")
class DemoIT {
    @Test
    void oneTrainReturnsByDeltaAndOneBySnapshotAndNothingIsLeftBehind() throws Exception {
        Process demo = new ProcessBuilder(ReplicaSpec.ownLauncher().toString(), "demo")
                .redirectErrorStream(true)
                .start();
        String story = new String(demo.getInputStream().readAllBytes(), UTF_8);

        assertEquals(0, demo.waitFor(), story);
        assertTrue(story.contains("train-2  current, by way of a snapshot"), story);
        assertFalse(story.contains("train-1  current, by way of a snapshot"), story);
        assertTrue(story.contains("repaired") && story.contains("worse"), story);
        assertTrue(story.contains("train-4  sees the defect that train-3 logged"), story);
        assertTrue(story.contains("it answers 421") && story.contains("train-5  caught up with"), story);
        assertFalse(Files.exists(Path.of(story.replaceFirst("(?s).*? in (\\S+) \\(seed.*", "$1"))), story);
    }
}
