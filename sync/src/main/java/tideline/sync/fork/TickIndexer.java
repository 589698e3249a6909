package tideline.sync.fork;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tideline.clock.CausalContext;
import tideline.record.Key;
import tideline.store.api.View;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.wire.Message.CompareWrites;

/**
 * Fills the {@linkplain TickIndex indexes} that peers' questions need. One pass over the store serves many peers, a step at a time. A
 * pass may outlast the link that asked for it, so its results are kept for a while. On the loop.
 */
public final class TickIndexer {
    /** Each then has room for the ticks of one question. */
    private static final int MOST_IN_A_PASS = TickIndex.MOST_TICKS / CompareWrites.MOST_HASHES;

    private static final long KEEP_MILLIS = 10 * 60_000;

    private record Request(TickSpan ticks, BooleanSupplier isWanted, Consumer<TickIndex> then) {}

    private record Kept(TickIndex index, long untilMillis) {}

    private final Environment env;
    private final List<Request> waiting = new ArrayList<>();

    /** The oldest first. */
    private final Deque<Kept> kept = new ArrayDeque<>();

    private boolean isPassing;

    public TickIndexer(Environment env) {
        this.env = env;
    }

    /** @param ticks those of one question, all of which the store shows */
    public void index(TickSpan ticks, BooleanSupplier isWanted, Consumer<TickIndex> then) {
        waiting.add(new Request(ticks, isWanted, then));
        advance();
    }

    private void advance() {
        waiting.removeIf(request -> !request.isWanted().getAsBoolean());
        kept.forEach(each -> serve(each.index()));
        if (!isPassing && !waiting.isEmpty()) {
            isPassing = true;
            CausalContext shown = env.causalContext(env.store().applied());
            int count = Math.min(waiting.size(), MOST_IN_A_PASS);
            // The peer's next questions are about the ticks that follow.
            List<TickIndex> indexes = waiting.stream()
                    .limit(count)
                    .map(request ->
                            request.ticks().through(shown.tickOf(request.ticks().clock())))
                    .map(ticks -> new TickIndex(ticks, TickIndex.MOST_TICKS / count))
                    .toList();
            pass(indexes, null);
        }
    }

    private void pass(List<TickIndex> indexes, @Nullable Key after) {
        env.offloadOptional(Lane.BULK, "comparing a peer's writes", () -> step(indexes, after), outcome -> {
            if (outcome.flatMap(last -> last).orElse(null) instanceof Key last) {
                pass(indexes, last);
                return;
            }
            // What a pass has found before it failed is still true.
            indexes.forEach(this::serve);
            if (outcome.isPresent()) {
                keep(indexes);
            }
            isPassing = false;
            advance();
        });
    }

    private Optional<Key> step(List<TickIndex> indexes, @Nullable Key after) {
        try (View view = env.store().view()) {
            return Optional.ofNullable(TickIndex.fillSome(indexes, view, after));
        }
    }

    private void serve(TickIndex index) {
        List<Request> served =
                waiting.stream().filter(each -> index.covers(each.ticks())).toList();
        waiting.removeAll(served);
        served.forEach(request -> request.then().accept(index));
    }

    private void keep(List<TickIndex> indexes) {
        indexes.forEach(index -> kept.add(new Kept(index, env.nowMillis() + KEEP_MILLIS)));
        while (kept.size() > MOST_IN_A_PASS
                || kept.stream().mapToInt(each -> each.index().size()).sum() > TickIndex.MOST_TICKS) {
            kept.remove();
        }
        env.loop().schedule(KEEP_MILLIS, () -> kept.removeIf(each -> each.untilMillis() <= env.nowMillis()));
    }
}
