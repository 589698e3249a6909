package tideline.store.memtable;

import tideline.record.Key;

/** The stamps of writes that the replica held before some damage, and that are not back. New writes must outrank those too. */
public interface FormerStamps {
    FormerStamps NONE = () -> 0;

    long highest();

    /** As far as that can be read. May block, on any thread. */
    default long highestIn(Key key) {
        return 0;
    }
}
