package tideline.sync.send;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.log.Read;
import tideline.sync.host.Lane;
import tideline.sync.local.Context;

/**
 * A depot's live stream to its trains. The log's newest blocks are too small to compress well, so on each beat they
 * are joined, once, and every train that has kept up is sent the same bytes.
 */
public final class Feed {
    /** Long enough for blocks that fit a 5 Mbit/s link at the full rate, and short of a second's staleness. */
    private static final long BEAT_MILLIS = 200;

    private static final int BEATS_KEPT = 8;

    private record Beat(long from, Read.Found found) {}

    private final Context context;
    private final Deque<Beat> beats = new ArrayDeque<>();
    private int followers;
    private long end;
    private boolean resting;
    private boolean joining;

    Feed(Context context) {
        this.context = context;
    }

    /** Beats, if there is news and the last beat was long enough ago. */
    public void advance() {
        long from = end;
        long to = context.log().extent().end();
        if (resting || joining || to == from) {
            return;
        }
        if (followers == 0 || to - from > context.tuning().liveWrites()) {
            beats.clear();
            end = to;
            return;
        }
        resting = true;
        context.loop().schedule(BEAT_MILLIS, () -> {
            resting = false;
            context.changed();
        });
        joining = true;
        context.loop().offload(Lane.LIVE, () -> join(from, to), read -> {
            joining = false;
            // If the read failed, each stream will find that out for itself.
            end = to;
            if (read instanceof Read.Found found) {
                end = found.next();
                beats.add(new Beat(from, found));
            }
            if (beats.size() > BEATS_KEPT) {
                beats.remove();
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

    Read.@Nullable Found beatFrom(long position) {
        return beats.stream()
                .filter(beat -> beat.from() == position)
                .map(Beat::found)
                .findAny()
                .orElse(null);
    }

    private Read join(long from, long to) {
        var nothing = context.coverage(ClockMap.EMPTY);
        Read read = context.log().read(from, to, nothing, 4 * context.tuning().readBytes());
        return read instanceof Read.Found(var blocks, long next)
                ? new Read.Found(List.copyOf(new Packer(context.lineage(), "", false).pack(blocks, nothing)), next)
                : read;
    }
}
