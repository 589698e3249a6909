package tideline.cli.serve;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine.ParameterException;
import tideline.cli.TidelineCommand;

class UserPathTest {
    @TempDir
    Path dir;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "\"/var/db\"",
                "'/var/db'",
                "“/var/db”",
                "~/db",
                "~",
                "$HOME/db",
                "/var/${NAME}",
                "{{ dir }}",
                "/var/db;",
                "/var/db ; the disk",
                "= /var/db"
            })
    void aDataFolderThatIsProbablyASlipIsRefusedInAFileAndInAFlag(String text) {
        var inFile = assertThrows(ParameterException.class, () -> dataOf(configWith(text)));
        assertTrue(inFile.getMessage().contains("data"), inFile.getMessage());
        assertThrows(ParameterException.class, () -> dataOf("--data=" + text));
    }

    @ParameterizedTest
    @ValueSource(strings = {"/var/db", ".", "db", "/mnt/my disk/db", "./~/db", "/mnt/c$/o'brien's", "/mnt/disk#2"})
    void anUnusualDataFolderIsTakenAsItStands(String text) throws IOException {
        assertEquals(Path.of(text), dataOf(configWith(text)));
    }

    @Test
    void anEmptySwitchInAFileIsNotTakenForOff() {
        var refusal = assertThrows(ParameterException.class, () -> dataOf(configWith("/var/db\nhttp-tls =")));
        assertTrue(refusal.getMessage().contains("http-tls has no value"), refusal.getMessage());
    }

    private String configWith(String data) throws IOException {
        return "--config=" + Files.writeString(dir.resolve("conf"), "data = " + data + "\n");
    }

    private static Path dataOf(String flag) {
        ServeCommand serve = TidelineCommand.commandLine("serve")
                .parseArgs("serve", "--name=train-1", "--role=train", flag)
                .asCommandLineList()
                .getLast()
                .getCommand();
        return serve.config().data();
    }
}
