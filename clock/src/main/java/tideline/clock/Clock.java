package tideline.clock;

import java.util.HashSet;
import java.util.List;
import java.util.regex.Pattern;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.Checksums;
import tideline.base.bytes.MalformedException;

/**
 * One run of one writer. Its id has 40 random bits, because a restored disk cannot tell that it is not merely restarting.
 * The other 24 are a hash of those and the writer's name, so that a thief cannot pass another writer's clock off as its own.
 * The ids that release 0.3.0 and earlier made are wholly random.
 *
 * @param parents the last writes of the writer's earlier clocks that it held when this one opened. Whoever holds a
 *     write of this clock also holds those, and all before them.
 */
public record Clock(long id, String writer, List<Tag> parents) {
    private static final Pattern WRITER = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");

    private static final long CHECK_BITS = (1 << 24) - 1;

    public Clock {
        parents = List.copyOf(parents);
    }

    /** The id for a new clock. The same entropy gives the same id, and so does that id itself. */
    public static long idFor(String writer, long entropy) {
        long nonce = entropy & ~CHECK_BITS;
        var named = new ByteWriter().fixedLong(nonce).string(writer);
        return nonce | (Checksums.of(named.buffer(), 0, named.size()) & CHECK_BITS);
    }

    /** True of each id that this writer makes, and of one in 16 million others. A thief cannot choose its name or that id. */
    public static boolean isBound(long id, String writer) {
        return idFor(writer, id) == id;
    }

    public static boolean isWriterName(String name) {
        return WRITER.matcher(name).matches();
    }

    /** Whether whoever holds the parents that the other names may still lack some that this one does. */
    public boolean hasParentsBeyond(Clock other) {
        return !parents.equals(other.parents) && !new HashSet<>(other.parents).containsAll(parents);
    }

    public Clock withoutParents() {
        return new Clock(id, writer, List.of());
    }

    public void writeTo(ByteWriter out) {
        out.fixedLong(id).string(writer).list(parents, Tag::writeTo);
    }

    public static Clock readFrom(ByteReader in) {
        return new Clock(in.fixedLong(), readWriter(in), in.list(Tag::readFrom));
    }

    public static String readWriter(ByteReader in) {
        String writer = in.string();
        MalformedException.unless(isWriterName(writer), "illegal writer name");
        return writer;
    }
}
