package tideline.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class CommandRehearsalTest {
    /** The launcher passes over a rehearsal that fails, and the commands would merely start slowly again. */
    @Test
    void everyCommandTakesTheStubsAnswer() throws Exception {
        String java = ProcessHandle.current().info().command().orElseThrow();
        Process rehearsal = new ProcessBuilder(
                        java, "-cp", System.getProperty("java.class.path"), CommandRehearsal.class.getName())
                .redirectErrorStream(true)
                .start();
        String output = new String(rehearsal.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

        assertEquals(0, rehearsal.waitFor(), output);
        assertTrue(output.contains("a:1:1"), output);
    }
}
