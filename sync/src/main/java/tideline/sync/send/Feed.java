package tideline.sync.send;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.log.Read;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.sync.host.Lane;
import tideline.sync.local.Context;

/**
 * A depot's live stream to its trains. The log's newest blocks are too small to compress well, so on each beat they
 * are joined, once, and every train is sent the same bytes. The beats are kept for about as long as it takes the log to
 * repack that stretch itself, so they also serve a train that has fallen behind, or is near the end of its backlog.
 */
public final class Feed {
    /** Long enough for blocks that fit a 5 Mbit/s link at the full rate, and short of a second's staleness. */
    private static final long BEAT_MILLIS = 200;

    private static final int MOST_BEATS = 256;

    private record Beat(List<Block> blocks, long next, long sizeBytes) {}

    private final Context context;
    /** By the position at which each starts. There are gaps where the log grew too fast to be followed. */
    private final NavigableMap<Long, Beat> beats = new TreeMap<>();

    private long keptBytes;
    private int followers;
    private long end;
    private long restUntilMillis = Long.MIN_VALUE;
    private boolean joining;

    Feed(Context context) {
        this.context = context;
    }

    /** Beats, if there is news and the last beat was long enough ago. */
    public void advance() {
        long from = end;
        long to = context.log().extent().end();
        if (context.nowMillis() < restUntilMillis || joining || to == from) {
            return;
        }
        if (followers == 0 || to - from > context.tuning().liveWrites()) {
            end = to;
            return;
        }
        restUntilMillis = context.nowMillis() + BEAT_MILLIS;
        context.loop().schedule(BEAT_MILLIS, context::changed);
        joining = true;
        context.loop().offload(Lane.LIVE, () -> join(from, to), read -> {
            joining = false;
            // If the read failed, each stream will find that out for itself.
            end = to;
            if (read instanceof Read.Found found) {
                end = found.next();
                keep(from, found);
            }
            if (end < to) {
                // A full beat gains nothing by waiting, and resting would cap what every train is sent.
                restUntilMillis = Long.MIN_VALUE;
            }
            context.changed();
        });
    }

    void follow() {
        followers++;
    }

    void unfollow() {
        followers--;
    }

    int followers() {
        return followers;
    }

    /** Followers read no further than this, which keeps them in step with the beats. */
    long end() {
        return end;
    }

    /** A message's worth of beats, from the one that holds a position. Null if none does. */
    Read.@Nullable Found beatsFrom(long position) {
        Map.Entry<Long, Beat> first = beats.floorEntry(position);
        if (first == null || first.getValue().next() <= position) {
            return null;
        }
        List<Block> blocks = new ArrayList<>();
        long next = first.getKey();
        for (long bytes = 0; bytes < context.tuning().readBytes() && beats.get(next) instanceof Beat beat; ) {
            blocks.addAll(beat.blocks());
            bytes += beat.sizeBytes();
            next = beat.next();
        }
        return new Read.Found(blocks, next);
    }

    /** Where the first beat after a position starts, or else the end. */
    long nextBeat(long position) {
        return Objects.requireNonNullElse(beats.higherKey(position), end);
    }

    private void keep(long from, Read.Found found) {
        // If the log has just been repacked, the first block reaches back into the beat before, and cannot follow it.
        if (Blocks.writeCount(found.blocks()) != found.next() - from) {
            return;
        }
        long sizeBytes =
                found.blocks().stream().mapToLong(block -> block.bytes().length).sum();
        beats.put(from, new Beat(found.blocks(), found.next(), sizeBytes));
        keptBytes += sizeBytes;
        while (beats.size() > MOST_BEATS
                || (beats.size() > 1 && keptBytes > context.log().limits().segmentBytes())) {
            keptBytes -= beats.pollFirstEntry().getValue().sizeBytes();
        }
    }

    private Read join(long from, long to) {
        var nothing = context.coverage(ClockMap.EMPTY);
        Read read = context.log().read(from, to, nothing, 4 * context.tuning().readBytes());
        return read instanceof Read.Found(var blocks, long next)
                ? new Read.Found(List.copyOf(new Packer(context.lineage(), "", false).pack(blocks, nothing)), next)
                : read;
    }
}
