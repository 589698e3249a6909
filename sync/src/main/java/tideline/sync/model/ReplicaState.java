package tideline.sync.model;

import java.util.Locale;

/** How far a replica's answers can be trusted to be recent. The first that fits applies. */
public enum ReplicaState {
    /** Its disk was empty, old or damaged, and it may still lack writes that it once held. */
    RESTORING,
    /** It has peers or peer depots, and no link to a depot; or it is a train at such a depot. */
    OFFLINE,
    /** It lacks writes that it should have by now, or streams from a depot that does. */
    CATCHING_UP,
    CURRENT;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
