package tideline.sync.model;

import java.util.Locale;

/** How far a replica's answers can be trusted to be recent. The first that fits applies. */
public enum ReplicaState {
    /** Its disk was empty or old, and it has not yet caught up from a depot that is not restoring. */
    RESTORING,
    /** It has peers, and no link to a depot. */
    OFFLINE,
    /** It lacks writes that it should have by now, or streams from a depot that does. */
    CATCHING_UP,
    CURRENT;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
