package tideline.record;

import java.util.List;
import tideline.clock.Tag;

/**
 * Makes an {@link Edit} the copy of a write that damage has stranded. An ordinary edit outranks and replaces what it finds.
 * A copy ranks where its original did and replaces what that did, so it does the same whenever and wherever it is saved.
 *
 * @param tag of the original
 * @param after the writes that a replica must hold first, since a write can replace only values that have arrived
 * @param onlyRemoves whether the original no longer says that its record exists
 * @param isSparing whether the original {@linkplain Write#isSparing was}
 */
public record Salvaged(
        Tag tag, long stamp, List<Replaced> replaces, List<Tag> after, boolean onlyRemoves, boolean isSparing) {
    /** Before the {@code op} of such a line. An earlier release's import would otherwise take it for an ordinary write. */
    public static final String OP_PREFIX = "salvaged-";

    /** In its place, on a line that no replica takes until a person has confirmed it. */
    public static final String DOUBTFUL_OP_PREFIX = "doubtful-";

    /** Of a clock that nobody has. */
    public static final Tag NO_ORIGINAL = new Tag(0, Long.MAX_VALUE);

    private static final int ENTRY_BYTES = 60;

    public Salvaged(Tag tag, long stamp, List<Replaced> replaces, List<Tag> after, boolean onlyRemoves) {
        this(tag, stamp, replaces, after, onlyRemoves, false);
    }

    /** For a write that copies nothing, and only removes these values. */
    public static Salvaged removing(List<Replaced> replaces) {
        return new Salvaged(NO_ORIGINAL, 0, replaces, List.of(), true);
    }

    /** Roughly. */
    public long heapBytes() {
        return replaces.stream()
                .mapToLong(entry -> ENTRY_BYTES * (1L + entry.fields().size()))
                .sum();
    }
}
