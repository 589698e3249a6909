package tideline.sync.commit;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tideline.record.Edit;
import tideline.sync.model.WriteOutcome;

/**
 * A client's edits, which share one fate.
 *
 * @param key what its tags are to be kept under in the {@link ReceiptFile}, if anything
 */
record ClientRequest(List<Edit> edits, @Nullable String key, Consumer<WriteOutcome> done) {
    /** Its edits are then all copies of stranded writes, and get a clock and a commit to themselves. */
    boolean isSalvaged() {
        return !edits.isEmpty() && edits.getFirst().salvaged() != null;
    }
}
