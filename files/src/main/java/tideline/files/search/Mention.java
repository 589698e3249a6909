package tideline.files.search;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tideline.files.content.FileId;
import tideline.files.content.FileReference;
import tideline.record.Key;

/**
 * A value that names files. An application may have moved a reference into an array, or dropped one of its members. Such a
 * file cannot be read until the reference is put right, but it must not be deleted.
 *
 * @param shortHashes see {@link FileId#shortHash}
 * @param file null unless the value is itself a reference
 */
public record Mention(Key key, long[] shortHashes, @Nullable FileId file) {
    private static final Pattern HASH = Pattern.compile(FileReference.HASH_PREFIX + "([0-9a-f]{16})");

    /** Adds to the list if the value, which is that part of the text, names any file. History keeps no file's bytes. */
    static void collect(Key key, byte[] text, int offset, int length, List<Mention> found) {
        if (!key.collection().equals(Key.HISTORY) && mayBeIn(text, offset, length)) {
            byte[] json = Arrays.copyOfRange(text, offset, offset + length);
            long[] hashes = HASH.matcher(new String(json, ISO_8859_1))
                    .results()
                    .mapToLong(hash -> HexFormat.fromHexDigitsToLong(hash.group(1)))
                    .toArray();
            found.add(new Mention(
                    key, hashes, FileReference.parse(json) instanceof FileReference whole ? whole.id() : null));
        }
    }

    static boolean mayBeIn(byte[] text, int offset, int length) {
        return length > 2 * FileId.HASH_BYTES
                && (text[offset] == '{' || text[offset] == '[')
                && new String(text, offset, length, ISO_8859_1).contains(FileReference.HASH_PREFIX);
    }
}
