package tideline.record;

import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.Checksums;
import tideline.clock.Rank;
import tideline.clock.Tag;

/**
 * Makes an {@link Edit} the copy of a write that damage has stranded. An ordinary edit outranks and replaces what it finds.
 * A copy ranks where its original did and replaces what that did, so it does the same whenever and wherever it is saved.
 *
 * @param tag of the original
 * @param after the writes that a replica must hold first, since the original had seen them
 * @param onlyRemoves whether the original no longer says that its record exists
 * @param printer the damaged replica, for a line whose checksum shows that its tags are as they were printed
 * @param origin the original's, if it had one
 */
public record Salvaged(
        Tag tag,
        Rank rank,
        List<Replaced> replaces,
        List<Tag> after,
        boolean onlyRemoves,
        @Nullable String printer,
        @Nullable Origin origin) {
    /** Before the {@code op} of such a line. An earlier release's import would otherwise take it for an ordinary write. */
    public static final String OP_PREFIX = "salvaged-";

    private static final int ENTRY_BYTES = 60;

    public Salvaged(Tag tag, Rank rank, List<Replaced> replaces, List<Tag> after, boolean onlyRemoves) {
        this(tag, rank, replaces, after, onlyRemoves, null, null);
    }

    /** Of the tags that a copy removes. A mistyped one could name ticks that an offline writer has yet to use. */
    public String checksum() {
        var out = new ByteWriter();
        tag.writeTo(out);
        replaces.forEach(entry -> entry.tag().writeTo(out));
        if (origin != null) {
            origin.seed().writeTo(out);
        }
        return HexFormat.of().toHexDigits(Checksums.of(out.buffer(), 0, out.size()));
    }

    /** For a write that copies nothing, and only removes these values. Its original is of a clock that nobody has. */
    public static Salvaged removing(List<Replaced> replaces) {
        return new Salvaged(new Tag(0, Long.MAX_VALUE), Rank.LOWEST, replaces, List.of(), true);
    }

    /** Roughly. */
    public long heapBytes() {
        return replaces.stream()
                .mapToLong(entry -> ENTRY_BYTES * (1L + entry.fields().size()))
                .sum();
    }
}
