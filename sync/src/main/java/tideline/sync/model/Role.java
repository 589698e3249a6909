package tideline.sync.model;

import java.util.Locale;

public enum Role {
    /** Stays linked to all its peers, and serves trains. */
    DEPOT,
    /** Uses one depot at a time. */
    TRAIN;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
