package tideline.sync.fork;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.TickSet;
import tideline.sync.host.Environment;

/**
 * On a depot: other writers' tags that reached both this depot and another while the two were parted. Nearly always a train has
 * carried the same writes to both. But a reverted writer may have given each a different set, and knows nothing of that. So the
 * depots compare those writes, one question at a time, while their streams go on. Nothing of this is saved. On the loop.
 */
public final class ParallelDeliveries {
    /** After a start the whole outbox counts as unsettled. Only what stays so for this long is a sign of a partition. */
    private static final long DOUBT_AFTER_START_MILLIS = 30_000;

    /** If two depots copied a fork at once, each value would conflict with its twin. So the later name waits. */
    private static final long SECOND_TURN_MILLIS = 15_000;

    private final Environment env;
    private final ClockMap loggedAtStart;
    private final long startMillis;

    /** By the other depot's name, since a third may have these tags from this one. */
    private final Map<String, Deque<TickSpan>> byDepot = new HashMap<>();

    /** The ticks that have been queued. Each is compared with only one depot. */
    private ClockMap queued = ClockMap.EMPTY;

    private boolean isAsking;
    private long askedMillis;
    private long restUntilMillis = Long.MIN_VALUE;

    ParallelDeliveries(Environment env) {
        this.env = env;
        loggedAtStart = env.newest();
        startMillis = env.nowMillis();
    }

    /** A depot has just linked, and holds the tags of these writes, which had been waiting here for a second depot. */
    public void add(String depot, TickSet writes) {
        boolean hasJustStarted = env.nowMillis() - startMillis < DOUBT_AFTER_START_MILLIS;
        TickSet doubted = (hasJustStarted ? writes.minus(env.causalContext(loggedAtStart)) : writes)
                .minus(CausalContext.ofTicks(queued));
        queued = queued.union(doubted.lastTags());
        for (TickSet.Span span : doubted.spans()) {
            if (!env.name().equals(env.lineage().writerOf(span.clock()))) {
                queue(depot, new TickSpan(span.clock(), span.firstTick() - 1, span.lastTick()));
                restUntilMillis = env.nowMillis() + (env.name().compareTo(depot) > 0 ? SECOND_TURN_MILLIS : 0);
            }
        }
    }

    public boolean isDueWith(String depot) {
        return byDepot.containsKey(depot) && !isAsking && env.nowMillis() >= restUntilMillis;
    }

    /** The next ticks that are due, as far as the log still has them. The caller must then {@link #putBack} what is left of them. */
    public TickSpan take(String depot) {
        Deque<TickSpan> spans = Objects.requireNonNull(byDepot.get(depot));
        TickSpan next = spans.remove();
        if (spans.isEmpty()) {
            byDepot.remove(depot);
        }
        isAsking = true;
        askedMillis = env.nowMillis();
        long cutTick = env.causalContext(env.log().extent().oldest()).tickOf(next.clock());
        return next.after(Math.max(next.afterTick(), cutTick));
    }

    /**
     * The clocks take turns, since a fork usually begins among a span's first writes. A question reads both logs, so a rest of the
     * same length follows it.
     */
    public void putBack(String depot, TickSpan left) {
        isAsking = false;
        restUntilMillis = Math.max(restUntilMillis, env.nowMillis() + (env.nowMillis() - askedMillis));
        if (!left.isEmpty()) {
            queue(depot, left);
        }
    }

    private void queue(String depot, TickSpan span) {
        byDepot.computeIfAbsent(depot, _ -> new ArrayDeque<>()).add(span);
    }
}
