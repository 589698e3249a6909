package tideline.sync.commit;

import tideline.clock.Clock;
import tideline.sync.host.Environment;

/**
 * A clock for one kind of write that must not share the running clock. It is left whenever that one is, since the same
 * events put its later ticks in doubt. On the commit lane.
 */
final class SideClock {
    private final Environment env;
    private long id;
    private long runningId;
    private boolean isLeft = true;

    SideClock(Environment env) {
        this.env = env;
    }

    /** @param chance for its id, if it needs a new one */
    long id(long chance) {
        if (isLeft || runningId != env.runningClock().id()) {
            isLeft = false;
            runningId = env.runningClock().id();
            id = Clock.idFor(env.name(), chance);
        }
        return id;
    }

    void leave() {
        isLeft = true;
    }
}
