package tideline.sync.topology;

import java.util.List;
import tideline.sync.host.Environment;
import tideline.sync.link.Session;

/**
 * Tells a depot's trains when it can log nothing, as on a full disk. Its heartbeats go on, so they would otherwise stay
 * for ever, giving it nothing and getting nothing. They are only invited to look elsewhere, as if from a queue that does
 * not move, so those that can reach no better depot stay.
 */
final class StuckDepot {
    private static final long PATIENCE_MILLIS = 10_000;

    /** A depot that is merely short of cores must keep its trains, which would only overload the next. */
    private static final long HUNG_MILLIS = 40_000;

    private static final long INVITE_EVERY_MILLIS = 5_000;

    private final Environment env;
    private long roomSeenMillis;
    private long invitedMillis;
    private boolean isStuck;

    StuckDepot(Environment env) {
        this.env = env;
        roomSeenMillis = env.nowMillis();
    }

    boolean isStuck() {
        return isStuck;
    }

    /** @param isInstalling whether peers' writes are being held back on purpose */
    void onTimer(List<Session> sessions, boolean isDiskFull, boolean isInstalling) {
        long nowMillis = env.nowMillis();
        roomSeenMillis = isDiskFull ? roomSeenMillis : nowMillis;
        boolean hasStalled = !isInstalling
                && sessions.stream().anyMatch(session -> session.inbound().stalledMillis() >= HUNG_MILLIS)
                && sessions.stream().noneMatch(session -> session.inbound().hasLoggedWithin(HUNG_MILLIS));
        boolean wasStuck = isStuck;
        isStuck = env.isDepot() && (hasStalled || nowMillis - roomSeenMillis >= PATIENCE_MILLIS);
        if (isStuck != wasStuck || (isStuck && nowMillis - invitedMillis >= INVITE_EVERY_MILLIS)) {
            invitedMillis = nowMillis;
            sessions.stream()
                    .filter(session -> !session.isDepot())
                    .forEach(session -> session.outbound().tellIfStuck(isStuck));
        }
    }
}
