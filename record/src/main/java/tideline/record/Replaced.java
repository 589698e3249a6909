package tideline.record;

import java.util.List;
import tideline.clock.Tag;

/**
 * The values that a {@code keep} write does away with: those of one clock, up to and including a tag, in some fields.
 * Its origin looked them up, so that no other replica has to.
 *
 * @param presence whether they go in every field, along with any claim that the record exists; no fields are then named
 */
public record Replaced(Tag tag, List<String> fields, boolean presence) {}
