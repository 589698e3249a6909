package tideline.sync.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.record.Key;

/**
 * Some consecutive keys.
 *
 * @param after exclusive; null to start at the first
 * @param through inclusive; null to go on to the last
 */
public record KeyInterval(@Nullable Key after, @Nullable Key through) {
    public boolean endsBefore(Key key) {
        return through != null && Key.ORDER.compare(through, key) < 0;
    }

    /** Safe for a log. */
    public String describe() {
        String from = after == null ? "from the first" : "after " + after.collection() + "/" + after.id();
        String to = through == null ? "to the last" : "up to " + through.collection() + "/" + through.id();
        return (from + " " + to).replaceAll("\\p{Cntrl}", " ");
    }

    public void writeTo(ByteWriter out) {
        writeBound(after, out);
        writeBound(through, out);
    }

    public static KeyInterval readFrom(ByteReader in) {
        return new KeyInterval(readBound(in), readBound(in));
    }

    public static void writeBound(@Nullable Key bound, ByteWriter out) {
        out.bool(bound != null);
        if (bound != null) {
            out.string(bound.collection()).string(bound.id());
        }
    }

    public static @Nullable Key readBound(ByteReader in) {
        if (!in.bool()) {
            return null;
        }
        Key key = new Key(in.string(), in.string());
        MalformedException.unless(
                Key.isStoredCollection(key.collection()) && key.id().getBytes(UTF_8).length <= Key.MAX_ID_BYTES,
                "illegal key");
        return key;
    }
}
