package tideline.sync.commit;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tideline.clock.CausalContext;
import tideline.clock.Tag;
import tideline.clock.TickRanges;
import tideline.sync.host.Environment;

/**
 * The writes that a depot has lately logged from other depots. Their first depot may be dead, or have no link to the rest, so
 * a far peer may hear of them from nobody else.
 *
 * <p>Naming them all would take a whole map on every link, just when the fleet is behind. But a stream carries the log in order.
 * So for each stream that lags it is enough to name a <em>witness</em>, the last of them that its peer lacks. Whoever is beyond
 * that peer in the tree gets the witness only after all the others. On the loop.
 */
public final class RelayedWrites {
    /** A healthy stream has been confirmed by then, so a calm fleet names no witness. */
    private static final long PROMPT_MILLIS = 250;

    /** Half a megabyte, and several seconds of a large fleet's writes. An earlier write has had its witness, or precedes one. */
    private static final int MOST_RANGES = 20_000;

    /** @param confirmedThrough the peer holds all that the log has before this position */
    public record Stream(String peer, long confirmedThrough, Supplier<CausalContext> heldByPeer) {}

    private record Logged(TickRanges writes, String source, long logEnd, long atMillis) {}

    private final Environment env;

    /** In the log's order. */
    private final Deque<Logged> recent = new ArrayDeque<>();

    private int ranges;

    RelayedWrites(Environment env) {
        this.env = env;
    }

    void add(TickRanges writes, String source, long logEnd) {
        recent.add(new Logged(writes, source, logEnd, env.nowMillis()));
        ranges += writes.size();
        while (ranges > MOST_RANGES && recent.size() > 1) {
            ranges -= recent.remove().writes().size();
        }
    }

    List<Tag> witnessesFor(List<Stream> streams) {
        return streams.stream().map(this::witnessFor).filter(Objects::nonNull).toList();
    }

    private @Nullable Tag witnessFor(Stream stream) {
        CausalContext held = null;
        for (Logged logged : recent.reversed()) {
            if (logged.logEnd() <= stream.confirmedThrough()) {
                break;
            }
            // The peer's last map may be older than the writes that it sent here itself.
            if (logged.atMillis() + PROMPT_MILLIS <= env.nowMillis()
                    && !logged.source().equals(stream.peer())) {
                held = held == null ? stream.heldByPeer().get() : held;
                for (Tag last : logged.writes().lastTags()) {
                    if (!held.covers(last)) {
                        return last;
                    }
                }
            }
        }
        return null;
    }
}
