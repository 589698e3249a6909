package tideline.record.origin;

import java.util.List;
import tideline.clock.Tag;
import tideline.record.Replaced;
import tideline.record.entry.EntrySource;

/**
 * Where one commit's lists of replaced values go. A request's size says nothing about theirs: a delete of thirty bytes may
 * have to name thousands of writers. Several threads may add at once, each for its own records.
 */
interface Replacements {
    /** About how much of one write's list may gather before it is added. */
    long shareBytes();

    /** For the conflicting values that an index of one large record holds. */
    ReplacedBudget budgetForIndex();

    void add(Tag by, List<Replaced> share);

    void noteSparing(Tag write);

    /** See {@link tideline.record.Write#isSparing}. */
    boolean isSparing(Tag write);

    /** All that has been added for a write. */
    List<EntrySource> tombstonesOf(Tag by);
}
