package tideline.server;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WatchedFilesTest {
    @Test
    void aFileThatIsRewrittenInPlaceIsTakenForEmptyOnlyIfItStaysSo(@TempDir Path dir) throws Exception {
        Path file = Files.writeString(dir.resolve("tokens"), "old");
        var watched = new WatchedFiles<>("tokens", List.of(file), () -> Files.readString(file));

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
}
