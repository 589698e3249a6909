package tideline.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotSame;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Timeout.ThreadMode.SEPARATE_THREAD;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tideline.server.api.auth.Tokens;
import tideline.sync.model.Role;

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
    void aFileThatWasMissingInBetweenIsTakenForEmptyOnlyIfItStaysSo(@TempDir Path dir) throws Exception {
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
    void aFileThatStaysEmptyIsTakenForEmptyThoughItIsTouchedAllTheTime(@TempDir Path dir) throws Exception {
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

    /** A pipe gives each text only once, so a second reading would wait for ever. */
    @Test
    @Timeout(value = 60, threadMode = SEPARATE_THREAD)
    void theTokensAreParsedFromTheReadingThatWasJudged(@TempDir Path dir) throws Exception {
        Path pipe = dir.resolve("tokens");
        assertEquals(0, new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor());
        var security = new Config.Security(null, false, pipe, false);
        feed(pipe, "admin aaaaaaaaaaaaaaaa");
        var guard = new AccessGuard(TestServer.config(dir, "depot", Role.DEPOT, security));
        Tokens first = guard.tokens();

        feed(pipe, "admin bbbbbbbbbbbbbbbb");
        guard.refresh();

        assertNotSame(first, guard.tokens());
    }

    private static void feed(Path pipe, String text) {
        Thread.ofPlatform().daemon().start(new FutureTask<>(() -> Files.writeString(pipe, text)));
    }

    private static WatchedFiles<String> watch(Path file) throws Exception {
        return new WatchedFiles<>(
                "tokens", List.of(file), read -> read.getFirst().require());
    }
}
