package tideline.record;

import java.util.List;
import tideline.clock.Tag;

/**
 * What a scoped train knows of a record outside its scope, in place of the record itself.
 *
 * @param highestStamp that the record may have. A write need outrank it only as far as the train has seen such stamps
 * @param ownWrites the last write of each earlier clock under which this process may have written to it
 */
public record Unheld(long highestStamp, List<Tag> ownWrites) {
    /** Also for every record that is held. */
    public static final Unheld NOTHING = new Unheld(0, List.of());
}
