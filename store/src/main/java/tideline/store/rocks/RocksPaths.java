package tideline.store.rocks;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * RocksDB is given each path as Java's modified UTF-8. For some names those are not the bytes that the file system has, so
 * RocksDB would look in another folder.
 */
public final class RocksPaths {
    private RocksPaths() {}

    /** The folder need not exist yet. Links are followed, since the store is opened by its real path. */
    public static void requireReachable(Path folder) throws IOException {
        Path absolute = folder.toAbsolutePath();
        Path existing = absolute;
        while (!Files.exists(existing) && existing.getParent() instanceof Path parent) {
            existing = parent;
        }
        Path real = existing.toRealPath().resolve(existing.relativize(absolute));
        boolean isUtf8 = UTF_8.equals(Charset.forName(System.getProperty("sun.jnu.encoding")));
        for (int character : real.toString().codePoints().toArray()) {
            if (Character.isSupplementaryCodePoint(character)) {
                throw unreachable(
                        real, "the character U+%X. Like most emoji, it is beyond U+FFFF".formatted(character));
            }
            if (character == '\uFFFD' || (character > 127 && !isUtf8)) {
                throw unreachable(real, "a name that is not UTF-8, or this machine has no UTF-8 locale");
            }
        }
    }

    private static IOException unreachable(Path real, String cause) {
        return new IOException("RocksDB cannot open " + real + ", whose path has " + cause + ". Rename that folder.");
    }
}
