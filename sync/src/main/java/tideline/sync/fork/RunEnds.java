package tideline.sync.fork;

import java.util.List;
import java.util.function.Consumer;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.clock.TickRanges;
import tideline.log.LogExtent;
import tideline.sync.host.Environment;
import tideline.sync.model.Role;
import tideline.sync.wire.Peer;

/**
 * Chooses the writes that get fingerprints: the last of each clock that one link has brought first-hand. A revert ends
 * every link, so the shorter of a fork's two sets always ends in such a write, and holders of the longer set have another
 * write under its tag. That holds however the two sets are spliced later, and needs no hash of any other write.
 */
final class RunEnds {
    private static final long LONGEST_RUN_MILLIS = 3_600_000;

    private final Environment env;
    private final Peer peer;
    private final Consumer<ClockMap> ended;
    private ClockMap open = ClockMap.EMPTY;
    private long endMillis = Long.MIN_VALUE;

    RunEnds(Environment env, Peer peer, Consumer<ClockMap> ended) {
        this.env = env;
        this.peer = peer;
        this.ended = ended;
    }

    /** A train looks at no block, since those are its backlog. It goes by its map when the link ends. */
    void noteBrought(TickRanges ranges) {
        if (env.isDepot()) {

            List<Tag> lasts = ranges.lastTags();
            open = open.union(
                    ClockMap.of(peer.role() == Role.DEPOT ? env.lineage().writtenBy(peer.name(), lasts) : lasts));
        }
    }

    /** A run also ends when another link goes on with its clock, or another clock follows it, and from time to time, before the log forgets it. */
    void review() {
        end(open.where(last -> env.logged().covers(last) && env.newest().headTick(last.clock()) != last.tick()));
        if (env.nowMillis() >= endMillis) {
            endMillis = env.nowMillis() + Math.min(keptMillis() / 4, LONGEST_RUN_MILLIS);
            end(open);
        }
    }

    void endAll() {
        end(open);
    }

    void close() {
        end(open.union(env.newest().writtenBy(peer.name(), env.lineage())));
    }

    /** A log that is limited by its size keeps less than its retention. */
    private long keptMillis() {
        LogExtent log = env.log().extent();
        long retentionMillis = env.log().limits().retentionMillis();
        return log.oldest().isEmpty()
                ? retentionMillis
                : Math.clamp(env.steadyWallMillis() - log.oldestArrivalMillis(), 0, retentionMillis);
    }

    private void end(ClockMap lasts) {
        open = open.notPlainlyIn(lasts);
        ended.accept(lasts);
    }
}
