package tideline.sync.link;

import java.util.ArrayDeque;
import java.util.Queue;
import tideline.sync.host.Environment;

/**
 * Lets callers finish their handshakes one at a time. Each compares two maps of the whole fleet on the loop, and if
 * thousands did so in a row, heartbeats would wait until their links counted as silent, and those would dial again too.
 *
 * <p>A handshake takes two turns: one for the caller's map, and one for its answer and its first request, which cost
 * more. Those answers may come in a burst, however evenly the maps were sent. Each turn goes behind all that the loop has
 * to do by then, and nothing is held while a peer is waited for.
 */
public final class HandshakeQueue {
    /** A caller can be sent nothing meanwhile, and gives up after ten seconds of that. It is better told to dial again. */
    private static final long LONGEST_WAIT_MILLIS = 7_000;

    private record Waiting(Link link, long sinceMillis) {}

    private final Environment env;
    private final Queue<Waiting> toBegin = new ArrayDeque<>();
    private final Queue<Waiting> toFinish = new ArrayDeque<>();
    private boolean isResting;

    public HandshakeQueue(Environment env) {
        this.env = env;
    }

    /** Whether the link may go on at once. If not, it is told when it may. */
    public boolean admit(Link link) {
        if (isResting) {
            (link.hasProceeded() ? toFinish : toBegin).add(new Waiting(link, env.nowMillis()));
            return false;
        }
        rest();
        return true;
    }

    private void rest() {
        isResting = true;
        env.loop().schedule(0, this::admitNext);
    }

    private void admitNext() {
        isResting = false;
        while (!isResting
                && (toFinish.isEmpty() ? toBegin : toFinish).poll() instanceof Waiting(var link, long sinceMillis)) {
            if (env.nowMillis() - sinceMillis > LONGEST_WAIT_MILLIS) {
                link.drop("too many are dialling at once");
            } else if (link.takeTurn()) {
                rest();
            } else {
                env.changed();
            }
        }
    }
}
