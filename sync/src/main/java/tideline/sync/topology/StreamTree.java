package tideline.sync.topology;

import java.util.List;
import java.util.Set;
import tideline.sync.link.Session;

/** Chooses which links carry writes, so that each write reaches each replica about once. */
public interface StreamTree {
    /** Tells each session whether this end wants its streams. */
    void choose(List<Session> sessions);

    /** A snapshot has been turned down for the sake of these depots' backlogs, and none of them streams. One must be asked. */
    default void askOneOf(List<Session> depots) {}

    /** Called twice a second. */
    default void onTimer(List<Session> sessions) {}

    /** Equal on two depots if their chains of parents meet. */
    default int root() {
        return 0;
    }

    /** The boots of the depots that answer far later than most. Only a depot of a large fleet finds any. */
    default Set<Long> slowBootIds() {
        return Set.of();
    }
}
