package tideline.sync.topology;

import java.util.ArrayList;
import java.util.List;
import tideline.sync.host.Environment;
import tideline.sync.link.Link;
import tideline.sync.link.Session;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.wire.Message.WaitQuoted;
import tideline.sync.wire.SpeedMessage;
import tideline.sync.wire.SpeedMessage.PaddingWanted;

/**
 * Finds out whether a train's backlog is slow because of the route to its depot, or because of the train's own radio.
 * Another depot gets one second to deliver what takes the present one three. The backlog goes on meanwhile, so where
 * the radio is the limit, a trial costs it under a second. A passing stall can spoil a trial, so it is repeated, at
 * ever longer intervals.
 */
final class SpeedTrials {
    private static final long TRIAL_MILLIS = 1_000;
    private static final int LEAST_SPEED_UP = 3;

    /** A shorter backlog would not repay the trial. */
    private static final long LONG_SECONDS = 20;

    private static final long FIRST_PAUSE_MILLIS = 15_000;
    private static final long LONGEST_PAUSE_MILLIS = 480_000;

    private final Environment env;
    private final List<Link> running = new ArrayList<>();
    private long begunMillis = Long.MIN_VALUE;
    private long pauseMillis;
    private int bytes;

    SpeedTrials(Environment env) {
        this.env = env;
    }

    /** Whether to ask the other depots now. If so, they count as asked. */
    boolean areDue(Session depot) {
        long bytesPerSecond = depot.link().linkBytesPerSecond().orElse(0);
        long trialBytes = bytesPerSecond * LEAST_SPEED_UP * TRIAL_MILLIS / 1000;
        if (begunMillis > env.nowMillis() - pauseMillis
                || trialBytes == 0
                || trialBytes > SpeedMessage.MOST_BYTES
                || depot.inbound().deltaBytesLeft() < LONG_SECONDS * bytesPerSecond) {
            return false;
        }
        boolean isRepeat = begunMillis > env.nowMillis() - 2 * LONGEST_PAUSE_MILLIS;
        pauseMillis = isRepeat ? Math.min(2 * pauseMillis, LONGEST_PAUSE_MILLIS) : FIRST_PAUSE_MILLIS;
        begunMillis = env.nowMillis();
        bytes = (int) trialBytes;
        return true;
    }

    /** Returns whether a trial has begun on that link, which ends if it is too slow. */
    boolean begin(Link other, WaitQuoted quote) {
        if (begunMillis < env.nowMillis() - DepotSwitch.ENQUIRY_MILLIS
                || quote.waitMillis() > 0
                || quote.needsSnapshot()
                || other.version() < ProtocolVersions.SPEED_TRIALS) {
            return false;
        }
        running.add(other);
        other.send(new PaddingWanted(bytes));
        env.loop().schedule(TRIAL_MILLIS, () -> {
            if (running.remove(other)) {
                other.drop("it would be no faster");
            }
        });
        return true;
    }

    /** Ends the trial of a link whose padding has come. */
    boolean hasPassed(Link other) {
        return running.remove(other);
    }
}
