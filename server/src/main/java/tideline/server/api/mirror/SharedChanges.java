package tideline.server.api.mirror;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tideline.base.budget.HeapShare;
import tideline.record.Key;
import tideline.record.range.RangeSet;
import tideline.server.api.call.BlockingReplica;
import tideline.store.api.RangeView;
import tideline.store.api.View;
import tideline.sync.host.Storage;
import tideline.sync.model.ReplicaState;

/**
 * Does the work of all live syncs at once. In each round it reads the log's new writes, and looks up and renders each changed
 * record that anybody follows. A stream then only copies the lines of its own ranges.
 *
 * <p>It has a thread while anybody follows it, and waits for no stream. The latest rounds are kept within {@link
 * HeapShare#SYNCS}. A stream that needs an older round, or a line that is missing, catches up by itself.
 */
final class SharedChanges {
    private static final Logger LOG = LoggerFactory.getLogger(SharedChanges.class);

    private static final long SHORTEST_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long LONGEST_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(750);

    /** A round starts this many times later than the last one's cost, within those bounds. */
    private static final int PERIODS_PER_COST = 20;

    private static final long NANOS_PER_STREAM = TimeUnit.MICROSECONDS.toNanos(100);

    /** A checkpoint grows with the fleet, so a large fleet's are sent less often. */
    private static final long NANOS_PER_WRITER = TimeUnit.MICROSECONDS.toNanos(15);

    private static final long ROUND_BYTES = HeapShare.SYNCS.bytes() / 2;
    private static final long ROUND_KEYS = ROUND_BYTES / 256;
    private static final int MOST_ROUNDS = 64;

    /** What takes a stream's copy to a later moment. A line is null if it is missing. */
    record Advance(List<List<byte @Nullable []>> lines, Moment to) {}

    private record Round(long fromStep, Moment to, RangeSet ranges, RenderedRecords records) {}

    private final BlockingReplica replica;
    private final Storage storage;
    private final HeadWrites headWrites;
    private final SyncLines.Style style;
    private final List<RangeSet> followed = new ArrayList<>();
    private final Deque<Round> rounds = new ArrayDeque<>();
    private @Nullable RangeSet union;
    private @Nullable Moment latest;
    private boolean isRunning;
    private volatile CountDownLatch roundEnded = new CountDownLatch(1);

    SharedChanges(BlockingReplica replica, HeadWrites headWrites, boolean listsTags) {
        this.style = new SyncLines.Style(replica.storage().lineage(), listsTags);
        this.replica = replica;
        this.storage = replica.storage();
        this.headWrites = headWrites;
    }

    SyncLines.Style style() {
        return style;
    }

    synchronized void follow(RangeSet ranges) {
        followed.add(ranges);
        union = null;
        if (!isRunning) {
            isRunning = true;
            Thread.ofPlatform().daemon().name("live-syncs").start(this::run);
        }
    }

    synchronized void leave(RangeSet ranges) {
        followed.remove(ranges);
        union = null;
    }

    /** Opens when the next round ends. Take it before asking what there is. */
    CountDownLatch nextRound() {
        return roundEnded;
    }

    /** Null if the stream must catch up by itself. If nothing has changed since, the moment has the same step. */
    synchronized @Nullable Advance after(Moment moment, RangeSet ranges) {
        if (latest == null) {
            return null;
        }
        if (latest.step() <= moment.step()) {
            return new Advance(List.of(), latest.step() == moment.step() ? latest : moment);
        }
        for (Round round : rounds) {
            if (round.fromStep() <= moment.step()
                    && moment.step() < round.to().step()
                    && round.ranges().contains(ranges)) {
                return new Advance(round.records().within(ranges), round.to());
            }
        }
        return null;
    }

    private void run() {
        Moment last = null;
        while (wantedOrEnd() instanceof RangeSet ranges) {
            long startNanos = System.nanoTime();
            try {
                last = makeRound(last, ranges);
            } catch (RuntimeException e) {
                // Each stream now reads for itself, and so meets the failure where it can be answered.
                LOG.debug("a round of the live syncs failed", e);
                last = null;
                publish(null, null);
            }
            long spentNanos = System.nanoTime() - startNanos;
            LockSupport.parkNanos(periodNanos(spentNanos) - spentNanos);
        }
    }

    private Moment makeRound(@Nullable Moment last, RangeSet ranges) {
        ReplicaState state = replica.state();
        try (View view = new RangeView(storage.store().view(), ranges)) {
            Moment now = Moment.of(view, state, headWrites);
            Round round = null;
            if (last != null && last.step() != now.step() && keysBetween(last, now, ranges) instanceof Set<Key> keys) {
                round = new Round(last.step(), now, ranges, RenderedRecords.of(keys, view, style, ROUND_BYTES));
            }
            publish(now, round);
            return now;
        }
    }

    private @Nullable Set<Key> keysBetween(Moment last, Moment now, RangeSet ranges) {
        var changed = new ChangedKeys(storage, ranges, last.map(), now.map());
        Set<Key> keys = new HashSet<>();
        while (changed.addSome(keys)) {
            if (keys.size() > ROUND_KEYS) {
                return null;
            }
        }
        return changed.isCovered() ? keys : null;
    }

    private synchronized void publish(@Nullable Moment now, @Nullable Round round) {
        boolean isNews = now == null || latest == null || now.step() != latest.step() || now.state() != latest.state();
        latest = now;
        if (round != null) {
            rounds.add(round);
        }
        while (rounds.size() > MOST_ROUNDS
                || rounds.stream().mapToLong(each -> each.records().sizeBytes()).sum() > HeapShare.SYNCS.bytes()) {
            rounds.remove().records().discard();
        }
        if (isNews) {
            CountDownLatch ended = roundEnded;
            roundEnded = new CountDownLatch(1);
            ended.countDown();
        }
    }

    private synchronized long periodNanos(long spentNanos) {
        int writers = latest == null ? 0 : latest.map().size();
        long costNanos = spentNanos + NANOS_PER_STREAM * followed.size() + NANOS_PER_WRITER * writers;
        return Math.clamp(PERIODS_PER_COST * costNanos, SHORTEST_PERIOD_NANOS, LONGEST_PERIOD_NANOS);
    }

    /** Null once nobody follows, and the thread must then end. */
    private synchronized @Nullable RangeSet wantedOrEnd() {
        if (followed.isEmpty()) {
            isRunning = false;
            latest = null;
            rounds.clear();
        } else if (union == null) {
            union = followed.contains(RangeSet.ALL)
                    ? RangeSet.ALL
                    : RangeSet.of(followed.stream()
                            .flatMap(each -> each.ranges().stream())
                            .toList());
        }
        return union;
    }
}
