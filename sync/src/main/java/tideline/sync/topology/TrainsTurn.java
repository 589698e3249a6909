package tideline.sync.topology;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tideline.sync.catchup.Inbound;
import tideline.sync.host.Environment;
import tideline.sync.link.Session;
import tideline.sync.snapshot.SnapshotInstallation;

/**
 * Lets a train's only copies go ahead of a fellow's long snapshot. Only one transfer can be
 * staged, so the fellow's is parked meanwhile, and then goes on from where it was.
 *
 * <p>A turn lasts no longer than the fellow still needed, and the fellow then has at least as long to itself. So however
 * many trains come and go, its snapshot gets half of the time.
 */
final class TrainsTurn {
    /** A large store may take this long to give its first chunk. */
    private static final long IDLE_MILLIS = 30_000;

    private static final long SHORT_SECONDS = 15;
    private static final long UNKNOWN_ETA_SECONDS = 300;
    private static final long PAUSE_AFTER_FAILURE_MILLIS = 60_000;

    private final Environment env;
    private final SnapshotInstallation installation;
    private @Nullable String train;
    private long begunMillis;
    private long endMillis;
    private long movedMillis;
    private long entries;
    private boolean isInstalled;
    private long nextMillis = Long.MIN_VALUE;

    TrainsTurn(Environment env, SnapshotInstallation installation) {
        this.env = env;
        this.installation = installation;
    }

    boolean isOn() {
        return train != null;
    }

    /** It goes by the name, since no link of that train may last long enough. */
    boolean isOf(Session session) {
        return !session.isDepot() && session.link().name().equals(train);
    }

    /** @param fellow is sending the snapshot that keeps this train waiting */
    void consider(Session waiting, Session fellow) {
        long nowMillis = env.nowMillis();
        Long etaSeconds = fellow.inbound().etaSeconds();
        if (train == null && nowMillis >= nextMillis && isWorthIt(waiting, fellow) && installation.park()) {
            fellow.inbound().cancel();
            train = waiting.link().name();
            isInstalled = false;
            begunMillis = nowMillis;
            movedMillis = nowMillis;
            long neededSeconds =
                    Math.min(Objects.requireNonNullElse(etaSeconds, UNKNOWN_ETA_SECONDS), Integer.MAX_VALUE);
            endMillis = nowMillis + Math.max(IDLE_MILLIS, 1000 * neededSeconds);
        }
    }

    void tick(List<Session> sessions) {
        if (train == null) {
            return;
        }
        long nowMillis = env.nowMillis();
        movedMillis = entries == installation.staged().entries() ? movedMillis : nowMillis;
        entries = installation.staged().entries();
        boolean needsNone =
                sessions.stream().anyMatch(each -> isOf(each) && each.inbound().isTakingDelta());
        if (isInstalled || needsNone) {
            end(0, sessions);
        } else if (nowMillis >= Math.min(endMillis, movedMillis + IDLE_MILLIS)
                || !installation.staged().hasParked()) {
            end(PAUSE_AFTER_FAILURE_MILLIS, sessions);
        }
    }

    void onInstalled() {
        isInstalled = true;
    }

    /** After a long outage a train has nearly the same snapshot to send, and the fellow's is then the quickest way in. */
    private static boolean isWorthIt(Session train, Session fellow) {
        Inbound snapshot = fellow.inbound();
        boolean isLong = snapshot.etaSeconds() instanceof Long seconds
                ? seconds > SHORT_SECONDS
                : fellow.link().isInLongFrame();
        return isLong && (snapshot.isSlow() || train.inbound().offeredWrites() < snapshot.offeredWrites() / 2);
    }

    private void end(long leastPauseMillis, List<Session> sessions) {
        if (installation.unpark()) {
            sessions.stream()
                    .filter(each -> isOf(each) && !each.inbound().isTakingDelta())
                    .forEach(each -> each.inbound().cancel());
            train = null;
            nextMillis = env.nowMillis() + Math.max(leastPauseMillis, env.nowMillis() - begunMillis);
        }
    }
}
