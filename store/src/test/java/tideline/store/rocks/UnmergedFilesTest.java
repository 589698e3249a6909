package tideline.store.rocks;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class UnmergedFilesTest {
    @Test
    void aFlushWaitsForTheFilesOfOtherFlushesButNotForASnapshots() {
        UnmergedFiles files = new UnmergedFiles();
        assertEquals(
                List.of(false, true, false),
                Stream.of(0, 3_001, 100).map(files::areTooMany).toList());
        files.noteInstall();
        assertEquals(
                List.of(false, false, true, false, true),
                Stream.of(5_000, 8_000, 8_001, 0, 3_001).map(files::areTooMany).toList());
    }
}
