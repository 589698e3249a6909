package tideline.record;

import java.util.List;
import tideline.clock.Tag;

/**
 * The values that a {@code keep} write does away with: those of one clock, up to and including a tag, in some fields.
 * Its origin looked them up, so that no other replica has to.
 *
 * @param presence whether they go in every field, along with any claim that the record exists; no fields are then named
 * @param afterTick unless it is 0, only the values of {@linkplain Write#isSparing sparing} writes with a higher tick go.
 *     It is below the tag's tick, and is always 0 with {@code presence}.
 */
public record Replaced(Tag tag, List<String> fields, boolean presence, long afterTick) {
    public Replaced(Tag tag, List<String> fields, boolean presence) {
        this(tag, fields, presence, 0);
    }

    /** One write's values in some fields, and no others but those that it replaced without naming them. */
    public static Replaced valuesOf(Tag write, boolean isSparing, List<String> fields) {
        return new Replaced(write, fields, false, isSparing ? write.tick() - 1 : 0);
    }

    /**
     * For when the writes from one tag on have been given other ticks.
     *
     * @param tags the new tag of each of those writes
     */
    public Replaced renumbered(Tag first, List<Tag> tags) {
        if (tag.clock() != first.clock() || tag.tick() < first.tick()) {
            return this;
        }
        long after = afterTick < first.tick()
                ? afterTick
                : tags.get((int) (afterTick - first.tick())).tick();
        return new Replaced(tags.get((int) (tag.tick() - first.tick())), fields, presence, after);
    }

    public Replaced withTag(Tag other) {
        return new Replaced(other, fields, presence, afterTick);
    }
}
