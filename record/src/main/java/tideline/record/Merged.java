package tideline.record;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.clock.Tag;

/**
 * A record as readers see it, the same on every replica that holds the same writes. The lists of a large one are
 * {@link StreamedList}s, which can be read only while the view that they came from is open.
 *
 * @param tag that of the newest write visible in it
 * @param stamp of that write
 * @param author of that write, unless it was anonymous
 * @param body in order of name, with no tombstones
 * @param conflicts the concurrent values that lost to those in the body, in order of field and then of falling stamp
 */
public record Merged(
        Key key, Tag tag, long stamp, @Nullable String author, List<Field> body, List<Conflict> conflicts) {
    /**
     * A value that lost, with the tag, stamp and author of its write and of the write whose value is shown there. Only
     * the first two parts may go into an export, an ETag or any other hash, since older releases know no more.
     */
    public record Conflict(
            Field field,
            Tag tag,
            long stamp,
            @Nullable String author,
            Tag winnerTag,
            long winnerStamp,
            @Nullable String winnerAuthor) {}
}
