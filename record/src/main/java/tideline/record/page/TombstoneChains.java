package tideline.record.page;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/**
 * Puts a row's tombstones in the order of its history, newest first. Each remover was mostly removed in its turn, so in
 * this order it is the tag that was mentioned last. The order of entries means nothing to a store.
 */
final class TombstoneChains {
    /** Its clocks are a page's numbers. */
    static final class Link {
        final int clock;
        final long tick;
        final int removerClock;
        final long removerTick;
        final int shape;
        private int newer;
        private boolean hasOlder;
        private boolean taken;

        Link(int clock, long tick, int removerClock, long removerTick, int shape) {
            this.clock = clock;
            this.tick = tick;
            this.removerClock = removerClock;
            this.removerTick = removerTick;
            this.shape = shape;
        }
    }

    private final List<Link> links = new ArrayList<>();
    private final Deque<Link> chain = new ArrayDeque<>();

    /** For each clock, the last tombstone that reaches it, which may be an earlier row's. */
    private int[] places = {};

    void add(Link link) {
        if (link.clock >= places.length) {
            places = Arrays.copyOf(places, 2 * link.clock + 1);
        }
        places[link.clock] = links.size();
        links.add(link);
    }

    void drainTo(Consumer<Link> out) {
        for (Link link : links) {
            link.newer = placeOf(link.removerClock, link.removerTick);
            if (link.newer >= 0) {
                links.get(link.newer).hasOlder = true;
            }
        }
        for (Link link : links) {
            if (!link.hasOlder) {
                takeUpTo(link, out);
            }
        }
        // Only tombstones that remove one another are left.
        links.forEach(link -> takeUpTo(link, out));
        links.clear();
    }

    private int placeOf(int clock, long tick) {
        int place = clock < places.length ? places[clock] : links.size();
        return place < links.size() && links.get(place).clock == clock && links.get(place).tick == tick ? place : -1;
    }

    private void takeUpTo(Link oldest, Consumer<Link> out) {
        for (Link link = oldest; !link.taken; link = link.newer < 0 ? link : links.get(link.newer)) {
            link.taken = true;
            chain.push(link);
        }
        while (!chain.isEmpty()) {
            out.accept(chain.pop());
        }
    }
}
