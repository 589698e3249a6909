package tideline.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WatchedFilesTest {
    @Test
    void aFileThatIsRewrittenInPlaceIsTakenForEmptyOnlyIfItStaysSo(@TempDir Path dir) throws Exception {
        Path file = Files.writeString(dir.resolve("tokens"), "old");
        var watched = watch(file);

        Files.writeString(file, "");
        watched.refresh();
        assertEquals("old", watched.get());
        Files.writeString(file, "new");
        watched.refresh();
        assertEquals("new", watched.get());

        Files.writeString(file, "");
        for (int poll = 0; poll < 5; poll++) {
            watched.refresh();
        }
        assertEquals("", watched.get());
    }

    @Test
    void evenIfItWasMissingInBetween(@TempDir Path dir) throws Exception {
        Path file = Files.writeString(dir.resolve("tokens"), "old");
        var watched = watch(file);
        Files.delete(file);
        watched.refresh();
        assertEquals("old", watched.get());

        Files.createFile(file);
        for (int poll = 0; poll < 5; poll++) {
            watched.refresh();
        }

        assertEquals("", watched.get());
        assertNull(watched.warning());
    }

    @Test
    void orIsTouchedAllTheTime(@TempDir Path dir) throws Exception {
        Path file = Files.writeString(dir.resolve("tokens"), "old");
        var watched = watch(file);
        Files.writeString(file, "");

        for (int poll = 1; poll <= 20; poll++) {
            assertEquals("old", watched.get());
            Files.setLastModifiedTime(file, FileTime.fromMillis(1000L * poll));
            watched.refresh();
        }

        assertEquals("", watched.get());
    }

    private static WatchedFiles<String> watch(Path file) throws Exception {
        return new WatchedFiles<>(
                "tokens", List.of(file), read -> read.getFirst().require());
    }
}
