package tideline.cli.serve;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import tideline.server.Config;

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
    void aScopeIsTakenFromEveryFlagAndABadOneIsRefusedWithItsCause() {
        assertEquals(
                List.of("alerts", "assets/A1", "defects/D020..D039"),
                config("--role=train", "--scope=defects/D020..D039,alerts", "--scope=assets/A1")
                        .scope()
                        .texts());
        Map.of(
                        "--role=depot --scope=alerts",
                        "is for trains",
                        "--role=train --scope=alerts --neighbour=a:1",
                        "--neighbour",
                        "--role=train --scope=alerts --scope=defects/D9..D1",
                        "defects/D9..D1: A range's first prefix",
                        "--role=train --scope=defects/",
                        "For a whole collection",
                        "--role=train --scope=_users",
                        "collection's name",
                        "--role=train --scope=",
                        "collection's name",
                        "--role=train --scope=,",
                        "needs a range",
                        "--role=train --scope=a" + ",a".repeat(256),
                        "at most 256")
                .forEach((flags, cause) -> {
                    String refusal = assertThrows(ParameterException.class, () -> config(flags.split(" ")))
                            .getMessage();
                    assertTrue(refusal.contains(cause), refusal);
                });
    }

    private static Config config(String... flags) {
        var command = new ServeCommand();
        new CommandLine(command)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .parseArgs(Stream.concat(Stream.of("--name=a", "--data=d"), Stream.of(flags))
                        .toArray(String[]::new));
        return command.config();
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
