package tideline.store.rocks;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import tideline.store.api.StoreDamagedException;

/**
 * Looks over RocksDB's list of files before RocksDB does. Version 11.8 trusts a record's type before its checksum, and
 * spins for ever in {@code open} if a flipped bit has made that one of the types for recycled files.
 */
final class ManifestCheck {
    private static final int BLOCK_BYTES = 32 << 10;
    private static final int HEADER_BYTES = 7;
    private static final int LAST_ORDINARY_TYPE = 4;

    private ManifestCheck() {}

    public static void check(Path folder) {
        try {
            checkCurrent(folder);
        } catch (IOException e) {
            throw RocksFailures.of(e);
        }
    }

    private static void checkCurrent(Path folder) throws IOException {
        Path current = folder.resolve("CURRENT");
        String name =
                Files.exists(current) ? Files.readString(current, ISO_8859_1).strip() : "";
        if (!name.matches("MANIFEST-[0-9]+") || !Files.exists(folder.resolve(name))) {
            return;
        }
        try (InputStream in = Files.newInputStream(folder.resolve(name))) {
            for (byte[] block = in.readNBytes(BLOCK_BYTES); block.length > 0; block = in.readNBytes(BLOCK_BYTES)) {
                checkTypes(block, name);
            }
        }
    }

    /** A record is {@code checksum:4 length:2 type:1}, little-endian, and then its bytes. */
    private static void checkTypes(byte[] block, String name) {
        for (int at = 0; at + HEADER_BYTES <= block.length; ) {
            if ((block[at + 6] & 0xff) > LAST_ORDINARY_TYPE) {
                throw new StoreDamagedException("the store is damaged: " + name + " has a record of an illegal type");
            }
            at += HEADER_BYTES + ((block[at + 4] & 0xff) | (block[at + 5] & 0xff) << 8);
        }
    }
}
