package tideline.store.api;

import java.util.Map;
import tideline.record.Key;

/** Preparing some edits would keep all other writes waiting, so they need a {@link Draft}. Nothing was changed. */
public final class TooHeavyException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final transient Map<Key, Long> weights;

    public TooHeavyException(Map<Key, Long> weights) {
        super("the edits are too heavy to prepare in a commit", null, false, false);
        this.weights = weights;
    }

    /** The work that a record was found to need, or 0 if it was not reached. */
    public long weightOf(Key key) {
        return weights.getOrDefault(key, 0L);
    }
}
