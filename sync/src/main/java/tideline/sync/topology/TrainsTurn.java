package tideline.sync.topology;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import tideline.sync.host.Environment;
import tideline.sync.link.Session;
import tideline.sync.snapshot.SnapshotInstallation;
import tideline.sync.snapshot.staging.StagedTransfer;

/**
 * Lets a train's only copies go ahead of a fellow's long snapshot. Only one transfer can be
 * staged, so the fellow's is parked meanwhile, and then goes on from where it was.
 *
 * <p>A turn lasts no longer than the fellow still needed, and the fellow then has at least as long to itself. So however
 * many trains come and go, its snapshot gets half of the time.
 *
 * <p>After a long outage every train has nearly the same snapshot to send as a fellow on a fast link, which is then
 * usually the quickest way in. So only one such train is tried, and it goes on only if it would be done sooner.
 *
 * <p>A few more trains are tried in the same way against a train whose own turn is long. Its transfer is parked too, and
 * it gets back the time that they take.
 */
final class TrainsTurn {
    /** A large store may take this long to give its first chunk. */
    private static final long IDLE_MILLIS = 30_000;

    private static final long SHORT_SECONDS = 15;
    private static final long TRIAL_MILLIS = 10_000;
    private static final long UNKNOWN_ETA_SECONDS = 300;
    private static final long PAUSE_AFTER_FAILURE_MILLIS = 60_000;

    /** Between two of the fellow's spells. Each may leave a transfer parked, and makes the fellow wait. */
    private static final int MOST_TRAINS = 4;

    private static final class Turn {
        final String train;
        final long begunMillis;
        long endMillis;
        long movedMillis;
        long entries;
        boolean isInstalled;
        boolean isOnTrial;

        Turn(String train, long nowMillis, long endMillis, boolean isOnTrial) {
            this.train = train;
            this.endMillis = endMillis;
            this.isOnTrial = isOnTrial;
            begunMillis = nowMillis;
            movedMillis = nowMillis;
        }

        boolean isOf(Session session) {
            return !session.isDepot() && session.link().name().equals(train);
        }
    }

    private final Environment env;
    private final SnapshotInstallation installation;

    /** The one that is running first, and then those that it has interrupted. */
    private final Deque<Turn> turns = new ArrayDeque<>();

    private final Set<String> tried = new HashSet<>();
    private boolean hasTrialFailed;
    private long nextMillis = Long.MIN_VALUE;

    TrainsTurn(Environment env, SnapshotInstallation installation) {
        this.env = env;
        this.installation = installation;
    }

    boolean isOn() {
        return !turns.isEmpty();
    }

    /** It goes by the name, since no link of that train may last long enough. */
    boolean isOf(Session session) {
        return turns.peek() instanceof Turn turn && turn.isOf(session);
    }

    /** @param fellow is sending the snapshot that keeps this train waiting */
    void consider(Session waiting, Session fellow) {
        boolean needsTrial = !fellow.inbound().isSlow()
                && waiting.inbound().offeredWrites() >= fellow.inbound().offeredWrites() / 2;
        if (!isOn() && env.nowMillis() >= nextMillis && isLong(fellow) && !(needsTrial && hasTrialFailed)) {
            begin(waiting, fellow, needsTrial, Long.MAX_VALUE);
        }
    }

    /** @param holder has the turn that keeps this train waiting */
    void considerInterrupting(Session waiting, Session holder) {
        if (turns.peek() instanceof Turn turn
                && !turn.isOnTrial
                && isLong(holder)
                && tried.size() < MOST_TRAINS
                && !tried.contains(waiting.link().name())) {
            begin(waiting, holder, true, turn.endMillis - env.nowMillis());
        }
    }

    void tick(List<Session> sessions) {
        if (!(turns.peek() instanceof Turn turn)) {
            return;
        }
        long nowMillis = env.nowMillis();
        turn.movedMillis = turn.entries == installation.staged().entries() ? turn.movedMillis : nowMillis;
        turn.entries = installation.staged().entries();
        List<Session> links = sessions.stream().filter(turn::isOf).toList();
        if (turn.isInstalled || links.stream().anyMatch(each -> each.inbound().isTakingDelta())) {
            end(turn, 0, links);
        } else if (failsTrial(turn, links)
                || links.stream().anyMatch(each -> each.inbound().hasFailed())
                || nowMillis >= Math.min(turn.endMillis, turn.movedMillis + IDLE_MILLIS)
                || installation.staged().parked() < turns.size()) {
            end(turn, PAUSE_AFTER_FAILURE_MILLIS, links);
        }
    }

    void onInstalled() {
        if (turns.peek() instanceof Turn turn) {
            turn.isInstalled = true;
        }
        hasTrialFailed = false;
    }

    private void begin(Session waiting, Session holder, boolean isOnTrial, long mostMillis) {
        long neededSeconds = Math.min(
                Objects.requireNonNullElse(holder.inbound().etaSeconds(), UNKNOWN_ETA_SECONDS), Integer.MAX_VALUE);
        if (!waiting.inbound().hasFailed() && installation.park()) {
            holder.inbound().cancel();
            long nowMillis = env.nowMillis();
            long endMillis = nowMillis + Math.max(IDLE_MILLIS, Math.min(1000 * neededSeconds, mostMillis));
            turns.push(new Turn(waiting.link().name(), nowMillis, endMillis, isOnTrial));
            tried.add(waiting.link().name());
        }
    }

    /** A source that scans its store as it sends cannot say how much is left, so only its pace tells. */
    private boolean isLong(Session source) {
        StagedTransfer staged = installation.staged();
        boolean trickles = source.inbound().isSlow() && staged.snapshotChunks() > 1 && staged.isOlderThan(TRIAL_MILLIS);
        return source.inbound().etaSeconds() instanceof Long seconds
                ? seconds > SHORT_SECONDS
                : trickles || source.link().isInLongFrame();
    }

    private boolean failsTrial(Turn turn, List<Session> links) {
        long lastedMillis = env.nowMillis() - turn.begunMillis;
        if (!turn.isOnTrial || lastedMillis < TRIAL_MILLIS) {
            return false;
        }
        List<Long> etaSeconds = links.stream()
                .flatMap(each -> Stream.ofNullable(each.inbound().etaSeconds()))
                .toList();
        turn.isOnTrial = etaSeconds.stream().noneMatch(seconds -> seconds <= (turn.endMillis - env.nowMillis()) / 1000);
        boolean fails = turn.isOnTrial && (!etaSeconds.isEmpty() || lastedMillis >= IDLE_MILLIS);
        hasTrialFailed |= fails && turns.size() == 1;
        return fails;
    }

    private void end(Turn turn, long leastPauseMillis, List<Session> links) {
        if (!installation.unparkUntil(turns.size() - 1)) {
            return;
        }
        links.stream()
                .filter(each -> !each.inbound().isTakingDelta())
                .forEach(each -> each.inbound().cancel());
        turns.pop();
        long nowMillis = env.nowMillis();
        if (turns.peek() instanceof Turn interrupted) {
            interrupted.endMillis += nowMillis - turn.begunMillis;
            interrupted.movedMillis = nowMillis;
        } else {
            tried.clear();
            nextMillis = nowMillis + Math.max(leastPauseMillis, nowMillis - turn.begunMillis);
        }
    }
}
