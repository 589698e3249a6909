package tideline.sync.delta;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.LinkShare;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.log.LogExtent;
import tideline.log.LogRead;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.sync.custody.Confirmations;
import tideline.sync.custody.UnsettledWrites;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;

/**
 * A depot's live stream to its trains. The log's newest blocks are too small to compress well, so under load they
 * are joined a few times a second, once, and every train is sent the same bytes. The batches are kept until the log has
 * repacked that stretch itself, so they also serve a train that has fallen behind, or is near the end of its backlog.
 */
public final class LiveBroadcast {
    /** Long enough for blocks that fit a 5 Mbit/s link at the full rate, and short of a second's staleness. */
    private static final long INTERVAL_MILLIS = 200;

    /**
     * Whatever its size, a batch costs a train six syncs and several passes over all writers, which is more than its writes
     * cost. So after one with this many writes the rest is twice as long. See journal/calm-train.md.
     */
    private static final int MANY_WRITES = 4_000;

    private static final int MOST_BATCHES = 256;

    /**
     * So many times more are kept while the log has yet to repack their stretch, or a live stream that has fallen behind
     * still needs them. From the log, each such stream must be packed again, and a depot has not the cores for many at once.
     */
    private static final int MORE_WHILE_NEEDED = 8;

    /** A train's stream. */
    interface Follower {
        /** The train's last upload, if none of its uploads can depend on another write from this position on. */
        @Nullable
        Tag independentFrom(long position);

        /** Whether it has been live, and has since fallen behind this position. */
        boolean lagsBehind(long position);
    }

    private record Joined(long next, @Nullable BroadcastBatch batch, List<LiveHeaders.Abridged> abridged) {
        Joined(long next) {
            this(next, null, List.of());
        }
    }

    private final Environment env;
    private final Confirmations confirmations;
    private final UnsettledWrites unsettledWrites;
    private final LiveHeaders headers = new LiveHeaders();
    private final List<Follower> followers = new ArrayList<>();

    /** By the position at which each starts. There are gaps where nobody followed, or a snapshot was installed. */
    private final NavigableMap<Long, BroadcastBatch> batches = new TreeMap<>();

    private long keptBytes;
    private long end;
    private long restUntilMillis = Long.MIN_VALUE;
    private boolean joining;

    /** The log as it was when the next batch fell due, while that waits to settle. */
    private @Nullable LogExtent settling;

    private long settlingSinceMillis;

    public LiveBroadcast(Environment env, Confirmations confirmations, UnsettledWrites unsettledWrites) {
        this.confirmations = confirmations;
        this.unsettledWrites = unsettledWrites;
        this.env = env;
    }

    /** Makes a batch, if there is news and the last was long enough ago. */
    public void advance() {
        long from = end;
        if (env.nowMillis() < restUntilMillis || joining || !(takeSettledLog() instanceof LogExtent log)) {
            return;
        }
        long to = log.end();
        // A snapshot leaves a gap in its writers' ticks, and the blocks on either side of it cannot be joined.
        boolean spansInstall = from < env.log().extent().raisedAt();
        if (followers.isEmpty() || spansInstall) {
            end = to;
            return;
        }
        joining = true;
        List<Tag> independent = followers.stream()
                .map(follower -> follower.independentFrom(from))
                .filter(Objects::nonNull)
                .toList();
        boolean allowsEcho = allowsEcho();
        env.loop().offload(Lane.LIVE, () -> join(from, log, independent, allowsEcho), joined -> {
            joining = false;
            end = joined.next();
            if (joined.batch() != null) {
                keep(from, joined.batch());
                headers.keep(joined.abridged());
            }
            if (end < to) {
                // A full batch gains nothing by waiting, and resting would cap what every train is sent.
                settling = log;
            } else {
                rest(joined.batch() == null ? 0 : joined.batch().sizeBytes(), end - from);
            }
            env.changed();
        });
    }

    private void rest(long sentBytes, long writes) {
        long mostMillis = writes < MANY_WRITES ? INTERVAL_MILLIS : 2 * INTERVAL_MILLIS;
        restUntilMillis = settlingSinceMillis + env.tuning().restMillisAfter(sentBytes, mostMillis);
        if (restUntilMillis > env.nowMillis()) {
            env.loop().schedule(restUntilMillis - env.nowMillis(), env::changed);
        }
    }

    LiveHeaders.Stream newHeaderStream() {
        return headers.new Stream();
    }

    void follow(Follower follower) {
        followers.add(follower);
    }

    void unfollow(Follower follower) {
        followers.remove(follower);
    }

    /** With many trains, a few of a train's own writes may be left in a block that it shares with others. */
    boolean allowsEcho() {
        return followers.size() > env.tuning().exactStreams();
    }

    /** The batch at a position, as one train needs it. Null if only a look at that train's map can tell what it needs. */
    @Nullable
    BroadcastBatch batchFor(PeerFrontier train, long position) {
        BroadcastBatch batch = batches.get(position);
        return batch != null && batch.newest() != null && train.isAtOrBefore(position)
                ? batch.without(train.uploaded(), allowsEcho())
                : null;
    }

    /** Followers read no further than this, which keeps them in step with the batches. */
    long end() {
        return end;
    }

    /** A message's worth of batches, from the one that holds a position. Null if none does. */
    LogRead.@Nullable Found batchesBetween(long position, long limit) {
        Map.Entry<Long, BroadcastBatch> first = batches.floorEntry(position);
        if (first == null || first.getValue().next() <= position) {
            return null;
        }
        List<Block> blocks = new ArrayList<>();
        long next = first.getKey();
        for (long bytes = 0;
                bytes < env.tuning().readBytes()
                        && next < limit
                        && batches.get(next) instanceof BroadcastBatch batch; ) {
            blocks.addAll(batch.blocks());
            bytes += batch.sizeBytes();
            next = batch.next();
        }
        return new LogRead.Found(blocks, next);
    }

    /** Where the first batch after a position starts, or else the end. */
    long nextBatch(long position) {
        return Objects.requireNonNullElse(batches.higherKey(position), end);
    }

    /**
     * The log as far as the next batch goes, or null if there is none yet. A train keeps two more copies of every unsettled
     * write that it is sent, so a batch waits for a second depot to log it, unless that has proved to take too long.
     */
    private @Nullable LogExtent takeSettledLog() {
        if (settling == null) {
            if (env.log().extent().end() == end) {
                return null;
            }
            settling = env.log().extent();
            settlingSinceMillis = env.nowMillis();
        }
        LogExtent log = settling;
        boolean waits = !followers.isEmpty()
                && !unsettledWrites.isSettlingLate()
                && env.nowMillis() - settlingSinceMillis < UnsettledWrites.OVERDUE_MILLIS
                && !unsettledWrites.areAllSettled(log.newest());
        settling = waits ? log : null;
        return waits ? null : log;
    }

    private void keep(long from, BroadcastBatch batch) {
        batches.put(from, batch);
        keptBytes += batch.sizeBytes();
        while (hasTooMany(MORE_WHILE_NEEDED)
                || (hasTooMany(1) && !isNeeded(batches.firstEntry().getValue()))) {
            keptBytes -= batches.pollFirstEntry().getValue().sizeBytes();
        }
    }

    private boolean hasTooMany(long times) {
        return batches.size() > times * MOST_BATCHES
                || (batches.size() > 1
                        && keptBytes
                                > Math.min(
                                        times * env.log().limits().segmentBytes(),
                                        LinkShare.BROADCAST.bytesOf(env.host().heapBytes())));
    }

    private boolean isNeeded(BroadcastBatch batch) {
        // A quiet fleet takes long to fill a segment, and joining its few writes for each train costs little.
        return (batch.next() > env.log().repackedThrough() && batches.size() <= MOST_BATCHES)
                || followers.stream().anyMatch(follower -> follower.lagsBehind(batch.next()));
    }

    private Joined join(long from, LogExtent log, List<Tag> independent, boolean allowsEcho) {
        var nothing = env.causalContext(ClockMap.EMPTY);
        // A burst goes in several batches, since each is one message for the slowest link.
        long limit = Math.min(log.end(), from + env.tuning().liveWrites());
        LogRead read = env.log().read(from, limit, nothing, 4 * env.tuning().readBytes());
        if (!(read instanceof LogRead.Found(var logged, long next))) {
            // Each stream will find that out for itself.
            return new Joined(log.end());
        }
        // If the log has just been repacked, the first block reaches back into the batch before, and cannot follow it.
        if (Blocks.writeCount(logged) != next - from) {
            return new Joined(next);
        }
        List<Block> blocks = List.copyOf(BroadcastBatch.arrange(Blocks.untrimmed(logged), independent, allowsEcho));
        ClockMap newest = next == log.end() ? log.newest() : null;
        return new Joined(
                next,
                new BroadcastBatch(
                        blocks, next, newest, confirmations.ownPartOf(blocks), unsettledWrites.among(blocks)),
                headers.abridge(blocks));
    }
}
