package tideline.sync.host;

import tideline.clock.Rank;
import tideline.record.Key;

/** The stamps in whatever can be read of the stores that were set aside. For one thread. */
public interface SetAsideStamps extends AutoCloseable {
    SetAsideStamps NONE = _ -> Rank.LOWEST;

    Rank highestIn(Key key);

    @Override
    default void close() {}
}
