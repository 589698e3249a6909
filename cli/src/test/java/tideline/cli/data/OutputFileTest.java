package tideline.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutputFileTest {
    @TempDir
    Path dir;

    @Test
    void aSecondCommandThatIsGivenUpLeavesTheFirstAlone() throws IOException {
        Path file = Files.writeString(dir.resolve("nightly"), "yesterday's");
        try (var first = new OutputFile(file, true)) {
            first.stream().write("today's".getBytes(UTF_8));
            try (var _ = new OutputFile(file, true)) {
                first.finish();
            }
        }

        assertEquals("today's", Files.readString(file));
    }

    @Test
    void aFileThatAppearsMeanwhileIsNotReplacedAndNothingIsLeftOver() throws IOException {
        Path file = dir.resolve("nightly");
        Files.writeString(dir.resolve("nightly.12345.partial"), "of a command that was killed");
        try (var output = new OutputFile(file, false)) {
            Files.writeString(file, "another's");
            assertThrows(IllegalArgumentException.class, output::finish);
        }

        assertEquals("another's", Files.readString(file));
        try (var files = Files.list(dir)) {
            assertEquals(List.of(file), files.toList());
        }
    }
}
