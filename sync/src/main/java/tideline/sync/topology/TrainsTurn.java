package tideline.sync.topology;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.sync.host.Environment;
import tideline.sync.link.Session;
import tideline.sync.snapshot.SnapshotInstallation;

/**
 * Lets a train's only copies go ahead of a fellow's long snapshot. Only one transfer can be
 * staged, so the fellow's is parked meanwhile, and then goes on from where it was.
 *
 * <p>A turn lasts no longer than the fellow still needed, and the fellow then has at least as long to itself. So however
 * many trains come and go, its snapshot gets half of the time.
 *
 * <p>After a long outage every train has nearly the same snapshot to send as a fellow on a fast link, which is then
 * usually the quickest way in. So only one such train is tried, and it goes on only if it would be done sooner.
 */
final class TrainsTurn {
    /** A large store may take this long to give its first chunk. */
    private static final long IDLE_MILLIS = 30_000;

    private static final long SHORT_SECONDS = 15;
    private static final long TRIAL_MILLIS = 10_000;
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
    private boolean isOnTrial;
    private boolean hasTrialFailed;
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
        boolean needsTrial = !fellow.inbound().isSlow()
                && waiting.inbound().offeredWrites() >= fellow.inbound().offeredWrites() / 2;
        if (train == null
                && nowMillis >= nextMillis
                && isLong(fellow)
                && !waiting.inbound().hasFailed()
                && !(needsTrial && hasTrialFailed)
                && installation.park()) {
            fellow.inbound().cancel();
            isOnTrial = needsTrial;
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
        } else if (failsTrial(sessions)
                || sessions.stream()
                        .anyMatch(each -> isOf(each) && each.inbound().hasFailed())
                || nowMillis >= Math.min(endMillis, movedMillis + IDLE_MILLIS)
                || !installation.staged().hasParked()) {
            end(PAUSE_AFTER_FAILURE_MILLIS, sessions);
        }
    }

    void onInstalled() {
        isInstalled = true;
        hasTrialFailed = false;
    }

    private static boolean isLong(Session fellow) {
        return fellow.inbound().etaSeconds() instanceof Long seconds
                ? seconds > SHORT_SECONDS
                : fellow.link().isInLongFrame();
    }

    private boolean failsTrial(List<Session> sessions) {
        long lastedMillis = env.nowMillis() - begunMillis;
        if (!isOnTrial || lastedMillis < TRIAL_MILLIS) {
            return false;
        }
        List<Long> etaSeconds = sessions.stream()
                .filter(this::isOf)
                .flatMap(each -> Stream.ofNullable(each.inbound().etaSeconds()))
                .toList();
        isOnTrial = etaSeconds.stream().noneMatch(seconds -> seconds <= (endMillis - env.nowMillis()) / 1000);
        boolean fails = isOnTrial && (!etaSeconds.isEmpty() || lastedMillis >= IDLE_MILLIS);
        hasTrialFailed |= fails;
        return fails;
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
