package tideline.record;

import java.util.List;
import tideline.clock.Tag;

/**
 * The values of an earlier write that a {@code keep} write does away with. Its origin looked them up, so that no other
 * replica has to.
 *
 * @param presence whether the earlier write's claim that the record exists goes too
 */
public record Replaced(Tag tag, List<String> fields, boolean presence) {}
