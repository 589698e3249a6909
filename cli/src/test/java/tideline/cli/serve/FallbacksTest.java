package tideline.cli.serve;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;

class FallbacksTest {
    private final CommandSpec serve = new CommandLine(new ServeCommand()).getCommandSpec();

    @TempDir
    Path dir;

    @Test
    void aFlagBeatsAVariableWhichBeatsTheFile() throws Exception {
        Path file = Files.writeString(dir.resolve("conf"), """
                # a train
                name = from-file
                role = train   # for now
                data = /mnt/disk#2
                log-retention = 1h
                peer = a:1
                peer = b:2
                """);
        var environment =
                Map.of("TIDELINE_NAME", "from-variable", "TIDELINE_LOG_RETENTION", "2h", "TIDELINE_INSECURE", "1");

        List<String> added =
                Fallbacks.missingArguments(List.of("--name", "from-flag", "--config=" + file), serve, environment);

        assertEquals(
                List.of(
                        "--role=train",
                        "--data=/mnt/disk#2",
                        "--peer=a:1,b:2",
                        "--log-retention=2h",
                        "--insecure=true"),
                added);
    }

    @Test
    void aFleetIsFoundedFromTheCommandLineAlone() throws Exception {
        assertEquals(List.of(), Fallbacks.missingArguments(List.of(), serve, Map.of("TIDELINE_NEW_FLEET", "1")));

        Path file = Files.writeString(dir.resolve("conf"), "new-fleet = true\n");
        var refusal = assertThrows(
                ParameterException.class,
                () -> Fallbacks.missingArguments(List.of("--config=" + file), serve, Map.of()));
        assertTrue(refusal.getMessage().contains("command line"), refusal.getMessage());
    }

    @Test
    void aNameIsSaidToBeNewOnTheCommandLineAlone() throws Exception {
        assertEquals(List.of(), Fallbacks.missingArguments(List.of(), serve, Map.of("TIDELINE_NEW_NAME", "1")));

        Path file = Files.writeString(dir.resolve("conf"), "new-name = true\n");
        assertThrows(
                ParameterException.class,
                () -> Fallbacks.missingArguments(List.of("--config=" + file), serve, Map.of()));
    }

    @Test
    void aMisspeltSettingIsNotPassedOver() throws Exception {
        Path file = Files.writeString(dir.resolve("conf"), "log-retension = 1h\n");
        var environment = Map.of("TIDELINE_CONFIG", file.toString());
        var refusal =
                assertThrows(ParameterException.class, () -> Fallbacks.missingArguments(List.of(), serve, environment));
        assertTrue(refusal.getMessage().contains("log-retension"), refusal.getMessage());
    }
}
