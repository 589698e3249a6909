package tideline.sync.model;

import java.util.List;
import tideline.clock.Tag;

/** What became of a client's edits, which share one fate. */
public sealed interface WriteOutcome {
    /** Durable and readable here. */
    record Saved(List<Tag> tags) implements WriteOutcome {}

    /** Nothing was saved, and the edits may be sent again. */
    record DiskFull() implements WriteOutcome {}

    /** Nothing was saved, because the precondition of the edit at this index does not hold. */
    record PreconditionFailed(int index) implements WriteOutcome {}

    /** Nothing was saved, because making writes of these edits threw. The replica is as sound as before. */
    record Failed(RuntimeException cause) implements WriteOutcome {}
}
