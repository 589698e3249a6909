package tideline.clock;

import java.util.HashSet;
import java.util.List;
import java.util.regex.Pattern;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;

/**
 * One run of one writer. Its id is random, because a restored disk cannot tell that it is not merely restarting.
 *
 * @param parents the last writes of the writer's earlier clocks that it held when this one opened. Whoever holds a
 *     write of this clock also holds those, and all before them.
 */
public record Clock(long id, String writer, List<Tag> parents) {
    private static final Pattern WRITER = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");

    public Clock {
        parents = List.copyOf(parents);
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
