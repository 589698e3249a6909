package tideline.sync.link;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.sync.host.Environment;
import tideline.sync.wire.Message.AbsentDepots;
import tideline.sync.wire.Message.Awaiting;
import tideline.sync.wire.Message.Awaiting.Run;
import tideline.sync.wire.Message.DiskDoubted;
import tideline.sync.wire.Message.Fellows;
import tideline.sync.wire.Message.Heartbeat;
import tideline.sync.wire.Message.LetOff;
import tideline.sync.wire.Message.Overdue;
import tideline.sync.wire.Peer;

/** What one link carries about the writes that either end knows itself to lack.  */
public final class GapExchange {
    private static final long OVERDUE_INTERVAL_MILLIS = 2_000;

    /** The most that every peer takes. What callers have made up between them may be more. */
    private static final int MOST_OVERDUE_HEADS = 100_000;

    private static final long NOT_BACK = Long.MAX_VALUE;

    private final Environment env;
    private final Peer peer;
    private final OwnAnnouncements told;
    private List<String> toldAbsent = List.of();
    private @Nullable List<String> toldFellows;
    private List<Run> toldAwaited = List.of();
    private long nextOverdueMillis = Long.MIN_VALUE;
    private boolean hasNamedFellows;

    /** The runs that the peer is waiting for, and since when another run has been seen in each one's place. */
    private final Map<Run, Long> awaitedByPeer = new LinkedHashMap<>();

    GapExchange(Environment env, Peer peer, OwnAnnouncements told) {
        this.env = env;
        this.peer = peer;
        this.told = told;
    }

    void on(Awaiting awaiting) {
        awaitedByPeer.keySet().retainAll(awaiting.runs());
        awaiting.runs().forEach(run -> awaitedByPeer.putIfAbsent(run, NOT_BACK));
    }

    public boolean isPeerAwaiting(String name) {
        return awaitedByPeer.keySet().stream().anyMatch(run -> run.name().equals(name));
    }

    void onFellows() {
        hasNamedFellows = true;
    }

    boolean hasNamedFellows() {
        return hasNamedFellows;
    }

    /** Returns whether that was news, which the next heartbeat must follow at once. */
    boolean tellAbsent(List<String> depots) {
        boolean isNews = !depots.equals(toldAbsent);
        toldAbsent = depots;
        if (isNews) {
            peer.send(new AbsentDepots(depots));
        }
        return isNews;
    }

    public void tellFellows(List<String> depots) {
        if (!depots.equals(toldFellows)) {
            toldFellows = depots;
            peer.send(new Fellows(depots));
        }
    }

    public void tellDoubted(long wallMillis) {
        peer.send(new DiskDoubted(wallMillis));
    }

    public void tellAwaited(List<Run> runs) {
        if (!runs.equals(toldAwaited)) {
            toldAwaited = runs;
            peer.send(new Awaiting(runs));
        }
    }

    public void tellOverdue(ClockMap map) {
        if (env.nowMillis() >= nextOverdueMillis && !map.isEmpty()) {
            nextOverdueMillis = env.nowMillis() + OVERDUE_INTERVAL_MILLIS;
            peer.send(new Overdue(
                    map.size() <= MOST_OVERDUE_HEADS
                            ? map
                            : ClockMap.of(map.heads().subList(0, MOST_OVERDUE_HEADS))));
        }
    }

    /**
     * Lets the peer off its wait for each run that is retired or has been replaced. Another run must have been there for
     * as long as a dead link can seem alive, or it might be the earlier one of the two.
     *
     * @param isOwedNothing whether this depot holds all that the replicas in its reach have announced
     */
    public void answer(Predicate<Run> isRetired, Predicate<Run> isReplaced, boolean isOwedNothing) {
        long nowMillis = env.nowMillis();
        awaitedByPeer.replaceAll((run, since) -> isReplaced.test(run) ? Math.min(since, nowMillis) : NOT_BACK);
        List<Run> over = awaitedByPeer.entrySet().stream()
                .filter(entry -> isRetired.test(entry.getKey())
                        || (isOwedNothing
                                && isBeyondDoubt(entry.getKey())
                                && entry.getValue() <= nowMillis - Heartbeat.SILENCE_MILLIS))
                .map(Map.Entry::getKey)
                .toList();
        if (!over.isEmpty()) {
            // Whatever is left of those writes is here, and the peer now waits for this depot instead.
            told.sendMap(true);
            over.forEach(run -> peer.send(new LetOff(run)));
            over.forEach(awaitedByPeer::remove);
        }
    }

    /**
     * A depot that is itself waiting for an absent one may be waiting for this very run. That does not count against a relayed
     * lag, which names no run, or two depots that had each relayed one to the other would wait for ever.
     */
    private boolean isBeyondDoubt(Run run) {
        return toldAbsent.isEmpty() || !run.isNamed();
    }
}
