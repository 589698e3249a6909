package tideline.sync.scrub;

import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;

/** Holds one background reader to a share of the scrub rate: it takes one step at a time, and rests after each. */
final class ScrubThrottle {
    /** How many steps would fit between one pass over the data and the next. */
    private static final int PAUSE_STEPS = 16;

    private final Environment env;
    private final long stepBytes;
    private final double bytesAMilli;
    private long dueMillis;
    private boolean working;

    ScrubThrottle(Environment env, double share) {
        this.env = env;
        stepBytes = env.tuning().readBytes();
        bytesAMilli = env.tuning().scrubBytesPerSecond() * share / 1000;
    }

    /** What to charge for the last step of a pass, so that a small replica is not read over and over without a break. */
    long pauseBytes() {
        return PAUSE_STEPS * stepBytes;
    }

    boolean isDue() {
        return bytesAMilli > 0 && !working && env.nowMillis() >= dueMillis;
    }

    /** @param then takes the step's result on the loop, unless it failed, and returns how many bytes it read */
    <T> void step(Lane lane, Supplier<T> work, ToLongFunction<T> then) {
        working = true;
        env.offloadOptional(lane, "scrubbing", work, result -> {
            working = false;
            restFor(result.map(then::applyAsLong).orElse(pauseBytes()));
        });
    }

    void restFor(long bytes) {
        if (bytesAMilli > 0) {
            long restMillis = (long) Math.ceil(Math.max(bytes, stepBytes) / bytesAMilli);
            dueMillis = env.nowMillis() + restMillis;
            env.loop().schedule(restMillis, env::changed);
        }
    }
}
