package tideline.base.budget;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Holds the tables of docs/limits.md to the code's. */
class DocumentedTest {
    @ParameterizedTest
    @EnumSource
    void everyLimitHasItsRow(Limit limit) throws IOException {
        assertRowStarts("| `%s` | %,d | %d |", limit, limit.max(), limit.status());
    }

    @ParameterizedTest
    @EnumSource
    void everyShareOfTheHeapHasItsRow(HeapShare share) throws IOException {
        assertRowStarts("| `%s` | %d MB |", share, share.bytesOf(2L << 30) >> 20);
    }

    @ParameterizedTest
    @EnumSource
    void everyShareOfTheDiskHasItsRow(DiskShare share) throws IOException {
        assertRowStarts("| `%s` | %d MB | %d%%", share, share.keepFreeBytes() >> 20, share.bytesOf(100));
    }

    private static void assertRowStarts(String format, Object... values) throws IOException {
        String row = String.format(Locale.ROOT, format, values);
        assertTrue(Files.readString(Path.of("../docs/limits.md")).contains(row), "docs/limits.md lacks " + row);
    }
}
