package tideline.base.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SystemErrorTest {
    /** A process takes its language when it starts. */
    static final class FullDiskWriter {
        public static void main(String[] args) {
            try (Disk.File full = new FileDisk(Path.of("/dev")).openExisting("full")) {
                full.write(0, new byte[1]);
            } catch (RuntimeException failure) {
                System.out.println(failure.getClass().getSimpleName() + " " + failure.getCause());
            }
        }
    }

    @Test
    void aFullDiskIsRecognisedOnAHostThatSpeaksGerman() throws Exception {
        var command = new ProcessBuilder(
                System.getProperty("java.home") + "/bin/java",
                "-cp",
                System.getProperty("java.class.path"),
                FullDiskWriter.class.getName());
        command.environment().putAll(Map.of("LANGUAGE", "de", "LC_ALL", "C.UTF-8"));
        String said = new String(command.start().getInputStream().readAllBytes(), UTF_8);

        assertTrue(said.startsWith("DiskFullException"), said);
        assumeFalse(said.contains("No space left"), "this host's C library has no translations");
    }
}
